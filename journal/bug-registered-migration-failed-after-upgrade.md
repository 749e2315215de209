# A migration that 0.4.0 had registered failed after the upgrade

**Found by** an independent model tester of the fixes between tenants.

**How it showed.** With a NUL, CR line endings or a parameter in a registered script, every new ledger got `migration_failed`, and no migration could be added.

**Cause.** The [rules for scripts](bug-registered-migration-misread-script.md) also applied to stored ones.

**Fix.** They apply when a script is registered. A stored script runs as it did, so new ledgers get the schema of the old ones.

**Test.** engine `script::tests::registered_script_keeps_its_effect_of_release_0_4_0`.

**Cost.** Such a script keeps its flaw until it is replaced. A query in a stored script does run to its last row.
