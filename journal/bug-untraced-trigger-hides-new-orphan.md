**Status.** Ended by [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md).

# An untraced INSTEAD OF trigger hid a new orphan

**Found by** an independent model tester of the [check for nested writes](bug-before-trigger-hides-new-orphan.md), with random schemas.

**How it showed.** A step created a table and then inserted into a view, with a statement that an earlier step had cached. The view's trigger ran an `UPDATE OR REPLACE`
that deleted the parent of the updated row. The step committed the orphan.

**Cause.** When a schema change makes SQLite compile a statement again, it traces nothing until a table is opened. The analysis allowed for that, but never received
a statement that showed neither a trigger nor the word `UPDATE`.

**Fix.** After DDL, every statement that writes is analyzed if the connection has compiled a trigger with an update. A trigger that `DROP VIEW` or `DROP TRIGGER` removed is assumed to have had `REPLACE`.

**Test.** `cached_write_to_a_view_after_ddl_leaves_no_orphan` in `crates/sqlite/tests/sqlite/nested_writes.rs`.

**Cost.** Such a step reads the schema once more. If it later drops or renames an object, it may also read the tables that it wrote, and after those two statements their indexes.
