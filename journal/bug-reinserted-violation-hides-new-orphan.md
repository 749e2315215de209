**Status.** Ended by [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md).

# An imported violation that was deleted and inserted again hid a new orphan

**Found by** an independent model tester of the foreign key checks.

**How it showed.** A step inserted an orphan, deleted an imported orphan of another table, turned foreign keys off and inserted the imported one again. It committed.

**Cause.** The delete cancelled the new violation in SQLite's count. At the end the listed row looked unchanged, so only the tables written after the pragma were checked.

**Fix.** In a session with imported violations, a step that turns foreign keys off has all the tables that it wrote checked.

**Test.** `imported_violation_that_is_deleted_and_inserted_again_does_not_hide_a_new_one` in `crates/sqlite/tests/sqlite/orphan_rows.rs`.

**Cost.** Such a step may scan more tables. Not measured.
