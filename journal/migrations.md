# Schema migrations

## Problem

The only way to change 50,000 schemas was to call a function at the start of every transaction. That covers neither SQL sent over HTTP
nor a ledger that nobody touches, and it puts a schema check on every step.

## Where the version is stored

| Option | Why not |
| --- | --- |
| The shard's session record | A clone, an export and an import would each have to carry it, and every commit record would grow |
| `PRAGMA user_version` | Imported files and ORMs already use it, so a foreign value would silently skip migrations. `.dump` loses it. One integer cannot also hold the last breaking migration |
| A `_quirelog_*` table | Clones and imports drop those, and the engine's unrestricted connection would read an object from an untrusted file |
| An ordinary table | Its page can be cold, so opening a large ledger would need bulk storage even for a step whose pages are hot |

Chosen: an ordinary view, `quirelog_schema`. It lives in the schema, which every step reads anyway, and is read in the sandbox. A client can
redefine it, which is how an operator declares an existing schema.

## When a migration runs

Running migrations when a session opens would make a search for workflows, a signal or a delete wait for them, and a failing one would lock
out the repair too. They run before application SQL instead: in a transaction, a query, and the load of a due workflow. After the first check of an
epoch, that is one atomic load.

For a workflow the check is at the load, not at each `transact`. Stopping at a `transact` would drop a concurrent external call, and repeat
it at every later attempt.

A new session could run all migrations inside its first transaction, and then a failed first request would create nothing. But TEMP tables and
pragmas last until the end of a step, so a migration could then work on old sessions and fail on new ones. Each is always its own step.

## Failures

- The error of a failed migration is returned after the lookup of the idempotency key. The other order tells the retry of a committed
  transaction that it did not commit.
- The failure is kept for the epoch. Otherwise each request to a 6 GiB ledger would build the same index and fail again.
- A workflow is deferred as for missing code, not failed. A failure would be journaled, and the code might compensate for it.
- The migration runs in its own task, with the timeout of a vacuum. In the request's task, a migration longer than the client's timeout
  would start again for ever.

## Rollbacks

Refusing every schema that is newer than the code would turn each rollback into an outage. Always allowing it lets old code write cents into a
column that now holds mills. So it is allowed, unless the application marks a migration as breaking.

## The fleet command

It is a client: it lists sessions and sends each one request, so the cluster has no job to store, fail over or cancel. Its progress file has one line
for each finished session. A cursor would be smaller, but it would have to wait for the slowest session before it, and keep the failures separately.

At 50,000 small ledgers on one 8-core machine, it took 100.2 s in both runs, with a serving process and the command itself killed: the default rate of 500 a second
is what binds. The default is not tuned. It is below one process's default limit on opens, and large ledgers are bounded by the concurrency instead.

A cold 1 GiB ledger built a unique index in 7.1 s. With its owner killed after 3 s and restarted, that took 19.8 s, not the expected 11. The likely cause is that the
restarted process took its slot back, which starts the migration a third time; that was not confirmed. Rebalancing does not know of a running migration.
