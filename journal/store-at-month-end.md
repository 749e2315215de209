# Store nodes at month end

## Problem

In [the run at `d70ffc8e`](where-the-time-goes.md#a-million-ledgers-at-d70ffc8e), while 10,000 timers a second were due, each of 60 serving processes repeated about 90 calls a second through the leader.
That path took up to 1 s at the median and up to 10 s at p90 (the histogram has no bound between the two). Three nodes shared each four shards:

| Nodes | Stolen, in cores | Requests for votes a second, each | `store_queue` p50, ms | Collections a second, in all |
| --- | --- | --- | --- | --- |
| 1, 2, 3 | 0.1, 0.1, 0.2 | 11,900 | 4, 2, 6 | 250 |
| 4, 5, 6 | 0.1, 2.0, 0.4 | 4,700 to 5,700 | 75, 75, 15 | 23 |
| 7, 8, 9 | 0.1, 0.3, 1.6 | 8,700 to 10,400 | 20, 10, 50 | 66 |
| 10, 11, 12 | 0.5, 0.3, 0.4 | 10,400 to 10,600 | 20, 10, 20 | 82 |

Nodes 4 to 6 got half the requests for votes and applied as many commands, so about half of their commits took the leader's path. The limit is no fallback: no node had failed.
Every transfer of leadership in those minutes was for `SlowOrLossyNetwork` or back to the preferred leader. The probes that measure the network waited in the same queue as the clients' requests.

## Reproduction

`commit_benchmark --owners 60 --sessions 6000 --wake-rate 1200 --seconds 3 --rates 3000,12000,12000 --worker-threads 2`, with the data on tmpfs and one core for each store node.
After the first period, a script stops one or two store nodes for 8 of every 10 ms with `SIGSTOP`. Each wake's open gives its owner a new receipt, which a follower must apply before it votes for that owner again.
Builds shared the cores (load average 70 to 120), so the counts are steadier than the times. Every run checked each session's state.

## Causes

1. **A follower abstained too soon.** It waited for the notice that a receipt is committed for 40 ms, and for 64 requests. A slow leader's notice is later than that, so *both healthy followers* abstained, and the records went to the slow node.
   Now it waits for 120 ms, and for 1,024 requests or 64 MiB.
2. **Peers' messages waited behind clients' requests**, in one queue for each Raft task. A commit through the leader with a collection passes that queue several times. They now have a queue of their own.
3. **An owner gave up on slow votes after 200 ms**, resent the records to the leader, and sent everything there for 200 ms more. The leader needs one of the same slow replicas. Now it waits for up to 1 s
   if no replica has refused and enough of them respond to be a quorum. Silent replicas still get 200 ms.

| Fallbacks of about 90,000 calls, each run | One slow node | Two slow nodes |
| --- | --- | --- |
| Before | 63, 365, 552 | 10,768, 3,146, 1,152 |
| All three changes, alternating with those | 0, 0, 0 | 183, 0, 2 |
| The worse period's p99 before, ms | 40, 1,100, 539 | 1,680, 1,410, 622 |
| After | 35, 52, 12 | 1,520, 269, 268 |

With one slow node the medians were 1.3 to 5.8 ms before and 0.8 to 10 ms after. Each change by itself, from switches in one binary (the series marked * had 3,000 sessions):

| Fallbacks | One slow node | Two slow nodes* |
| --- | --- | --- |
| None | 52, 162, 353; and 0, 195, 80* | 3,278, 7,032, 7,195 |
| 1 | 0, 0, 0* | 10,541, 7,254, 9,966 |
| 2 | 1,162, 1,852, 402 | |
| 2, and only the count of 1 | 1,168, 1,138, 0 | |
| 2, and only the timeout of 1 | 1,215, 217, 8 | |
| 1 and 2 | 10, 23, 37 | 3,141, 3,682, 6,648 |
| 1 and 2, and a probe delay of 1 s in place of 3 | | 0, 0, 0 |

Neither of the first two is safe alone. Change 1 alone is worse with two slow nodes, and with change 2 the p99 there falls from 1.0 to 1.3 s to 0.6 s. Change 2 alone is worse with one, probably because a node that is short of CPU time
no longer looks remote and keeps its leadership. That also means fewer transfers: 0, 0, 0 against 3, 0, 2 in the final runs. **A slow leader still delays the opens of its shards**, which this benchmark does not time.

Without a slow node, with three owners, in six alternating runs: at 1,000 commits a second the median was 0.27 to 0.39 ms before (once 1.65) and 0.32 to 0.47 ms after. At 60,000 it was 1.3 to 4.0 ms and 1.3 to 3.5 ms,
with 23 to 28 us and 23 to 26 us of the stores' CPU time for each commit. On separate machines it has run only together with the other changes, in [the run at full size](where-the-time-goes.md#a-million-ledgers-after-the-speed-work).

**What failed.** I guessed that the calls to a slow leader wait behind a backlog of requests for its votes, which only a count of 8,192 limits. "Stop asking a backlogged store node for votes" left out a node that was 200 ms behind.
On top of 1 and 2 it gained nothing with one slow node, and had 3,499, 6,584 and 7,261 fallbacks with two. It was reverted.

## More Raft threads by default: no

Post invoice with three shards, all nodes on five cores, 3,000 ledgers, three alternating runs:

| | One Raft thread, two workers | Two, and three workers |
| --- | --- | --- |
| Median at 1,000 a second, ms | 2.8, 2.9, 5.2 | 3.6, 3.6, 4.0 |
| The stores' CPU time for a step there, us | 625, 652, 663 | 726, 689, 709 |
| At 12,000 a second | 92, 73, 82 | 96, 90, 91 |

So the default stays at one. Also, each thread has its own limit of two snapshots and a fixed share of `--snapshot-rate`, so one repair is slower with more threads. The budget of flushes, the log's writer and the stored data do not depend on their number.

**The option would not have helped that run.** A group's thread was its id modulo their number, and each node held shards with a stride of four, so two or four threads would have left all four shards on one.
Shards now take the threads in turn, as their replicas are opened or created. No static function of the id is even for every stride. The next run at full size should try `--raft-threads 2`; its gain is not measured.

## Not changed

`list_due` spends about two fifths of its time building the listed entries, and about half on the offloaded sessions that should return. Both look sessions up one by one, so fewer listings are the remedy. `open_session` and `find_owned_session` were not examined.
