# One damaged session holds all workflows of its restored shard

**Status.** Open.

**Found by** an independent model tester of the operator's tools.

**Symptom.** An offloaded session's object had flipped bits, and the release of its restored shard had a message for it. The report listed it as not checked. Each `backup
release-workflows` failed with `corrupt_data`, which named a pack but no session. No workflow of the shard ran.

**Cause.** By reading: the restore checks only the object's size. `release_restored_shards` (`crates/workflow/src/shard_restore/release.rs`) fails as a whole if the repair of one
session does.

**Not fixed.** Not yet attempted.

**Test.** `known_issue_shard_is_released_beside_a_damaged_session` in `examples/ledger/tests/ledger/shard_restore/known_issues.rs`.
