# A renamed Django field broke its table's rebuilds

**Found by** a model tester.

**Symptom.** `RenameField` raised `FieldError` if an index or a constraint used the field. PostgreSQL runs the same migration.

**Cause.** Django's migration state keeps the old name in indexes, constraints and generated fields. PostgreSQL never reads those again. A rebuild does: that of the rename itself for a foreign key, and every later one.

**Fix** (`renames.py`). The backend wraps `ProjectState.rename_field` to rename those uses, and the rename's own rebuild renames them in the old model. The wrapper applies to every database of the process.

**Test.** `test_renamed_fields_keep_their_indexes_and_constraints`, on PostgreSQL too.
