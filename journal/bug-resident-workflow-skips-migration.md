# A workflow in memory committed on the old schema after a migration was registered

**Found by** an independent model tester of workers.

**How it showed.** 21 of 21 later rows of a workflow lacked the audit row of a new trigger.

**Cause.** Only the loader migrated the session. That was enough while migrations were compiled into the process.

**Fix.** The executor compares the revision of the registered migrations before each transaction, and migrates without leaving memory. After a failure the loader defers the workflow, as for any failed migration.

**Test.** `workers::deploys::registered_migration_precedes_the_next_transaction_of_a_run` and `failed_migration_stops_a_run_before_its_next_transaction`.

**Cost.** One read of the process's routes for each transaction.
