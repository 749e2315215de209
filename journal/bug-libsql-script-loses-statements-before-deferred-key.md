# A libSQL script loses its valid statements if a later one violates a deferred key

**Status.** Fixed.

**Found by** an independent model tester of public projects.

**Symptom.** `executeMultiple` inserted a customer, and then an invoice that violated a deferred foreign key. It failed with `SQLITE_CONSTRAINT`, and the customer was not stored.
SQLite keeps it, and so does Quirelog with an immediate key.

**Cause.** By reading: the statements run as one step, whose commit fails without a `statement_index`. `execute_outside_transaction` (`crates/http/src/libsql/batch.rs`) needs that
index to commit the preceding statements.

**Fix.** For statements in the mode `driver`, the engine reads SQLite's count of deferred violations after each. The step's error gets the index of the statement since which that count has been positive,
and the endpoint commits those before it. It does so once more if those fail, since a violation can precede another error.

A model tester of that fix found that a failure inside a savepoint still lost everything, since the repeated statements left it open. They now end before the outermost open savepoint.

Committing halves of the script until one fails was rejected: it separates `last_insert_rowid()` and TEMP tables from their statements, and can commit half a rebuild.

**Cost.** One call of `sqlite3_db_status` for each statement of a driver.

**Tests.** "a script keeps the statements before its violation of a deferred key, as in SQLite" and "a script keeps the statements before a savepoint in which it fails" in `tools/libsql/test/client.test.ts`.
