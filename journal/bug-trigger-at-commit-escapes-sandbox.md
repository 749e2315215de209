# A trigger that fired during COMMIT ran outside the sandbox and the timeout

Found by two independent model testers: one of SQL execution, and one that followed its lead with a prefix token.

**Symptom.** A table refers to an FTS5 shadow table with `ON DELETE CASCADE`, and has a trigger. An insert into the FTS5 table then rewrote the journal, so
that a key paid twice, or wrote the outbox, so that one tenant's token changed another's balance. An endless trigger blocked its session for ever.

**Cause.** FTS5 buffers its writes until a savepoint or the commit, and compiles its statements only then. By that time the sandbox was off and the timer
was no longer checked.

**Fix.** Three rules, each of which the first test exercises by itself:

1. After a step's own SQL, a savepoint flushes virtual tables inside the sandbox. An error is then the step's own, and a workflow can record it.
2. The authorizer restricts every action of a trigger, whoever fires it. The engine has no triggers.
3. COMMIT runs under the sandbox and the timer. FTS4 also merges there, and a trigger can refill a buffer.

Rules 1 and 3 apply only to a connection that has a virtual table or has run DDL, so the usual step is unchanged. A virtual table was recognized by its root page,
which SQLite ignores and a file can forge, so its SQL text counts too.

The same kind, found by reading:

- Such a trigger could write shadow tables, because SQLite lifts that rule for a module's own statements. SQLite refuses to create it, but not if it
  is created before the virtual table. The targets of compiled triggers are now checked at the end of the step.
- Dropping the engine's tables in an import or clone deletes their statistics, and a file can attach a foreign key and a trigger to `sqlite_stat1`.
  Both are turned off for the drop.
- VACUUM selects from a virtual table that has a root page. Such a file is refused.

Refusing foreign keys to shadow tables was rejected: one to `_content` works, and every later migration of a session that has one would fail. A wrong guess: I expected the endless trigger to time
out at the savepoint. Its statement opens a savepoint of its own, FTS5 is asked to flush within a flush, and it answers `SQLITE_MISUSE`. 288 combinations of module, shadow table, trigger
and statement ended no process.

**Tests.** `crates/sqlite/tests/sqlite/commit_time.rs`, and `dropping_the_engine_tables_of_an_import_runs_no_sql_of_the_file`.

**Cost.** Two cached statements per step in a session with a virtual table; not measured. A schema with a cascading key to an FTS5 `_data` table can no longer write that FTS5 table.
