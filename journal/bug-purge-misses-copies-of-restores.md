# A purge completes and leaves rows that a restore has copied

**Status.** Open.

**Found by** an independent model tester of the operator's tools.

**Symptom.** A shard was lost and restored a second time before its release. After the release and the purges of a sender and its target, the first restore's `meta/restored-*`
object still had the inputs of their messages. In another run, a cluster restore left out a session that lacked one bulk object. Its other objects stayed under the new cluster's id
after a complete purge.

**Cause.** By reading: `settle_shard` (`crates/engine/src/backup/shard_restore.rs`) overwrites only the last generation's record. `prepare_shard` (`crates/backup/src/restore.rs`)
keeps the copied objects of an omitted session, whose uid no purge knows.

**Not fixed.** Not yet attempted.

**Test.** `known_issue_purge_leaves_no_message_of_a_shard_that_was_restored_twice` in `examples/ledger/tests/ledger/shard_restore/known_issues.rs`. The omitted session has none yet.
