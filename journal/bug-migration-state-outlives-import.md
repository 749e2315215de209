# An import inherited the migration state of the absent session

Found by an independent model tester of workflows.

**Symptom.** A transaction arrived before the import, and migration 1 failed on the empty database. The imported session then answered `migration_failed` until it was reopened.

**Cause.** The open session remembers the failure, and an import or a clone replaced its database without forgetting it.

**Fix.** Both reset the state and hold its lock until they have committed. They take it before the write lock, as a migration does. A remembered success is reset too, which matters
now that a process without migrations checks for a breaking one.

**Tests.** `migration_that_failed_on_an_absent_session_runs_on_its_import` and `import_with_a_breaking_migration_is_not_used_by_a_process_without_it`.

**Cost.** None.
