# After a shard restore, the objects of deleted sessions stay for good

**Status.** Open.

**Found by** an independent model tester of the backup and its restores.

**Symptom.** An offloaded session was deleted, and its shard was restored within the retention. Its pack outlived three retentions, and a purge that reported completion. A purge
that was pending at the loss counted as complete after the restore, and left its pack too.

**Cause.** By reading: retained packs, `deleted_sessions` and pending purges are state of the lost shard. The restore adds only sessions and tombstones
(`crates/state/src/shard/archive/restore.rs`). `list_expired_uids` (`archive/erasure.rs`) needs `deleted_sessions`, and `delete_lost_packs` (`crates/backup/src/purge.rs`) finds
uids only in segments that have not expired.

**Not fixed.** Not yet attempted. A purge that is repeated before the history expires does remove the objects.

**Test.** `known_issue_purge_deletes_the_pack_of_a_session_that_was_deleted_before_the_loss` in `examples/ledger/tests/ledger/shard_restore/known_issues.rs`. The pending purge has none yet.
