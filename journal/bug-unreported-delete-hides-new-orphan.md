**Status.** Ended by [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md).

# A delete that the update hook does not report hid a new orphan

**Found by** an independent model tester of the [fix for BEFORE triggers](bug-before-trigger-hides-new-orphan.md).

**How it showed.** A step with a `BEFORE DELETE` trigger that changes its own row still committed an orphan in two cases: `REPLACE` fired the trigger under
`PRAGMA recursive_triggers`, or the table was a `TEMP` table `WITHOUT ROWID` that the step then dropped.

**Cause.** The check required a second write of the row. The update hook reports neither the deletes of `REPLACE` nor such a table, and the last schema no longer showed the table.

**Fix.** Neither case requires the second write.

**Tests.** `before_trigger_that_replace_fires_leaves_no_orphan` and `dropped_temporary_table_leaves_no_orphan` in `crates/sqlite/tests/sqlite/nested_writes.rs`.

**Cost.** Such a step reads the tables that it wrote, even if the trigger changed only other rows.
