# Dropping and adding columns committed orphan rows

Found by an independent model tester of [the earlier fix](bug-schema-change-commits-orphan-rows.md).

**Symptom.** Three steps committed an orphan: one dropped a generated key column and added it with another expression, one replaced a parent's key column, and one added a generated key over a row without a parent,
inserted an orphan elsewhere and deleted the first row.

**Cause.** The check skipped each key that had the same names before and after the step. SQLite does not count the violations of an added generated column, but subtracts them when they disappear.

**Fix.** The keys of all tables that the step changed are checked if it drops a column with the name of a parent key's, adds a generated key, alters a TEMP table, or combines a drop with another kind of `ALTER TABLE`, since then
a key may have existed only within the step. All keys are checked if such a step had deferred violations at an `ALTER TABLE`. Comparing the tables' SQL was rejected: dropping and adding a column can leave it equal.

**Tests.** `replaced_parent_column_is_checked`, `redefined_generated_column_is_checked` and `removed_violation_of_an_added_generated_column_does_not_hide_another`.
`adding_or_dropping_an_unrelated_column_reads_no_child_table` guards the cost. Of about 42,000 random steps with DDL on imported files, 57 committed an orphan before the fix and none after it.

**Cost.** A step that drops one column and adds or renames another now reads the children of the tables that it changed. Not measured.
