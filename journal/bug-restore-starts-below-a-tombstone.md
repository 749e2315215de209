# A purge in a restored cluster erased a live session from the backup

**Found by** an independent model tester of the backup, from another tester's lead.

**How it showed.** A cluster was recovered by force, deleted and purged a session, and was restored to a time before the recovery. The new cluster created the session again and repeated the purge.
The live session then had no past states, `backup verify` passed, and a restore lacked the session.

**Cause.** A restore starts the generation after that of its cut. It also restores the tombstones of later purges, and this one came from a later generation. New uids lay below it, so the purge covered them.

**Fix.** The restore starts above the generation of every tombstone too. From cluster version 4, a repeated restore raises the generation if a purge needs that, and a purge never covers the live incarnation,
which protects the clusters that an earlier release restored.

At version 3 every replica must apply the command as the previous release does. And at either version, a purge also covered an incarnation that was created after it, until the next base. So the serving process
sends no purge while the tombstone is above the shard's sequence or the live uid, and reports success. A delete replaces the tombstone, so such a cluster has no deleted incarnation to erase.

**Tests.** `restored_shard_allocates_above_the_tombstone_of_a_purge_from_a_later_generation` in `crates/quirelog/tests/http/backup_verification.rs`,
`past_states::purge_covers_no_live_or_later_incarnation_below_a_restored_tombstone`, and `tombstones::purge_covers_no_live_incarnation_below_a_restored_tombstone`.

**Cost.** Such a restore skips generations, of which a shard has 250. A purge takes three more queries.
