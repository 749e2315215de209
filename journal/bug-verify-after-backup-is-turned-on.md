# `verify --all-history` reported a missing segment after the backup was turned off and on

**Found by** an independent model tester of the backup's fixes. No release had it.

**How it showed.** For some seconds after the retention was set to 0 and raised again, the command reported that the segment before the new backup's first catalog was missing.

**Cause.** The [check for lost segments](bug-verify-misses-lost-segment.md) takes a base that is complete at its first cut for the continuation of the previous one. In a small shard, the first base of a backup
can be complete by then too, while the earlier backup is still in the bucket.

**Fix.** When the archiver uploads a base while the shard retains no cut, it writes an [expiry record](bug-verify-reports-expired-objects-as-missing.md) for that position, before the base's first segment. The
verification then skips the earlier backup, however long a snapshot keeps it.

An archiver of the previous release writes no record. So a base whose time is above the number of the previous cut counts as a first one too, and before any other is reported, the verification waits up to 10 s for the
history before it to expire.

**Rejected.** Recognizing a new recording by the unused position before it: the events that were queued when the backup was turned off leave a hole of any size.

**Tests.** `no_segment_is_missing_while_an_earlier_backup_is_being_deleted` and `no_segment_is_missing_while_a_snapshot_keeps_an_earlier_backup` in `crates/quirelog/tests/http/backup_verification.rs`.

**Cost.** One PUT per shard when the backup is turned on. Up to 10 s for a shard that has lost the segment before a base.
