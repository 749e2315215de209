# A release without migrations ignored a breaking one

The manual admitted it, and an independent model tester of the known bugs showed its effect.

**Symptom.** After the rollback of an application's first migration, which changed a unit, the old release read 12500 for 125 and accepted writes.

**Cause.** `Session::migrate` returned at once if the application had no migration.

**Fix.** It reads the session's version once per epoch in every application. One without migrations ignores a `quirelog_schema` that it cannot read, since that may be its own table.

My first version did that read in a task of its own, as a migration does. The extra yield changed the order in which the test engine runs workflows, so that
`transfer_creates_no_money_wherever_a_delete_of_its_target_interrupts_it` no longer reached its unknown outcome. A read needs no task.

**Tests.** `release_without_migrations_obeys_a_breaking_one`.

**Cost.** One read of the schema each time a session is opened; not measured. The stock binary now needs `migrate=false` for a session with a breaking migration.
