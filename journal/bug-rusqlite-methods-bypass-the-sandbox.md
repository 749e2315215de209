# `set_db_config` and `blob_open` bypassed the sandbox

**Found by** an independent model tester of an application that embeds the engine.

**Symptom.** A closure turned off `SQLITE_DBCONFIG_ENABLE_FKEY` and committed an orphan row. Another overwrote a value in an engine table through `blob_open`.

**Cause.** Neither method calls the authorizer.

**Fix.** A changed flag expires all statements, so the authorizer reads the flags when the next one is compiled. A changed `ENABLE_FKEY` counts as `PRAGMA foreign_keys`, and no statement
compiles while the schema is writable.

**Tests.** `foreign_keys_that_db_config_disables_are_checked` and `db_config_cannot_make_the_schema_writable`.

**Cost.** The authorizer reads two flags for each action other than a read or a function call.

**Open.** Both need deliberate Rust code in the serving process.

- A blob handle can write an engine table (`blob_handle_cannot_write_an_engine_table`). Only the pre-update hook reports that write, and a default build of SQLite lacks it. No fix was tried.
- With `SQLITE_DBCONFIG_DEFENSIVE` off, a closure can write the shadow tables of its virtual tables (`db_config_cannot_make_a_shadow_table_writable`). Denying every statement while that flag is off
  failed six tests, because SQLite itself turns it off during the savepoint of a virtual table.
