# One lost response stopped the backup for minutes

**Found by** two independent model testers, of histories and of the tiers, with a bucket that dropped its responses for 4 to 6 s.

**How it showed.** The backup's age reached 60 to 179 s. At 4 MB/s the shard's queue overflowed, which left a permanent gap of 35 s.

**Cause.** An attempt's timeout was 10 s plus 4 s for each MiB, and an archiver has one upload in flight. It then slept four times the
upload's duration, that timeout included, if promotions were pending.

**Fix.** The backup's own retry loop is gone; it uses `RequestRunner`, as packs do. An attempt now times out for lack of progress
(`bulk/progress.rs`), which the HTTP client records for each 64 KiB sent and each frame received. The end of an upload leaves the socket's
buffer unobserved, so the first timeout is 4 s plus the time for up to 4 MiB at 512 KiB/s: 12 s at most. The archiver paces itself by the
attempt that succeeded.

**Rejected.** Hedging a silent upload every few seconds: by calculation, on a slow link with large buffers every abandoned copy is still
delivered, and the copies take the bandwidth from the upload that they were meant to replace.

**Test.** `unanswered_upload_of_a_full_segment_is_repeated_within_seconds` in `crates/backup/src/bucket.rs`, and the tests in
`crates/pages/src/bulk/progress.rs`.

**Cost.** After a fault of 4 s the backup's age reached 15 s, with no gap (one run). A transfer that trickles is no longer restarted before
its operation's time limit.
