# A process that started during an outage hid a stale copy from its own check

**Found by** an independent model tester of the checks of [stale copies](bug-stale-copy-of-the-prefix.md).

**How it showed.** At cluster version 3, a process started on a stale copy while the bucket was down. In three of three runs it stayed ready afterwards, and the backup had a hole.

**Cause.** The check requires only each shard's newest segment and packs. It ran in the background, after the process had uploaded a newer segment.

**Fix.** At that version a shard's archiver waits for the check of the shard, for up to 15 s in which the bucket is usable.

A longer check, or one that followed a promotion, still accepted the copy. So a process whose check is pending now writes `meta/unchecked-since` before it uses the bucket, unless that exists. A check takes only
objects with an earlier modification time for the newest ones, and requires every pack and segment after them. Both times are the bucket's, and the record outlasts a restart. A check that passes deletes it.

**Rejected.** A wait without a limit, or one that holds promotions too: a slow or failing listing would then stop the backup or fill the hot tier of every upgraded cluster.

**Limits.** What is uploaded before a refusal is only in the copy. The archiver waits for the record, but a promotion does not, because the same gate admits reads, which a full bucket must not stop.
So a pack can precede the record if the bucket fails that PUT and takes the pack's before the next attempt, 2 s later. That is still open, and
`stale_copy_is_refused_after_a_promotion_that_precedes_its_record_before_set_version` is expected to fail. Failing the upload after it has ended would not help, because the check reads the listing, which has
unpublished packs too. A second gate in front of uploads only was not built.

**Tests.** In `durability/compatibility.rs`: `stale_copy_is_refused_after_a_start_in_an_outage_before_set_version`, `stale_copy_is_refused_after_a_long_delay_of_its_check_before_set_version`,
`stale_copy_is_refused_after_a_promotion_that_precedes_its_check_before_set_version` and `original_that_lacks_an_old_segment_is_accepted_after_a_long_delay_of_its_check_before_set_version`.

**Cost.** At cluster version 3, the first upload of a process that could not finish the check at its start comes up to 15 s later, and each start takes one more request.
While the record exists, a refusal takes 5 s longer, for a listing that lags, and a lost object that is newer than the record needs the operator's `accept-missing-objects`.
