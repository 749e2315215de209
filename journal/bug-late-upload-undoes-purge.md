# A late upload, or a paused archiver, undid a purge

**Found by** an independent model tester of the backup: once with a PUT that took effect 30 s late, and once with SIGSTOP during a purge.

**How it showed.** After `pending purge count` had reached 0, the session's rows were in the bucket again, a past snapshot returned them, and a restore had the session alive.

**Cause.** The archive is safe against late PUTs because a key's contents never change. A purge changes them, and the shard forgot a purge once it had finished.

**Fix.** The archiver first stores the purge as an object of its own (`purge_records.rs`), which lasts as long as the segments before it.

- A lookup checks for a record after it has taken its hold. Until the record exists the shard refuses the hold, so no order of the two lets one through.
- A restore leaves out what a record covers, and adds the tombstone.
- Every sweep erases again. It lists the segments and reads only those whose ETag, size or time it has not seen.
- An archiver that has rewritten a segment reads the records again and repeats its pass. So one that resumes after a pause erases what it has just written back.

A record covers only positions before its own, so a session whose delete a forced recovery has undone is backed up as before.

**Rejected.** Rewriting under a new key: the late PUT recreates the old one, so the record and the sweep are needed anyway. A conditional PUT: it does not stop the first upload from arriving
late, and no safety property may depend on one. Comparing a segment's time with the record's: a store may time an object by the start of its upload.

**Tests.** In `crates/quirelog/tests/http/erasure.rs`: `late_upload_returns_a_purged_session_to_no_snapshot_or_restore`, `sweep_erases_a_late_upload_of_a_purged_session`, and
`purge_that_a_forced_recovery_undoes_hides_no_later_state`. They write the old segments back themselves, which is the effect of both triggers.

**Cost.** A new kind of object, which the previous release ignores. Each hold costs one listing. While a shard has a record, each sweep lists its segments, and a process that takes the shard
over reads their indexes once. The bytes of a late PUT stay until the next sweep.
