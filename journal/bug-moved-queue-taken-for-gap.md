# The check for a stale copy took a queue that had moved on for a gap

**Found by** an independent model tester of the backup, as a lead. A model developer reproduced it in a test.

**How it showed.** The comparison reported no missing segment for an empty bucket, if the shard's archiver had uploaded a segment elsewhere after the comparison had read the shard's status.
Below cluster version 4, a process with a stale copy could thus pass its check while others used the original.

**Cause.** The last segment may be absent if a base follows a gap. The check looked for that base in the queue, and took `NotFound` for one. Every acknowledged upload causes that answer too.

**Fix.** `NotFound` excuses nothing. An object must be missing in two comparisons, and after a real gap the second one has a later status.

**Test.** `copy_lacks_its_last_segment_although_the_queue_has_moved_on`.

**Cost.** A second comparison if the queue moves on just after a gap.
