# After an early `ANALYZE`, the foreign key check scans the child table

**Status.** Fixed.

**Found by** an independent model tester of the SQL layer.

**Symptom.** `ANALYZE` or `PRAGMA optimize` ran while a child table had one or two rows. At a million rows, an insert took 45 to 64 ms instead of 5 ms. A step of 2,500 updates by
primary key failed with `step_timeout` after 30 s, and took 0.6 s without the statistics.

**Cause.** The check finds written rows with `rowid BETWEEN ? AND ?` (`crates/sqlite/src/foreign_keys/layout.rs`). With those statistics, the planner chooses a scan for it.

**Fix.** While the lookup runs, the table has SQLite's default estimate of a million rows, and `NOT INDEXED` excludes the scan of a covering index. The user's statements keep their statistics.
The tester's insert then took 2 ms, and the 2,500 updates 0.7 s. `unlikely()` was not tried, because the planner's source assumes at least two rows for any range.

**Cost.** Two hash lookups for each child table that a step writes.

**Test.** `write_scans_no_child_table_that_was_analyzed_with_few_rows` in `crates/sqlite/tests/sqlite/orphan_rows.rs`.
