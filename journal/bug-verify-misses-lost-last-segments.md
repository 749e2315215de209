# `backup verify` passed although the newest segments were lost

**Found by** an independent model tester of the backup.

**How it showed.** With the last nine segments of a shard deleted, `verify --all-history` printed "verified" with an earlier time, and `restore` refused the same bucket.

**Cause.** No later segment shows such a loss. Only the restore compared its plan with the latest cut that the cluster records.

**Fix.** Without `--at`, the verification makes the same comparison, and reports a lag as a problem.

**Test.** `assert_truncation_is_refused` in `crates/cli/tests/durability/restore.rs` now also runs the verification.

**Cost.** One GET. A listing that lags behind the record fails a verification, as it does a restore.
