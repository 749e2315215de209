# The store's write path

## Problem

The goal is 100,000 steps/s at a p99 of 10 ms on 20 cores (S1), with store nodes that write at most 6 times the record (S7). A model's review of `02f3a14` found that the store nodes saturate
first, that they write 11 times the record, and that some periods had a p99 of 70 to 220 ms, one with 17% of its commits sent to the leader. It proposed to write each record once on a node.

**Both goals are still missed, and that redesign was not built.** This round removed stalls, fallbacks and about a tenth of the store's CPU time, and left the formats as they were. The last section has what it learned about the redesign.

## Method

Latencies are from a virtual machine with 32 cores that ran nothing else, on a host with other tenants:

```sh
taskset -c 20-31 quirelog-bench post-invoice --cpus 0-19 --aging-steps 2500000 --duration 5s --warmup 1s \
    --rates 20000,20000,40000,40000,40000,40000,40000,40000,60000
```

That is a quarter of the standard aging, over HTTP, without TLS or the backup. A temporary patch switched one change off in each of five periods, and summed the time of the Raft thread's turns. Every ledger matched.
Profiles and bytes are from another machine, at a load average of 30 to 60.

## Where it went

Bytes per step on three nodes, for a record of 610, with 10,000 ledgers aged by 1.5 million steps, at 20,000 steps/s:

| Backup | Commit buffers | Raft entries, mostly packs | Log headers, padding | Flushes | Compaction | Times the record |
| --- | --- | --- | --- | --- | --- | --- |
| Off | 1,757 | 970 | 802 | 2,575 | 408 | 10.7 |
| On | 1,738 | 960 | 917 | 3,977 | 1,225 | 14.5 |

Padding follows the log writes, and is 200 to 400 at 60,000 steps/s. The backup's queue is a third copy of each record, which no earlier figure included.

Shares of the store nodes' CPU time at saturation, with 50,000 ledgers. Each column is one profile of 10 s:

| Part | Before | After |
| --- | --- | --- |
| Votes | 11% | 9% |
| Applying entries, with the state hashes | 16%, of which hashes 3% | 12% |
| Pruning the buffer, and proposing from it | 10% | 5% |
| Storing entries as references | 4% | 4% |
| The rest of that thread: sockets, frames, Raft, wake-ups | 22% | 23% |
| The log thread | 16% | 18% |
| Flushes, with their first touch of new page cache | 19%, of which that 6% | 28%, of which that 13% |

| Finding | Evidence |
| --- | --- |
| A [comparison of the replicas](state-hashes.md) stopped all votes for 30 to 66 ms, once in 10 s for each shard | Consecutive samples in the profile. The hashes are newer than `02f3a14`, so they were not the review's stalls |
| The buffer's cost grew with the square of the rate | Applied records stayed until the next tick, and each proposal and collection looked up all of their sessions |
| Commits fell back because followers lacked a receipt | With counters on the votes, every abstention for a missing history named a receipt, none a record, and no vote was negative. The owner's next batch overtakes the notice that its last command is committed |

The review's stalls were not caught in a trace. `02f3a14` had one such period here, with a p99 of 113 ms: a batch's round trip had a p99 of 59 ms and an fsync 7.5, so the wait was not in the write itself. The likely cause is the last two findings together: a
follower that is busy applies late, so it abstains, and the leader then gets the same records again.

## What each change gained

| Change | By itself |
| --- | --- |
| [Receipts are synced after the reply](receipt-sync.md) | 0.8 to 1.0 ms of the median |
| A commit updates its session's hash | A comparison takes 1 ms instead of 30 to 66 |
| A follower waits for a receipt that it has not applied | Fallbacks in 200,000 steps: 17, 88 and 176 without it, and none in any other period |
| Deltas are slices of their batch | Raft threads' time per step without it: 23.3, 34.9 and 28.5 us |
| A record leaves the buffer when it is applied | Without it: 23.8, 30.2 and 33.1 us. The buffer's deque had no switch |
| A pass over a batch overlaps its sessions' cache misses | Without it: 25.3, 26.5 and 32.4 us |
| For those three rows: with all of them, before and after their periods | 21.9 and 23.3; 23.2 and 26.9; 25.0 and 30.5 us. Only the first run was steady. It shows 1 to 3 us for each, and the others are within their noise |
| Value files stay open | Reading a cached value of 1.5 KB from one of 200 files, in a loop of a test build: 2.1, 3.2 and 2.1 us of CPU time instead of 7.8, 6.6 and 6.3 |
| The backup's queue has files of its own | Its chunks die within seconds, and made compaction copy the records around them. Compaction fell from 553 to 152 bytes a step, and all writes by 4%, over the first 1.5 million steps of 10,000 ledgers. One run each. The other figures have the backup off |

Together, alternating with `02f3a14`. The new code's third run had up to 1.9 cores of steal time, and no other more than 0.15. Each row is the first period at its rate:

| Steps/s | Build | p50, ms | p99, ms | A batch's round trip, p99 | Store CPU per step, us |
| --- | --- | --- | --- | --- | --- |
| 20,000 | `02f3a14` | 3.5, 3.5, 3.5 | 8.5, 8.0, 9.3 | 3.4, 3.1, 3.6 | 117, 110, 114 |
| | New | 2.6, 2.8, 3.3 | 6.5, 8.0, 9.0 | 2.9, 3.3, 4.0 | 112, 113, 121 |
| 40,000 | `02f3a14` | 4.1, 4.3, 3.9 | 11.0, 10.4, 10.2 | 7.1, 5.8, 5.6 | 78, 76, 73 |
| | New | 2.9, 3.2, 3.4 | 7.2, 8.0, 9.6 | 4.2, 5.0, 6.4 | 70, 71, 73 |
| 60,000 | `02f3a14` | 7.5, 17.1, 6.0 | 24, 113, 15 | 17, 59, 9.5 | 66, 70, 63 |
| | New | 3.8, 7.6, 25.5 | 25, 55, 75 | 6.7, 27, 42 | 57, 64, 59 |

So **no gain in p99 is shown at 60,000 steps/s**. The serving processes took about 200 us a step there, which is 12 of their 15 cores, and in the first run most of the p99 was outside the round trip. Against the commit just before this
round, which had the slow hashes, one quiet pair of runs had a p99 of 75 and 12 ms at that rate. Two more pairs had up to 5.6 cores of steal time, and show nothing.

## Roofline

The store's CPU time fits about 1.6 cores plus 30 us a step. The fixed part is log writes and wake-ups. That would be 46 us at 100,000 steps/s, where copying, checking and applying a record three times needs about 12. The Raft thread's
profile is now flat, so a further gain needs fewer passes over a record: it is still decoded three times on each node, and sent twice to each follower.

The floor of the bytes is 3 times the record, plus the packs once (1.4), plus padding (0.4): 4.8 before any compaction.

## Writing a record once

| Option | Result |
| --- | --- |
| Compress writes | Samples of a log file and a value file shrink 1.4 and 1.5 times, with zstd level 1 in blocks of 32 KiB, at 210 MB/s. That is over 20 us a step, for about 7 times the record |
| Flush later, so that checkpointed records are never written | `--flush-size 128MiB` gained nothing in one run: 11.7 times the record against 10.7. Most ledgers checkpoint less than once in 10 s |
| The applied state refers to the log's files. As an upper bound for latency, the value files were put on tmpfs | In the one quiet pair of runs, a batch's p99 went from 7.7 to 6.1 ms at 60,000 steps/s, and from 51 to 19 ms when 80,000 were offered and 64,000 done |
| The same, in a throwaway model of records' and packs' lifetimes | 6.8 times the record instead of 10.3, from 10 to 13.5 million steps. Of that, compaction is 1.3 and zeros in new log files 0.9. References and padding would add about 0.7 |

The guess was that files with unfiltered records would need much more compaction. In the model they do not, because a flush drops only 3% of the bytes anyway. So references are the only large gain, about a third, and they matter at the top rate.
They still miss 6, which also needs fewer packs. They were not built because four things must be designed with them:

- **Reads.** The log is written with direct I/O, so tails would leave the page cache. A failover opens thousands of sessions, each with one random read per record. Buffered log writes avoid that, and cost 0.04 to 0.2 ms for each fsync ([figures](store-tail-latency.md#the-disks-floor)).
- **Damage.** A value file has parity and a scrub, and a log file has neither. A full log file needs both before anything refers to it, so a slow shard must still copy.
- **Ownership.** raft-engine recycles its files and does not tell where an entry is. A file that all groups refer to needs a common compaction and erasure, and one damaged file then concerns every shard.
- **The simulator** has no files, so it would check none of this. It needs a simulated file system under `disk` first.

Idle tiering helps here too: each tail that leaves the hot tier is one that compaction does not copy.

## Next

[whole-batches.md](whole-batches.md) has the round that followed.

1. Measure again over the stream protocol, with more cores for the store nodes. Over HTTP the serving processes are full before the store nodes.
2. Let the simulator run `disk`, and then build the references for records, packs and the backup's queue together.
3. Send followers references instead of records that they hold. The profile suggests 3 us a step.
4. Packs still share the votes' fsync. In this workload they are a third of the log's bytes, and a busy large ledger's are up to 2 MiB each.
