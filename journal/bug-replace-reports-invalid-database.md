# A step with REPLACE got `invalid_database` on an intact session

**Found by** an independent model tester of foreign keys, with random steps.

**How it showed.** In a tree with `ON DELETE SET NULL` and an index on the parent column, a step ran `UPDATE OR REPLACE` and then deleted the updated row. It failed with `invalid_database` and
"database disk image is malformed". Nothing was committed, and `integrity_check` passed.

**Cause.** The `REPLACE` deleted the row's own parent, which leaves SQLite's index incomplete. The engine refuses that at the end of the step, but the next statement missed the index entry first.

**Fix.** If a step fails with `SQLITE_CORRUPT_INDEX` and ran such a `REPLACE`, it gets the `sql_error` that the end of the step would have given. That reads no table.

**Tests.** `index_that_replace_left_incomplete_is_not_reported_as_a_malformed_database`. The random foreign key tests also assert that no step reports that code.

**Cost.** The error has no `statement_index`, and replaces a closure's own. An index that was already damaged gets it too in such a step, with the advice to run `REINDEX`.
