# One tenant's crashing migration failed every tenant's migration of that number

**Found by** an independent model tester of tokens and tenants.

**How it showed.** After migration 1 of `a/` had ended processes in two sessions, each new session of `b/` got `migration_failed`, with the ids of those sessions.

**Cause.** The crash evidence identified a migration by its version and the build. That suffices only for compiled migrations.

**Fix.** The `build_id` in the evidence of a registered migration includes a SHA-256 of its prefix and script, so the control group's format is unchanged. The error counts the sessions and does not name them, since a compiled migration covers all tenants.

**Test.** `blame_of_a_migration_covers_only_its_own_prefix_and_script`, and `crashes::migration_that_ends_its_process_fails_in_its_session_and_after_a_second_one_everywhere`.

**Cost.** An operator finds the two sessions in the log.
