# Some imported files were accepted and then did not work as in SQLite

Found by an independent model tester of SQL execution.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An edited export with an unknown function was accepted, and its table could not be written | Any `_quirelog_*` object skipped the check | It runs after those objects were dropped. Only `keep` is exempt, because a session can create such a trigger itself |
| A valid row got a false violation if its parent's name was not UTF-8 | The engine's check builds SQL from lossy names | Such a foreign key is refused at the import. rusqlite takes only UTF-8 SQL |
| A column with an unknown collation was accepted, and vacuum then failed | No write needs the collation of a column without an index | The import also compiles a comparison of each column |
| `json_patch` of a text blob failed in a UTF-16 database | The blob went to a UTF-8 connection unchanged | A blob that is not JSONB is read as text first |

**Tests.** `edited_export_with_an_unknown_function_is_refused`, `file_with_a_foreign_key_whose_names_are_not_utf8_is_refused`, `column_with_an_unknown_collation_is_refused` and
`json_patch_reads_a_blob_in_the_encoding_of_the_database`.

**Cost.** The first three kinds of file are now refused.
