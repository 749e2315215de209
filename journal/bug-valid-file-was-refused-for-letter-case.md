# A valid file was refused for the letter case of a schema row

**Found by** an independent model tester of [the check of imported files](imported-file-structure.md).

**How it showed.** A file in which Turso had run `CREATE TABLE Invoice` was refused, and a ledger that 0.4.0 had imported from one became read-only after the upgrade.

**Cause.** Turso stores `name` and `tbl_name` in lower case. A `DROP` leaves such a row, so the check refused it.

**Fix.** The import, or an older session's first write, rewrites the row from the parsed schema.

**Test.** quirelog `malformed_files::file_whose_schema_rows_have_another_letter_case_is_imported_and_stays_writable`, and sqlite `structure::schema_row_that_a_drop_would_leave_is_rewritten`.

**Cost.** In an older session the rewrite takes one LSN, so an `if_lsn` on its first write fails once.
