# Schema changes committed orphan rows

Found by an independent model tester of SQL execution.

**Symptom.** A step that renamed a parent, rebuilt it without one row and renamed it again committed. So did `ADD COLUMN` of a generated column whose values had no parent.

**Cause.** The check after a `DROP TABLE` ran only if the dropped name was a parent in the step's first or last schema. `ALTER TABLE` was recorded only after a drop
or a pragma, and SQLite does not check existing rows against a generated column's new key.

**Fix.** Every `ALTER TABLE` is recorded. A step that both drops and alters checks the keys of all tables that it changed. Any other that alters checks new keys on generated columns.
Checking every new key was rejected, because `ADD COLUMN ... REFERENCES` would then read a large cold table to find only NULLs. [A later fix](bug-column-change-commits-orphan-rows.md) covers dropped columns.

The refusal of a `DROP TABLE` that would cascade still goes by name, so a rename or a rolled-back drop of the child can avoid it. Such a step changes no child row and is checked for orphans.

**Tests.** `parent_that_is_rebuilt_under_a_temporary_name_is_checked` and `added_generated_column_with_a_foreign_key_is_checked`.

**Cost.** A step with `ALTER TABLE` parses the schema once more. A rebuild of a child table without the pragma now also reads that table once more. Not measured.
