# The libSQL endpoint

## Problem

Drizzle, Kysely and Prisma reach a remote SQLite through libSQL's clients, whose protocol, Hrana, models one SQLite connection. A session has steps instead. A connection keeps state between
statements, and its client neither retries nor has an idempotency key. The endpoint must also work behind a load balancer that sends each request to another process.

## Decision

The process that receives a request interprets it, and calls the session service as any client would. Only the chosen options were built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where a stream's state lives | In the baton: the transaction's id, four pragmas and the stored SQL texts | A table on the session's owner, as in libSQL's server. Streams would expire, die in a failover and need a memory budget. The price is that each request carries the stored texts, of which `@libsql/client` keeps at most 30 |
| Signing the baton | No. The service checks the token for each call, and binds a transaction to it | A signature needs a key that all processes share, and would protect nothing |
| A batch with conditions | Assume that each statement succeeds. Those that would then run are one call, and from `BEGIN` to `COMMIT` one ordinary step | Matching the shape that `@libsql/client` sends, which differs between versions 2 and 3. Evaluating conditions in the engine, which every other client would carry |
| A batch that fails | Run it again as an interactive transaction. The failed step had no effect | Reporting only the error. The client awaits the earlier results first, and would report "not executed" for statement 0 |
| A transaction that the server has ended | Each statement fails until `ROLLBACK` or `COMMIT` | Returning to autocommit, as SQLite does. Version 2 clients cannot see that, so code that catches an error would commit its remaining statements one by one |
| Errors of the cluster | A statement's error in a 200 reply: `SQLITE_BUSY` if nothing committed, and otherwise `OUTCOME_UNKNOWN` | A 503, which a proxy may retry although an earlier statement of the request has committed |
| `Idempotency-Key` | Refused | A request can take several steps, and its retry can take other branches, so no key for each step is sound |
| `PRAGMA foreign_keys` after `BEGIN` | Ignored, as in SQLite | Applied, as in a step. Drizzle turns it on between two rebuilds and relies on the `OFF` that `client.migrate` sends before `BEGIN`. [Its second rebuild would be refused](foreign-keys-from-changed-rows.md#drop-table) |
| A script outside a transaction | One step, and after an error one step of the statements before it | A step for each statement. Prisma's rebuilds would fail at `DROP TABLE`, since no step may leave an orphan |
| Rows | The service's JSON, converted in chunks as the client reads | Converting at once. `1,` becomes 31 bytes, so a result within the limit could take 500 MiB |

### The URL

`@libsql/client` decodes `%2F`, and drops the last segment unless a slash follows it. With `/libsql/SESSION/`, a missing slash would send the writes of `acme/books` to `acme`. So the last segment is the
fixed `db`. That moves the hazard to ids that have a segment `db` after their first, and to those that URL normalization changes. They are refused at their correct URL, so no working application has one.
The server cannot recognize the doubly wrong case, such an id together with a missing slash, because the request is then identical to one for the shorter id.

### Hiding the engine's tables

`drizzle-kit push --force` drops every table and view that its schema lacks. SQLite has no hook that filters rows, and the authorizer can only make a whole column null.

| Option | Result |
| --- | --- |
| Filter the result's rows | Not built. It is wrong for `count(*)` and for a join that omits the name |
| A `TEMP` view named `sqlite_master` | Not built. It needs `writable_schema`, and DDL ends the reuse of a pooled connection |
| **Prepend a common table expression of that name, and remove `main.`** | Chosen. It needs no parser, and keeps aliases and column names. It has no `rowid` |

That happens in the engine, for statements in the mode `driver`, so that other drivers share it.

## What went wrong

- `last_insert_rowid()` is 0 in each step, so a statement that follows an earlier commit on its stream would silently store 0. The first rule allowed it after any write of the same transaction, also an `UPDATE`
  or a `SAVEPOINT`. The second required a statement that sets the function, and [was wrong too](#counters-of-earlier-transactions).
- The first rule for ids refused only a final `/db`. The id `a/db/x` in a URL without its own `/db/` reaches `a` too.
- `libsql` for Node got "expected 1 params, but got 0" for a named parameter. A logging server showed that it sends no value. Binding null would have hidden that.

## What an independent model tester found

| Find | Result |
| --- | --- |
| A repeated pipeline of a statement and `COMMIT` got `SQLITE_BUSY` and "has not committed" after its first copy had committed. The manual's advice would then post twice | Only a commit looked in the journal for a transaction that is not open. Now a statement does too. It cannot find a commit under a client's own key, which libSQL does not have |
| The errors of a request were outside its limit on results | They count |
| `pragma_table_list()` listed the engine's tables | An empty list counts as no arguments |
| The dialect `turso`, which the manual named, changes a column with `ALTER COLUMN ... TO`, an extension of libSQL. The test's schema also added a `CHECK`, which forces a rebuild | The manual names the dialect `sqlite`. Its `push` sends each statement on its own connection, so it cannot rebuild a parent, and leaves `__new_TABLE` behind |
| `last_insert_rowid()` is 0 after an `INSERT OR IGNORE` that inserted nothing, and in a default or `CREATE TABLE AS` | A rule on a statement's text cannot see these, so [the functions themselves fail](#counters-of-earlier-transactions) |

## Counters of earlier transactions

Two bugs in the rule on a statement's text called for another design. Python's DB-API driver had the same fault with no guard at all: after a commit, all three functions and `lastrowid` were 0.

| Option | Result |
| --- | --- |
| Carry the counters in the baton, and start the step from them | Not built. It refuses least, but needs new fields in requests and results, and state in each driver. After a failed step or an unknown outcome there is no value to carry, so it needs a refusal as well |
| Fail if the value is 0 and no top-level statement has set it | Not built. It refuses the rowid 0, and a trigger that tests `changes() = 0` after its own `UPDATE` |
| **Start from a sentinel, on which the function fails** | Chosen. SQLite overwrites the sentinel exactly when it sets the counter, wherever the call is. The mode `driver` selects it, so it covers every driver without a change to any |

The price is that the server does not know whether a connection is new. So a call fails also where SQLite would return its initial 0, and `total_changes()` always fails. A row whose rowid equals the sentinel causes a false refusal.

The sentinel needs a setter for `changes()`, which is one assignment in `sqlite.c`. That also replaces the virtual table whose `DELETE` reset it for each step.

## Tests

`tools/libsql` runs the unchanged clients through a balancer that rotates over three serving processes. With each of five drivers, 16 clients withdraw from one balance by reading it and writing back the
difference, while its owner is killed three times. In one run, each driver had 235 to 238 acknowledged withdrawals and 26 to 78 failed attempts, of which 1 to 5 had an unknown outcome.
Every stored withdrawal had read the balance that the one before it left, none was missing, and none that got `SQLITE_BUSY` was stored.

## Cost

`npm run benchmark`, with Drizzle on both sides, in three alternating rounds on a shared machine with a load average of 35 to 60. Quirelog is a `dev` build with three store nodes. PostgreSQL 15 is one
node without replication, so the durability differs. Each figure is one round's median, or its only run.

| Workload | Quirelog, ms | PostgreSQL, ms |
| --- | --- | --- |
| Write one row | 6.7, 2.7, 2.5 | 0.7, 0.7, 0.7 |
| Read one row | 3.4, 1.4, 1.2 | 0.5, 0.5, 0.4 |
| Read, write and commit | 12.0, 5.9, 4.6 | 1.5, 1.6, 1.6 |
| 320 of those on one row by 16 clients, none of which failed | 3,729, 1,362, 1,288 | 396, 352, 433 |
| 2,000 single-row inserts in a transaction | 2,985, 1,795, 2,169 | 588, 575, 611 |
| 100,000 rows in, 1,000 in each statement | 1,887, 1,552, 1,724 | 2,181, 2,124, 2,178 |
| 32 MiB out | 931, 922, 1,190 | 282, 211, 232 |

T4 is met for rows in, and missed by four to five times for rows out. Receiving that reply without parsing it took 330 to 354 ms, so the client's decoding alone exceeds PostgreSQL's total.
The conversion is a small part: in a later run the same query took 554, 413 and 358 ms through `/query`, and 512, 544 and 373 ms here.

In that run `client.batch` took 218 ms for 5,000 single-row inserts and 1,289 ms for 50,000. With 100,000 it exceeds the request limit. 100 batches of 1,000 in one transaction took 2,626 ms.
