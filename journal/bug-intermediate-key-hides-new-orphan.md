**Status.** Ended by [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md).

# A renamed or short-lived key let a step commit an orphan

**Found by** a model developer, while narrowing [the checks after DDL](bug-harmless-step-scans-tables.md). Random steps found the first case too.

**Symptom.** Two steps committed an orphan row:

- One renamed a key column or its table, and added a generated column with the old names and a foreign key.
- One created a parent and a child, dropped and recreated the parent, inserted an orphan elsewhere, deleted the child's row and dropped the child.

**Cause.** The check compared the first and the last schema by names. In the first step the added key looked like the old one. In the second the key was in neither schema, and SQLite subtracted
a violation that the drop had caused without counting it.

**Fix.** After a rename, each generated key of a changed table counts as new. A step is also checked if it recreates a dropped table and then drops another that it created, or a column of one.

**Tests.** `added_generated_key_with_the_names_of_a_renamed_one_is_checked` and `key_that_lasts_one_step_does_not_hide_a_violation_after_its_parent_is_recreated`.

**Cost.** A rename in the child or the parent of a generated key reads the child table. Not measured.
