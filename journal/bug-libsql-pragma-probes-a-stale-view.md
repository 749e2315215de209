# A lone libSQL pragma fails beside a view of a dropped table

**Status.** Open. Release 0.4.0 accepts the pragma, without effect.

**Found by** a model tester.

**Symptom.** A view has an `INSTEAD OF` trigger, and its table has been dropped. `PRAGMA recursive_triggers = ON` or `legacy_alter_table = ON` in a call of its own then fails with `no such table: main.t`.

**Cause.** To decide [whether it refuses such a pragma](bug-libsql-foreign-keys-pragma-does-not-last.md), the server selects a row from each object with a trigger (`Pragma::get_probe_list_query` in `crates/http/src/libsql/step.rs`). The query on that view does not compile.

**Not tried.** Counting a view whose query does not compile as empty, since no statement can fire its trigger either.

**Test.** The expected failure `known_issue_lone_pragma_succeeds_beside_a_view_of_a_dropped_table` in `tools/libsql/test/known-issues.test.ts`.
