# A BEFORE trigger that changes its own row hides a new orphan

**Found by** an independent model tester of SQL, with random steps. Open.

**How it shows.** A table has a deferred key with `ON DELETE SET NULL` or `SET DEFAULT`, and a `BEFORE DELETE` trigger that deletes the row's parent. A step inserts an orphan in another table and deletes such a row.
It commits. Plain SQLite 3.55 commits it too, and its manual calls the result of a `BEFORE` trigger that modifies its own row undefined. With an `AFTER` trigger the step fails.

**Cause.** The trigger's delete counts one violation, and the key's action subtracts it. The outer delete still has the row's old values, and subtracts it again. The sandbox trusts a count of zero.

**Not fixed.** No fix was implemented. The count gives no sign of the error, and an update hook misses WITHOUT ROWID tables. What remains is to scan the written tables after every step that fires such a trigger,
which a ledger of gigabytes cannot do within the step timeout, or to correct SQLite itself.

**Test.** `before_trigger_that_changes_its_own_row_does_not_hide_a_new_violation` in `crates/sqlite/tests/sqlite/orphan_rows.rs` is expected to fail.
