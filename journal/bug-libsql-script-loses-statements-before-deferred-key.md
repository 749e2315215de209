# A libSQL script loses its valid statements if a later one violates a deferred key

**Status.** Open.

**Found by** an independent model tester of public projects.

**Symptom.** `executeMultiple` inserted a customer, and then an invoice that violated a deferred foreign key. It failed with `SQLITE_CONSTRAINT`, and the customer was not stored.
SQLite keeps it, and so does Quirelog with an immediate key.

**Cause.** By reading: the statements run as one step, whose commit fails without a `statement_index`. `execute_outside_transaction` (`crates/http/src/libsql/batch.rs`) needs that
index to commit the preceding statements.

**Not fixed.** Not yet attempted.

**Test.** `known_issue_script_keeps_its_statements_before_the_violation_of_a_deferred_key` in `tools/libsql/test/known-issues.test.ts`.
