**Status.** Ended by [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md).

# A savepoint restored an orphan that no check covered

**Found by** an independent model tester of SQL.

**How it showed.** A step inserted an orphan, deleted it inside a savepoint, turned foreign keys off and rolled back to the savepoint. It then inserted an orphan in another table,
turned foreign keys on and inserted that row's parent. It committed with the first orphan.

**Cause.** The sandbox read SQLite's count of deferred violations when enforcement ended, saw zero, and so checked only the tables written later. `ROLLBACK TO` restored a count of one,
which the repair of the uncounted orphan cancelled.

**Fix.** The count is also read when enforcement resumes. If it is not zero, all tables are checked.

**Test.** `violation_that_a_savepoint_restores_without_enforcement_is_checked` in `crates/sqlite/tests/sqlite/orphan_rows.rs`.

**Cost.** Only a rollback changes the count while enforcement is off, so no other step scans more.
