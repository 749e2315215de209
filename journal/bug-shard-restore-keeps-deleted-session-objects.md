# After a shard restore, the objects of deleted sessions stay for good

**Found by** an independent model tester of the backup and its restores.

**Symptom.** An offloaded session was deleted, and its shard was restored within the retention. Its pack outlived three retentions, and a purge that reported completion. A purge
that was pending at the loss counted as complete after the restore, and left its pack too.

**Cause.** Retained packs, `deleted_sessions` and pending purges are state of the lost shard. The restore adds only sessions and tombstones
(`crates/state/src/shard/archive/restore.rs`). `list_expired_uids` (`archive/erasure.rs`) needs `deleted_sessions`, and `delete_lost_packs` (`crates/backup/src/purge.rs`) finds
uids only in segments that have not expired.

**Fix.** `restore-shard` lists the shard's objects, and stores the uids from before the cut that no restored session has. Once the history from before the restore has expired, the sweep
and each purge delete their objects. The sweep also deletes the unknown objects of every purge that has a record in the bucket, and runs at once in a new generation.
Finding the deletes in the segments was rejected, because it reads every index of the retention.

**Test.** ledger `shard_restore::records::purge_deletes_the_pack_of_a_session_that_was_deleted_before_the_loss` and `restored_shard_deletes_the_pack_of_a_purge_that_was_pending_at_the_loss`.

**Cost.** One listing of the shard's objects, after its sessions serve again. A purge that was pending at the loss is not counted as pending while the sweep ends it. A session from before an
earlier generation is recorded only if a retained catalog lists it, since it may otherwise belong to a history that a forced recovery lost.
