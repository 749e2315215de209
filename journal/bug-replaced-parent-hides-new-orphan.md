**Status.** Ended by [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md).

# An imported violation that returned with a replaced parent table hid a new orphan

**Found by** an independent model tester of SQL, who reviewed [the previous fix](bug-reinserted-violation-hides-new-orphan.md).

**How it showed.** A step inserted an orphan, inserted the parent of an imported orphan of another table, and dropped and recreated that parent's table. It committed.

**Cause.** The repair cancelled the new violation in SQLite's count. `DROP TABLE` runs without enforcement, so it put the imported violation back uncounted. The previous fix covered only `PRAGMA foreign_keys = OFF`.

**Fix.** In a session with imported violations, every check of unenforced changes covers all the tables that the step wrote.

**Test.** `imported_violation_that_returns_with_a_replaced_parent_does_not_hide_a_new_one` in `crates/sqlite/tests/sqlite/orphan_rows.rs`.

**Cost.** In such a session, a step that drops a parent table or column also scans the tables that it wrote before. Not measured.
