**Status.** Ended by [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md).

# The list of imported violations refused valid files and slowed unrelated steps

A regression of [the list](bug-imported-violation-hides-new-orphan.md), found before its release by an independent model tester of that fix.

**Symptom.** A file of 2.5 MB without violations, and the export of a live session, were refused after 32 s if a key's parent column had no usable index. A key to a missing table listed every child row, and with
two million of them each step took seconds, whatever table it wrote. While fixing it I found that renaming a table with violations and creating another under its name was refused.

**Cause.** SQLite builds no automatic index for a correlated subquery, so the search was quadratic. Each step looked up the whole list, because the authorizer does not see the tables of a cached statement.

**Fix.** `parent_key.rs` finds the index through which SQLite enforces a key, and the search uses its collation. A key without one cannot change SQLite's count, so the list has a single row for it, until DDL makes it enforceable.
Leaving it out was rejected: after `CREATE UNIQUE INDEX` its violations would hide new ones again. The check of a step searches such a key with a join, which gets an automatic index.

In a session with a list, each step expires the cached statements, and so learns which tables it writes. It looks up, compares and lists again only their keys. The lookup sums keyed hashes instead of holding the rows in memory.
A violation in a renamed table is identified without that table's name.

**Tests.** `crates/sqlite/tests/sqlite/orphan_rows.rs`. All failed before the fix, except the one on cached statements, which guards it.

**Cost.** A session with a list compiles its statements in each step. A file with an unenforceable key gets a list even if it has no violation. Medians of one run, with development builds on a loaded machine:

| File | Step on another table, before | After | Step on the child table, before | After |
| --- | --- | --- | --- | --- |
| No violation | 1.3 ms | 1.3 ms | 1.3 ms | 1.4 ms |
| 100,000 violations | 125 ms | 1.7 ms | 114 ms | 84 ms |
| Two million rows that refer to a missing table | 2,342 ms | 1.8 ms | 2,216 ms | 1.7 ms |
