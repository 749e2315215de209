# A registered migration ran scripts that a step refuses

**Found by** an independent model tester of the embedded library.

**How it showed.** `SET currency = :currency` stored NULL, a check that fails on its second row passed, a NUL cut off a `WHERE`, and a file with CR line endings did nothing.

**Cause.** rusqlite's `execute_batch` binds nothing, steps a query once and stops at a NUL.

**Fix.** The registration's trial and the migration itself run the script through one function, which reads every row and refuses the rest. `Migration::from_sql` uses it too.

**Test.** `registered_migrations::script_has_the_rules_of_statements`.

**Cost.** None for a script that is already registered: [it keeps its effect](bug-registered-migration-failed-after-upgrade.md).
