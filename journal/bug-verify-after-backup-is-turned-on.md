# `verify --all-history` reported a missing segment after the backup was turned off and on

**Found by** an independent model tester of the backup's fixes. No release had it.

**How it showed.** For some seconds after the retention was set to 0 and raised again, the command reported that the segment before the new backup's first catalog was missing.

**Cause.** The [check for lost segments](bug-verify-misses-lost-segment.md) takes a base that is complete at its first cut for the continuation of the previous one. In a small shard, the first base of a backup
can be complete by then too, while the earlier backup is still in the bucket.

**Fix.** Before it reports such a base, the verification waits up to 10 s for the history before it to expire.

**Rejected.** Recognizing a new recording by the unused position before it: the events that were queued when the backup was turned off leave a hole of any size.

**What remains.** The report is still wrong if the earlier backup stays for longer, as it does below cluster version 4 while a snapshot of a past state needs it. The expected failure is
`no_segment_is_missing_while_a_snapshot_keeps_an_earlier_backup`.

**Test.** `no_segment_is_missing_while_an_earlier_backup_is_being_deleted` in `crates/quirelog/tests/http/backup_verification.rs`.

**Cost.** Up to 10 s for a shard that has lost the segment before a base.
