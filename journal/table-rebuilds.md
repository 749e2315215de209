# Table rebuilds and foreign keys

## The problem

SQLite changes a column by rebuilding its table: create a new one, copy the rows, drop the old one, rename. With
`line.invoice REFERENCES invoice ON DELETE CASCADE`, that rebuild of `invoice` answered 200 and left `line` empty. With
foreign keys on, `DROP TABLE` first deletes every row, and the delete cascades. SQLite's manual therefore starts with
`PRAGMA foreign_keys=OFF`. The sandbox refused that pragma, so a user removed the line, and lost the rows.

A second hole was found beside it: `PRAGMA defer_foreign_keys=OFF` zeroes SQLite's counts of deferred violations. An
orphan row followed by that pragma committed, even for a key that is `INITIALLY DEFERRED`.

The checks missed both because they tested the sandbox against its own list of rules. One test even asserted that the
pragma is refused. No test ran what a migration tool writes.

## What the tools write

| Tool | How it was checked | Shape |
| --- | --- | --- |
| Django | `sqlmigrate` for 15 migrations of its own applications | `BEGIN` and `COMMIT`, deferred keys, and no pragma: Django sets it on the connection |
| Drizzle | `drizzle-kit generate` for a change of two tables | `OFF`, the first rebuild, **`ON`**, then the second rebuild |
| Prisma | Published migration files | `defer_foreign_keys=ON`, `foreign_keys=OFF`, the rebuilds, then both reversed. Older ones run `foreign_key_check` |
| Diesel | Published migration files | Written by hand. Some start with `COMMIT` and end with `BEGIN`, to leave Diesel's transaction |
| `sqlite3` `.dump` | Versions 3.40.1 and 3.53.4 | `OFF`, `BEGIN`, tables in creation order. 3.53 creates `sqlite_sequence` under `writable_schema` |

The first two rows ruled out the obvious fix of only honouring the pragma. Drizzle's second rebuild would still cascade.
Django's would fail: the drop counts a deferred violation for each child row, and the rename does not count it back.

## Options

| Option | Result |
| --- | --- |
| Pass the pragma to SQLite | No effect inside a transaction, and a step is one |
| Let `DROP TABLE` cascade, and detect changed rows afterwards | Not built. The update hook skips WITHOUT ROWID tables, and a missed case loses rows |
| **Compile every `DROP TABLE` without enforcement, and check the tables at the end** | Chosen. A drop cannot change another table, so a missed case keeps rows |
| Check with `PRAGMA foreign_key_check` | Not built. It names a violation by rowid, which a rebuild renumbers, so old violations of an imported file cannot be told from new ones |
| Scan before the step too | Not needed. The state before the step is immutable, so a second connection scans it, and only once a violation is found |

The authorizer flips `SQLITE_DBCONFIG_ENABLE_FKEY`. SQLite's documentation tells an authorizer not to modify the
connection. This call sets one flag and expires prepared statements, which a flag pragma also does during compilation,
and it relies on the order of the authorizer's calls in `sqlite3DropTable`. The tests in `foreign_keys.rs` pin both, so
an upgrade of SQLite that changes them fails there.

A review found the price of that order. `DROP TABLE` of a view passes the authorizer and then fails to compile, with enforcement
still off. A closure that ignored the error and deleted parent rows committed their orphans. The first fix turned enforcement on at
that DELETE and changed nothing, because SQLite chooses its truncate optimization before it calls the authorizer. Such a step now
has all its keys checked. Setting the flag outside the authorizer would need a hook between statements, and a closure prepares its own.

The expiry is useful: every later write is compiled again and passes the authorizer, which gives the set of tables to
scan. A rebuild of a small table in a large ledger reads no other table. If SQLite's count of deferred violations is not
zero at a point where it stops being reliable, all keys are scanned.

A rebuild without the pragma would now keep its rows too. It is still refused when it skips an `ON DELETE` action,
because plain SQLite would have changed the child rows, and the step does not say which result it expects.

## The command line

`quirelog sql` drops `BEGIN` and `COMMIT` if their counts match. A truncated dump has no `COMMIT`, and is refused.

The old splitter called `sqlite3_complete` on the whole statement at each semicolon. One INSERT of 40,000 rows with a
semicolon in each took 11.8 s in a release build. With a tokenizer it takes 0.08 s in a debug build, on a loaded machine.

Accepting a script of comments only had a side effect that file variants exposed: with CR line endings, a leading `--`
comment covers the whole script, which then succeeded and did nothing. That input is now refused.

## Wrong guesses

- Listing `foreign_keys` among the pragmas that end a connection's reuse ended all reuse, because the engine sets it at
  each open. The pool's tests caught it.
- The import's probe `WHERE "t" MATCH 'a'` was meant to fail on an ordinary table. SQLite read the unknown name as a
  string and scanned the table. It now runs on virtual tables only.
