**Status.** Ended by [the operator's intent as an input](forced-recovery-intent.md).

# A purge left the bulk objects of a lost history

**Found by** an independent model tester of the backup.

**How it showed.** A session was promoted while one store node was down, and the shard was then recovered from that node. After a delete and a complete purge, the session's pack was still in the bucket.

**Cause.** A purge released only the packs that the shard knew, and the sweeper skips the keys of earlier generations.

**Fix.** In a shard that was recovered or restored, a requested purge lists the shard's objects, and deletes those of the purged uids that the shard does not know (`orphans.rs`). The uids come from the segments and from the
shard, which now remembers every deleted session of an earlier generation, so this also works after the history has expired, or with the backup off.

Without a purge, a sweep deletes them once the session has a tombstone, its history has expired, and the shard has no snapshot or pack of it left. By then the garbage collector has deleted its other objects too.

**What remains.** The objects of a session that lives on stay until it is deleted, and so do those of a session that existed only in the lost history, unless a successor with its id is purged while the segments still name its uid
(`purge_of_a_successor_erases_a_session_that_only_a_retained_lost_history_knew`).
The expected failure is `packs_of_a_session_that_only_a_lost_history_knew_expire`.

**Failed attempt.** Sweeping every unknown pack of an earlier generation once all history from before the recovery had expired and no snapshot was left. That test then passed, but a second recovery from a newer disk
got a session that could take no step: `second_recovery_from_a_newer_disk_finds_the_packs_that_the_first_had_lost`. Up to the second recovery, nothing in the shard or the bucket tells whether such a disk exists. So
no automatic rule is safe, and a fix needs an operator's statement that the lost history is given up.

**Tests.** `purge_deletes_the_packs_that_only_a_lost_history_knew`, `packs_that_only_a_lost_history_knew_expire_without_a_purge` and
`snapshot_of_a_lost_state_keeps_its_packs_beyond_the_retention` in `crates/quirelog/tests/http/erasure.rs`.

**Cost.** In such a shard, one listing of its objects for each batch of purges and for each sweep after such a delete has expired, and an entry in its header for each deleted session from before the recovery or restore.
