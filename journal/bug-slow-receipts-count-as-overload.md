# A slow or full cache disk made small sessions refuse steps during a fault of the bucket

**Found by** an independent model tester of [the sync of receipts](bug-steps-behind-the-marker.md).

**Symptom.** One process served 1,000 small ledgers on four idle shards. With a full cache disk and a bucket latency of 220 ms, 16,344 of 24,000 steps got `overloaded` at 2,000 steps/s.
With syncs of 400 ms during an outage, 7,092 of 12,000 did at 1,000 steps/s. The build without the sync refused none.

**Cause.** `BacklogController` took the wait for a receipt for the latency of the shard. A smaller backlog does not shorten that wait, so above the target of 200 ms the limit fell to its
minimum of 64 commits.

**Fix.** The store client reports how long it withheld its last results. The controller subtracts that from the latency and adds it to the target.

**Test.** `slow_sync_of_receipts_causes_no_refusal_and_hides_no_overload`.

**Cost.** The reported delay is that of the oldest result, so a real overload is noticed up to one sync later.
