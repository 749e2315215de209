# With rusqlite's `extra_check`, every DDL step failed

**Found by** an independent model tester of an application that embeds the engine.

**Symptom.** The application enabled rusqlite's `bundled-full`, which includes `extra_check`. `CREATE TABLE`, migrations, and writes in a schema with foreign keys and triggers failed with
"Execute returned results". No release had this bug.

**Cause.** The check for nested writes ran `SELECT 1 WHERE 0` with `Statement::execute`, which refuses a query under that feature. Cargo unifies features.

**Fix.** It runs the statement as a query.

**Test.** `quirelog-sqlite` and `quirelog` enable `extra_check` in their dev-dependencies, and so for all tests of the workspace. 55 tests of `quirelog-sqlite` fail without the fix.

**Cost.** None.
