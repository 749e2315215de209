# `quirelog sql` committed half of a truncated script that began with SAVEPOINT

**Found by** an independent model tester of SQL and migrations.

**Symptom.** `SAVEPOINT transfer; UPDATE ...;` with the credit and the `RELEASE` cut off committed the debit, which `sqlite3` rolls back. A `ROLLBACK TO` after `COMMIT` undid committed statements.

**Cause.** The command tracked only `BEGIN`. A `SAVEPOINT` outside one also starts a transaction, and `COMMIT` releases all savepoints.

**Fix.** The command keeps SQLite's stack of savepoints. It runs nothing if one is open at a `BEGIN` or at the end of the input, or if a statement names one that is not open.

**Test.** `a_script_whose_outermost_savepoint_is_not_released_is_refused`.
