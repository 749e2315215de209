# DDL reported changed rows

Found by an independent model tester of SQL execution.

**Symptom.** `CREATE VIRTUAL TABLE`, and DDL after an insert into an FTS5 table, reported `changes: 1`.

**Cause.** Any statement that wrote and raised `total_changes` reported `changes()`. A virtual table's own statements raise both.

**Fix.** Only a statement whose first keyword is INSERT, REPLACE, UPDATE, DELETE or WITH reports it. The authorizer cannot tell, because a cached statement does not pass through it.

**Tests.** `only_insert_update_and_delete_report_changes`.

**Cost.** None.
