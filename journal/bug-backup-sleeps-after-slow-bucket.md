# The archiver slept for minutes after a slow bucket had recovered

**Found by** an independent model tester of client histories.

**Symptom.** The bucket was limited to 400 KB/s for 60 s. Afterwards the archiver uploaded nothing for 75 s or more, past states were unavailable, and the queue overflowed: a gap of 137 s, partly of a healthy bucket.

**Cause.** After a slow upload the archiver left the bandwidth to promotions for four times the upload's duration. That had no limit, and depended only on the backlog from before the upload.

**Fix.** The pause lasts at most 8 s. There is none unless promotions still wait after the upload, and the queue has under 16 MiB and at most an eighth of the shard's free room.

**Tests.** `crates/quirelog/tests/http/slow_uploads.rs`.

**Cost.** While the bucket is slow, the backup takes more of its bandwidth from promotions, so large sessions can be throttled sooner. Each slow upload is followed by up to two queries.
In one pair of small `f3` runs on a busy machine (208 ledgers, 200 steps/s, a budget of 1.3 times, 90 s slow and 10 s down), every step succeeded before and after the change. During the fault the small ledgers' p99
was 1.01 and 1.14 times its baseline, and that of the large ledgers rose from 0.18 s to 51 s. That did not repeat in four pairs of an independent model reviewer: without
batches it was 40 to 88 ms before and 63 to 82 ms after, and with them the older build was the one that stalled.
