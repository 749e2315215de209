**Status.** Ended by [discarding history on request](discarding-history.md).

# A shorter retention did not end the older history

**Found by** an independent model tester of the backup.

**How it showed.** The retention fell from 7 days to 30 s. A session that had been deleted 70 s before was still readable, and in the bucket.

**Cause.** History expires a base at a time, and the old bases were hours apart. The oldest was needed for its last seconds.

**Fix.** A cutoff lies the retention and a quarter before the shard's latest cut, which is the bound that regular bases give. No lookup returns a state that ended before it. After the
retention has been shortened, the archiver purges the sessions whose delete in the oldest period is before the cutoff (`cutoff.rs`). Their snapshots are copied first, and the record makes a
restore refuse the cuts that would lack them.

**What remains.** The overwritten rows of a session that lives on stay in the bucket until the old base expires, at most one new retention later. Its retained states are built from those
records, so removing them would take a new image of every session at the cutoff.

**Rejected.** Expiring the long span at once: that loses history within the retention. Purging whenever a span is long: after an outage it would rewrite segments that are about to expire.

**Failed attempt.** Replacing the old period's segments before the cutoff with one segment under a new key, with an image of each session, so that a late PUT is harmless. It failed in two ways:

- A restore of a retained cut that was already planned failed on a deleted segment. `shorter_retention_does_not_interrupt_the_restore_of_a_retained_cut` shows that. Any fix has to remove bytes that such a restore
  reads, and a restore only reads the source, so the archiver cannot know of it.
- The row stayed. An image that is built from the archive has the same records as its tail. Folding them needs a new pack, whose id only the shard can allocate.

Two other places for the image were examined and not implemented, because neither is safe in this format:

- In the old segments. A purge only zeroes bytes, so a late PUT of the original or of another archiver's rewrite is harmless. Here it would remove the only image on which the retained records build,
  after their predecessors were erased. Running restores and lookups also hold the offsets of those predecessors, for sessions that they must not skip.
- In a base of its own. Every retained mark names the old base, and the shard's spans, holds and retained packs are keyed by its position, so all of them would have to change in one step with the bucket.

The cutoff also moves through the old period, so either would have to be repeated, each time for the whole hot tier. The expected failure is `shorter_retention_erases_overwritten_rows_at_once`.

**Test.** `shorter_retention_ends_older_history_within_a_base` in `crates/quirelog/tests/http/erasure.rs`.

**Cost.** Shortening the retention can rewrite segments, as a purge does.
