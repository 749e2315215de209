# After an early `ANALYZE`, the foreign key check scans the child table

**Status.** Open.

**Found by** an independent model tester of the SQL layer.

**Symptom.** `ANALYZE` or `PRAGMA optimize` ran while a child table had one or two rows. At a million rows, an insert took 45 to 64 ms instead of 5 ms. A step of 2,500 updates by
primary key failed with `step_timeout` after 30 s, and took 0.6 s without the statistics.

**Cause.** The check finds written rows with `rowid BETWEEN ? AND ?` (`crates/sqlite/src/foreign_keys/layout.rs`). With those statistics, the planner chooses a scan for it.

**Not fixed.** Not yet attempted.

**Test.** `known_issue_insert_scans_no_child_table_that_was_analyzed_with_two_rows` in `crates/sqlite/tests/sqlite/orphan_rows.rs`.
