# A process that started during an outage hid a stale copy from its own check

**Found by** an independent model tester of the checks of [stale copies](bug-stale-copy-of-the-prefix.md).

**How it showed.** At cluster version 3, a process started on a stale copy while the bucket was down. In three of three runs it stayed ready afterwards, and the backup had a hole.

**Cause.** The check requires only each shard's newest segment and packs. It ran in the background, after the process had uploaded a newer segment.

**Fix.** At that version a shard's archiver waits for the check of the shard, for up to 15 s in which the bucket is usable.

**What remains.** A check that takes longer still accepts the copy. With the backup off, so does one that follows a promotion, and a pack that is promoted before a refusal is only in the copy.
A wait without a limit, or one that holds promotions too, was not built: a slow or failing listing would then stop the backup or fill the hot tier of every upgraded cluster.
The expected failure is `stale_copy_is_refused_after_a_long_delay_of_its_check_before_set_version`.

**Test.** `compatibility::stale_copy_is_refused_after_a_start_in_an_outage_before_set_version`.

**Cost.** At cluster version 3, the first upload of a process that could not finish the check at its start comes up to 15 s later.
