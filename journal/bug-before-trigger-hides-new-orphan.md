**Status.** Ended by [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md).

# A BEFORE trigger that changes its own row hides a new orphan

**Found by** an independent model tester of SQL, with random steps.

**How it shows.** A table has a deferred key with `ON DELETE SET NULL` or `SET DEFAULT`, and a `BEFORE DELETE` trigger that deletes the row's parent. A step inserts an orphan in another table and deletes such a row.
It commits. Plain SQLite 3.55 commits it too, and its manual calls the result of a `BEFORE` trigger that modifies its own row undefined. With an `AFTER` trigger the step fails.

**Cause.** The trigger's delete counts one violation, and the key's action subtracts it. The outer delete still has the row's old values, and subtracts it again. The sandbox trusts a count of zero.

**Fix.** A step that may have changed a row during its own delete or update is compared with the state before it, as after `PRAGMA foreign_keys = OFF`. The authorizer reports what each
trigger can write, the trace callback which triggers a statement fired, and the update hook which rows it wrote twice. The check runs if a fired `BEFORE DELETE` or `BEFORE UPDATE` trigger
can reach a key column of its own table, or delete and insert there, and a row was written twice or the hook cannot tell. [REPLACE](bug-replace-commits-orphan-and-corrupt-index.md) had the same fault.

Rejected or failed:

- The pre-update hook. It needs a compile option that an application's default build of SQLite lacks.
- Deciding from the schema alone. A trigger that moves the children of a deleted tree node would scan at each delete.
- Following each trigger alone. Random steps found one trigger that deleted the row and a second that inserted it again.

**Tests.** `before_trigger_that_changes_its_own_row_does_not_hide_a_new_violation` in `crates/sqlite/tests/sqlite/orphan_rows.rs`, and `nested_writes.rs` beside it. On 96,000 random schemas,
plain SQLite accepted 1,543 steps that left an orphan or a corrupt index. The server refused them all, and committed all of a sample of 15,630 valid steps.

**Cost.** Writes are tracked only after DDL, or if the schema has a foreign key and a trigger or a `SET` action. The analysis ignores `WHEN` and `UPDATE OF`, so some harmless steps are checked, and
on a large session a checked step can time out. Medians over HTTP in three runs of development builds on a loaded machine, with a child table of a million rows:

| Step | Before | After |
| --- | --- | --- |
| Update one row, with a `BEFORE` trigger that writes an audit table | 1.1-1.5 ms | 1.3-1.6 ms |
| The same for 10,000 rows | 9 ms | 18-21 ms |
| Delete a row whose trigger changes its key | 2-3 ms | 82-102 ms |
