# More records in each batch and packet

## Problem

At [month end](month-end.md) each of 60 serving processes sends 1,300 commits a second to 16 shards on 12 store nodes. A batch holds one record, and on separate machines the network takes
[about as much CPU time as the engine](where-the-time-goes.md#a-million-ledgers-again). The goal is half the CPU time for a commit (M3). This entry is one of two designs for that; the other makes the step's execution cheaper.

**Result.** A busy process exchanges a third to a half fewer packets with the store nodes, and takes about a tenth less CPU time on loopback, or 2 to 4% where it was already saturated. Its median rises by up to 5 ms.
**This design cannot halve a commit**: on loopback the whole path is a fifth of the process. On separate machines, where a packet costs far more, it has run only together with the other changes, in [the run at full size](where-the-time-goes.md#a-million-ledgers-after-the-speed-work).

## Where the time goes, at `99929255`

One serving process with two threads had one core, so that it was as busy as at full size. Twelve store nodes on three or four other cores had their data in memory. The machine's load average was 35 to 120, so trust the counts before
the CPU times, and those before the latencies. Packets are `ss -ti`'s segments, and system calls are from `perf stat`. Every audit passed.

```sh
quirelog-bench steady --tls --servers 1 --server-threads 2 --stores 12 --shards 16 --small-ledgers 1300 --max-small-size 256KiB \
    --large-ledgers 4 --large-sizes 12MiB --steps-per-report 0 --rate 1250 --next-rates 1800 --parent-dir /dev/shm
```

| For each commit, at 1,430 a second | Packets with data | Bare ACKs | Share of the serving process |
| --- | --- | --- | --- |
| The client's requests; the replies | 0.77; 0.61 | 0.37 | 4% |
| To the store nodes: 1.0 commit and 0.1 check of an epoch for three replicas each, and 0.2 calls to a leader (listings, credit, checkpoints, heartbeats) | 2.48 | 0.24 | 9.0% writing, 3.8% in the driver |
| Their replies | 2.45 | 0.13 | 1.8% reading, 1.7% in `epoll_wait` and parking |
| Receipts: 0.67 writes, 1.2 context switches | | | 3.0% |
| Between store nodes. It is a fixed 4,100 a second here: 3,500 at 200 steps a second | 2.87 | 2.55 | |

The process took 530 us and 15 system calls for a commit, against a [limit of 45 us](where-the-time-goes.md#post-invoice-at-f00a4736). If the whole path cost nothing, it would take 410.
The store nodes made 38 system calls, 2.5 of them fsyncs, and 12 context switches, but they had a sixtieth of their load at full size and so shared no fsync.

Three candidates were in place already. All shards of a node share a write, a reply and an fsync. A replica decodes a record [twice, not three times](whole-batches.md), and `decode_commits` is 0.7% of a node.
The pacer [limits a process to 3,000 writes a second](scaling-out.md#pacing-by-the-nodes-written), but it does not wait while no batch is in flight, and it is the same for an idle process and a saturated one.

## Design

With twelve nodes, a flush of more than a few calls writes to nearly all of them. So packets fall only with the number of flushes, and the price is the wait.

- After a flush the driver leaves a *gap*: 2.5 ms for each three nodes that it wrote to, and at most 10 ms. The gap also holds while no batch is in flight. An expedited call, for which a transaction with the lock waits, skips it.
- The gap is no longer than the time that puts four calls in each write, at the last flush's rate of arrival. That is 0.1 ms at post invoice's 100,000 steps a second.
- It grows from nothing to that length as the workers go from 30% to 60% busy. Their busy time includes preemption, so it rises when a tunnel or the host takes the cores.
  At full size the process had 17% of its machine by day and 57% at month end. The simulator's clients read a busy time of zero.

To the protocol a gap is a slower network, and no message or format changes.

## Measurements

`99929255` and the new code alternated three times, with one period of 6 s at 1,250 steps a second and two at 1,800, which is 90% of the core. The new code also has the sweep below.

| Steps/s | Build | Serving, us a commit | Stores, us | Packets to and from the stores | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 1,250 | Old | 581, 530, 593 | 798, 839, 935 | 4.8, 5.1, 4.9 | 4.7, 3.8, 6.1 | 64, 38, 143 |
| 1,250 | New | 480, 543, 522 | 723, 779, 750 | 3.5, 3.1, 3.1 | 7.2, 9.6, 8.8 | 30, 46, 52 |
| 1,800 | Old | 455, 443, 412, 444, 450, 452 | 500, 625, 550, 564, 598, 580 | 2.7, 3.5, 3.9, 3.1, 3.6, 3.5 | 23, 11, 8.9, 15, 14, 14 | 137, 93, 88, 84, 125, 74 |
| 1,800 | New | 436, 412, 414, 431, 474, 435 | 536, 550, 510, 552, 500, 529 | 1.8, 2.1, 2.0, 1.9, 1.3, 1.9 | 18, 13, 16, 16, 55, 18 | 115, 61, 95, 81, 1710, 103 |

One of the new code's periods at 1,800 fell behind, at a load average near 120. Whether the machine or the gap caused that was not traced.

### Each change by itself

A temporary switch changed one running cluster between periods. These runs had the first rule for full writes, described under "What failed".

| Longest gap, at 1,250 steps/s | Serving, us | Writes to the stores | System calls | p50, ms |
| --- | --- | --- | --- | --- |
| None | 578, 543, 572, 477 | 2.25, 2.31, 2.30, 2.50 | 15.2 | 5.4, 4.0, 5.1, 2.6 |
| 5 ms | 544 | 1.70 | | 6.6 |
| 10 ms (chosen) | 493, 493, 503, 501 | 1.45, 1.76, 1.50, 1.48 | 11.1 | 7.3, 5.5, 6.9, 7.6 |
| 16 ms | 469 | 1.33 | | 7.4 |

At 200 steps a second the workers were 13 to 15% busy, so there is no gap: the median was 2.0 and 2.1 ms without the switch, and 2.0 and 2.4 with it.

**The sweep of the commit buffer.** Each tick visited every buffered session, which took 0.12 cores of the Raft task's 0.70 at month end. Applying an entry already drops its records, so the pass finds only those of ended epochs
and those after a gap. A tick now checks 16 batches, or a twenty-fifth of a larger buffer. With post invoice at 12,000 steps a second on one shard, and no backlog, that fell from 10 and 11% of the Raft task to 6 and 6%.
The sweep descends, because an ascending one never returns to the start while batches arrive faster than it checks them.

## What failed

The first three were temporary patches, and have no commit.

| Option | Result |
| --- | --- |
| A factor of up to 3 on the pacer's cost, between 50 and 80% busy | It hardly started: 2.0 to 2.5 writes. The workers were 40 to 68% busy with the core at 75%, and each saving lowered that. It also had to switch off the rule for an idle client in one step, which by arithmetic slows a closed loop of a dozen callers by 40% |
| A pause after each write of the receipts, so that replies to one client share a packet | 0.33 replies instead of 0.36, no less CPU time, and 1.3 ms more at the median. With one client and an even network the votes of a flush arrive together anyway |
| A gap in inverse proportion to the calls in each write | It oscillates: a long gap fills the next flush, whose short gap leaves the next one sparse. The test of full writes had 2,277 writes instead of 3,021, and post invoice at 7,000 steps a second on two threads had a median of 2.1 to 2.8 ms instead of 1.5 to 4.2 |
| Writing to two replicas at once and to the third later. Not built | It saves a third of the writes, as a gap that is half as long again does. But every commit then waits for the slower of two fixed nodes, and the third often has to ask the leader for the batch |
| Holding the answer to a check of an epoch for the same write's votes. Not built | At most 0.15 packets a commit, and a read would wait for a disk |

## What stands in the way

- **Execution** is four fifths of the process on loopback.
- **Twelve nodes for each flush.** At 10 ms that is 0.8 writes and as many replies for a commit. With `--shards-per-server 1` it would be three nodes, and four calls a write after 2.5 ms. That stays off for [its cost in a failover](scaling-out.md#options).
- **The clients' packets**, about two for a step. Twelve generators send each process a request every 10 ms, so there is nothing to coalesce without a wait of that length.
