# A slow round trip between store nodes stopped the log

## Problem

On sixty machines at 156,000 steps/s, the median generator's p99 was 0.4 to 4.4 s in three runs. `f00a4736` had 0.2 s at 180,000. The stage `leader_fallback` had a p99 of up to 9.9 s, against 1 s before.
The first guess was the removal of serving processes, but the worst run removed none until its overload had ended.

A follower holds an append until it has the [batches that the leader omitted](whole-batches.md), and dropped it after 200 ms. Overloaded store nodes had queues with a p99 of 200 ms, and a follower that lags or that an owner skips lacks batches.
Once the answer always came too late, the leader probed, got one whole append through, and omitted the batches again. Credit, opens and commits without a quorum all wait for the log.

## Measurements

A scenario on the simulated clock sends a record every 60 ms for 10 s, to the leader and to each follower in turn, and a status query every 500 ms. Its messages and buffers are small.

| Round trip, ms | Slowest answered query before, s | Records accepted, of 167 | After, s | Records |
| --- | --- | --- | --- | --- |
| 160 | 0.6 | 167 | 0.6 | 167 |
| 200 | 6.8; 17 of 20 had no answer | 52 | 0.7 | 167 |
| 320 | 8.4; 18 had no answer | 45 | 1.2 | 167 |

**The sixty machines have not run the fix.** Their samples fit this cause, but have no count of dropped appends.

## Options

| Option | Verdict |
| --- | --- |
| A longer timeout | Moves the limit, and a lost request then stalls the follower for as long |
| Send whole entries for a while after a probe | Each return to omitted batches costs another timeout |
| **Repeat the request every 500 ms, and drop the append only if the leader answers that it has evicted the entry** | No round trip is too long. Above 500 ms a missing batch is sent more than once |

The tests of omitted batches had delayed only one follower, so the other one always formed the quorum.
