# With slow fsyncs, a group never elected a leader

**Found by** a model tester who recorded clients' requests under disk faults. 0.4.0 has the bug too.

**Symptom.** With fsyncs of 500 ms on all nodes, or of 1.2 s on one follower of three, no leader followed a lost one. The term rose once a second until the disks were fast again. Nothing was lost.

**Cause.** An election needs the candidate's fsync and then a voter's, each perhaps behind another write. The timeout was fixed at 0.8 to 1 s, and 60 ms after a split vote. Each new campaign voided the votes that were being written.

**Fix.** A replica without a leader counts no time while its term or vote is being written. Both delays then grow by twice the duration of that write, and double with each term that ends without a leader, up to 20 s
(`node/election_backoff.rs`). The write's duration covers disks that are all slow, and the doubling a fast candidate that needs a slow voter. A known leader resets both. No rule of voting changed, so the model check did not either.

| Time from the leader's kill to an election, on the scripted clock | 300 ms | 500 ms | 1.2 s | 2 s |
| --- | --- | --- | --- | --- |
| One slow follower of three, before | 1.2 s | 2.0 s | None in 60 s | Not run |
| The same, now | 1.3 s | 2.1 s | 4.8 s | 10 s |
| Three of three, now | 3.1 s | 4.9 s | 11 s | 17 s |
| Five of five, now | 3.0 s | 4.3 s | 9.2 s | 15 s |

**Cost.** If a candidate dies in the second or a later election in a row, the next campaign starts later than it did. A log whose fsync exceeds 5 s still counts as stalled. A leader can still hand over
as `SlowDisk` among equally slow disks, at most every 30 s, which now costs one election.

**The delay outlasts the slow disks.** This is open. A model tester made all fsyncs take 2 s, killed one node, and ended the fault 8 s later. In 9 of 10 rounds the node's shards had leaders 5.3 to 6.7 s after that, against 1.2 to 2.1 s before the fix.
After a stall of all five logs for 4 s, 4 of 16 rounds took about 1 s instead of 0.1 s. Plain failovers are unchanged. By reading, `ElectionBackoff::extend_delay` keeps the last write's duration until a leader is known.
Untried: a probe write that shortens the delay. It has no test.

**Tests.** `crates/store/tests/store/scenarios/slow_disks.rs`. The scripts could only stall a log before; they can now give its fsyncs a duration.
