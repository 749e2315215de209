# `set_db_config` and `blob_open` bypassed the sandbox

**Found by** an independent model tester of an application that embeds the engine.

**Symptom.** A closure turned off `SQLITE_DBCONFIG_ENABLE_FKEY` and committed an orphan row. Another overwrote a value in an engine table through `blob_open`.

**Cause.** Neither method calls the authorizer.

**Fix.** A changed flag expires all statements, so the authorizer reads the flags when the next one is compiled. A changed `ENABLE_FKEY` counts as `PRAGMA foreign_keys`, and no statement
compiles while the schema is writable.

**Tests.** `foreign_keys_that_db_config_disables_are_checked` and `db_config_cannot_make_the_schema_writable`.

**Cost.** The authorizer reads two flags for each action other than a read or a function call.

## Blob handles and defensive mode

A blob handle could still write an engine table, a shadow table or `sqlite_schema`, and a statement could write a shadow table with `SQLITE_DBCONFIG_DEFENSIVE` off.
A model developer found two more cases: a handle wrote a child key while enforcement was off, and `SQLITE_DBCONFIG_RESET_DATABASE` emptied the database in a way that a savepoint did not undo.

**Fix.** Each of these fails the step and rolls back its whole transaction. The child key is checked like any other write without enforcement.

- The two flags are read at the start of each top-level statement and at the end of the step. SQLite turns defensive mode off only for nested statements.
- SQLite traces the opening of a handle as a row of a statement without text, and does not name the table. The sandbox then evicts all pages that no cursor holds, and reads each protected table.
  A root page that is not read from the file belongs to a table with an open cursor. If a later SQLite evicts less, steps are refused and a test fails.
- Page 1 is never evicted, so the rows of `sqlite_schema` are compared before the next statement after DDL and at the end of the step.

These checks need the trace callback. A closure cannot replace it in safe Rust, because `Connection::trace_v2` takes `&mut self`. Unsafe code can, as it can remove the authorizer.

Rejected or failed:

- Denying every statement while defensive mode is off failed six tests.
- The pre-update hook, which a default build of SQLite lacks.
- Refusing all writable handles, which would break programs that stream attachments.

**Tests.** `blob_handle_cannot_write_an_engine_table`, `child_key_that_a_blob_handle_writes_is_checked`, `db_config_cannot_make_a_shadow_table_writable` and `db_config_cannot_reset_the_database`.
`blob_handle_can_write_a_user_table_and_read_an_engine_table` guards ordinary use.

**Cost.** A callback for each result row of a step and two flag reads for each statement; not measured. Opening a writable handle reads the schema and empties the page cache. It is refused while
any cursor is open on a protected table, such as the one that an R*Tree keeps from a write to the next savepoint. DDL is refused while such a handle is open.
