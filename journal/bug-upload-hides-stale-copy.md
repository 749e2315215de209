**Status.** Ended by [the removal of cluster version 3](bucket-verifier.md).

# A process that started during an outage hid a stale copy from its own check

**Found by** an independent model tester of the checks of [stale copies](bug-stale-copy-of-the-prefix.md).

**How it showed.** At cluster version 3, a process started on a stale copy while the bucket was down. In three of three runs it stayed ready afterwards, and the backup had a hole.

**Cause.** The check requires only each shard's newest segment and packs. It ran in the background, after the process had uploaded a newer segment.

**Fix.** At that version a shard's archiver waits for the check of the shard, for up to 15 s in which the bucket is usable.

A longer check, or one that followed a promotion, still accepted the copy. So a process whose check is pending now writes `meta/unchecked-since` before it uses the bucket, unless that exists. A check takes only
objects with an earlier modification time for the newest ones, and requires every pack and segment after them. Both times are the bucket's, and the record outlasts a restart. A check that passes deletes it.

**Rejected.** A wait without a limit, or one that holds promotions too: a slow or failing listing would then stop the backup or fill the hot tier of every upgraded cluster.

At first only the archiver waited for the record, because the gate of promotions also admits reads, which a full bucket must not stop. A pack then preceded the record if the bucket failed only that PUT.
The gate now refuses uploads and copies of packs, and nothing else, until the record is written or the check has passed.

A PUT of the record that timed out could arrive after later uploads, and advance its time past them. A conditional PUT would prevent that, but no promise depends on one. So each attempt first writes an
object with a random name under `meta/unchecked-since-attempts/`, and the earliest time counts.

**Limits.** What is uploaded before a refusal is only in the copy. A late PUT still counts if a listing also lacks the earlier attempt.

A long listing does not prevent a start. With 30,000 segments and 0.8 s per request, a process on a cluster of 0.2.0 was ready after 19 s, and its check passed after 77 s, in two of two starts.

**Tests.** In `durability/compatibility.rs`: `stale_copy_is_refused_after_a_start_in_an_outage_before_set_version`, `stale_copy_is_refused_after_a_long_delay_of_its_check_before_set_version`,
`stale_copy_is_refused_after_a_promotion_that_precedes_its_check_before_set_version`, `stale_copy_is_refused_after_a_promotion_that_precedes_its_record_before_set_version`,
`stale_copy_is_refused_after_a_late_put_of_the_unchecked_record_before_set_version`, `promotions_resume_once_the_unchecked_use_is_recorded_before_set_version` and `original_that_lacks_an_old_segment_is_accepted_after_a_long_delay_of_its_check_before_set_version`.

**Cost.** At cluster version 3, the first upload of a process that could not finish the check at its start comes up to 15 s later, and each start takes one more request.
While the record exists, a refusal takes 5 s longer, for a listing that lags, and a lost object that is newer than the record needs the operator's `accept-missing-objects`.
If the bucket fails the record's requests, promotions and steps above 8 MiB get `bulk_unavailable` until the next attempt succeeds, 2 s later at the earliest. The record takes two PUTs, and a listing to read.
