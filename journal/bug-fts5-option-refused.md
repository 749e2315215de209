# No FTS5 option could be set

**Found by** an independent model tester of SQL and migrations. [The check of blob handles](bug-rusqlite-methods-bypass-the-sandbox.md) caused it, and no release had it.

**Symptom.** `INSERT INTO memo(memo, rank) VALUES ('secure-delete', 1)` failed with "a writable blob handle is not allowed on table memo_data". So did six other options, also in a migration.

**Cause.** FTS5 writes its configuration cookie through a writable handle of its own, which the sandbox took for the closure's.

**Fix.** A handle that is opened during the step of another statement is not checked. Safe Rust code cannot use the connection there. An unfinished statement does not count, so a closure cannot hide a handle behind one.
The bundled SQLite opens handles in four other places, in FTS3/4, FTS5 and the R*Tree code that geopoly shares. All four are read-only.

**Tests.** `fts5_options_can_be_set` and `unfinished_statement_does_not_hide_a_blob_handle`.
