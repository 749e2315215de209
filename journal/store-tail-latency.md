# Store tail latency

Figures are from `quirelog-bench post-invoice` ([docs/benchmarks.md](../docs/benchmarks.md)) on an idle 32-core virtual
machine: 20 cores, 3 to 4 s per rate, three runs. The baseline is commit `044e039`.

## Problem

The baseline completed nearly 100,000 steps/s, but its p99 passed 10 ms at 20,000, with a p50 of 2.5 ms. With the data
on tmpfs the p99 stays near or under 10 ms up to 60,000, so most of the tail is the disk. The suspect, not confirmed by a trace: a log
append's fdatasync needs an ext4 journal commit, which waits behind a 16 MiB flush of the applied state.

## Options

| Variant | p50 at 20,000/s, ms | p99 at 20,000/s | p99 at 40,000/s | p99 at 60,000/s |
| --- | --- | --- | --- | --- |
| Baseline | 2.2-2.7 | 11.4, 10.4, 11.3 | 14.0, 11.8, 15.0 | 47, 37, 55 |
| A: random flush thresholds (`a3655df`) | 2.6-2.7 | 8.6, 9.8, 9.3 | 9.2, 11.3, 10.0 | 49, 49, 14 |
| A and `--flush-size 2MiB` | 2.8-3.1 | 6.2, 6.0, 6.2 | 12.0, 13.9, 12.5 | 44, 33, 41 |
| A and a preallocated log | 1.9-2.1 | 7.7, 7.5, 7.5 | 9.5, 9.1, 7.1 | 39, 14, 13 |
| A and both | 2.0-2.2 | 5.6, 5.2, 4.7 | 9.8, 11.3, 9.8 | 42, 32, 37 |
| A on tmpfs (not durable; the floor) | 1.1-1.3 | 3.9, 2.7, 3.1 | 6.1, 4.9, 4.7 | 10.3, 9.6, 7.9 |

The last five rows alternated on one machine. The baseline ran on another instance and lacks other commits too, so the
gain of A alone, about 2 ms, is uncertain.

At the baseline, 3 shards with 2 Raft threads were no better than 4 shards with one (p99 11-18 ms at 20,000/s).

## Choice

- Keep the random thresholds.
- Add `--log-preallocation`: 0.7 ms off the p50 and about 1.7 ms off the p99 at 20,000/s. It costs about 20 us of store
  CPU per step there, probably because faster fsyncs make smaller batches. It is off by default: it writes that much at
  each start, and a log that has passed 1 GiB recycles its own files anyway.
- Keep the flush size at 16 MiB. 2 MiB wins at 20,000/s and loses from 40,000/s.

Still open: the stall of 50 ms or more that most runs show at 60,000/s. It never appeared on tmpfs; the first
compaction of the applied state is the next thing to check.

## A wrong comparison

The first runs gave PostgreSQL a p99 of 16-42 ms from 6,000 steps/s with 64 connections, and a highest rate of 4,000.
A new cluster zero-fills each WAL segment in the commit path. With recycled segments its highest rate is 15,000-17,000,
so the benchmark now preallocates both systems' logs. With 32 connections it saturated at 12,400-14,200; more than 64
were not tried.

# Second round: tracing the stall

Unless stated, a figure below is one run on an idle 32-core virtual machine, with 20 cores for the cluster. Equal runs
on different instances differ by up to 3 ms in p99, so only rows of one table are comparable. Variants without a commit
were one-line patches.

## The disk's floor

The device is a virtio disk with one queue and no FUA. Its ext4 has **no journal**, so the first round's suspect does not
exist here. Medians of a write and its fdatasync, on a shared machine whose load made the tails meaningless:

| 32 KiB per write | One writer, ms | Three writers, ms | CPU per write (three), us |
| --- | --- | --- | --- |
| Growing file | 0.72 | 0.96 | 315 |
| `fallocate`d file | 0.69 | 0.91 | 262 |
| `fallocate`d file, `O_DIRECT` | 0.42 | 0.55 | 167 |
| Overwrite, pages not cached | 0.48 | 0.47 | 169 |
| Overwrite, pages cached | 0.29 | 0.54 | 148 |
| Overwrite, `O_DIRECT` | 0.25 | 0.35 | 112 |
| Overwrite, `O_DIRECT` and `O_DSYNC` | 0.24 | 0.34 | 88 |

Three direct writers reach 870 MB/s. Beside 160 MB/s of background writes they completed 3,160 writes a second when those
came 16 MiB at a time, and 4,580 when they came 1 MiB at a time.

## What the traces showed

`perf record -e block:block_rq_issue,block:block_rq_complete` ran beside the benchmark, with histograms of log writes and
of commit batches. There were four causes, and none was a single slow disk request: the slowest took 6 ms.

1. Most of the slowest requests followed 7 to 24 MiB of LSM output or discards. Up to 22 log writes of a node took over
   10 ms in 24 s, and one over 50 ms.
2. A flush visited every session that had committed, on the Raft thread: 3 to 14 ms for 16 MiB, going by the figures in
   [shard-state-storage.md](shard-state-storage.md).
3. With both removed, no log write exceeded 25 ms and no commit batch 50 ms, yet steps still saw 55 to 94 ms once a run.
   That stall was in the serving process, and [step-roofline.md](step-roofline.md) removes two there.
4. The load generator was late. Its pacing thread spent its time waking 12 workers: at 90,000 steps/s, 1% of the requests
   left 3.8 ms late. With 4 workers it is 0.35 ms, and the p99 fell from 13.4 to 11.7 ms.

## Changes

The applied state moved to paced value files ([applied-store.md](applied-store.md)). A flush now only swaps one map. The
log is written with `O_DIRECT` and extends its files with 256 KiB of zeros at a time, which replaces `--log-preallocation`
and doubles the log's bytes until it recycles its files at 1 GiB. File sizes are random, so replicas do not rotate together.
These three were measured only together, in three alternating pairs of 8 s per rate whose options differed between pairs:

| Steps/s | `626cd64`, p99 in ms | `eeb2f2f`, p99 | `626cd64`, p99.9 | `eeb2f2f`, p99.9 |
| --- | --- | --- | --- | --- |
| 20,000 | 7.3, 6.0, 4.8 | 3.4, 3.7, 3.3 | 13.7, 10.4, 7.7 | 5.0, 5.7, 4.6 |
| 60,000 | 32, 12.2, 20 | 10.2, 8.3, 9.0 | 70, 16, 55 | 13.7, 11.5, 13.8 |
| 80,000 | 31, 24, 24 | 14.3, 25, 22 | 41, 31, 35 | 18.5, 53, 51 |

The second old run had no preallocation, the old default: its median at 20,000/s was 2.5 ms against 1.8. `eeb2f2f` also
has smaller pages in the serving process.

| Size of a paced write, 90,000 steps/s | Log writes over 1 ms | Over 5 ms | Step p99, ms |
| --- | --- | --- | --- |
| Whole file | 4.5% | 28 | 17.6 |
| 512 KiB | 7.3% | 3 | 17.3 |
| 512 KiB, pausing 3 times as long | 4.4% | 13 | 15.5 |
| 256 KiB, pausing twice as long | 3.6% | 12 | 13.9 |
| 128 KiB | 4.1% | 10 | 12.7 |
| 128 KiB, pausing as long | 3.7% | 7 | 16.6 |
| tmpfs | 0.1% | 5 | 23.6 |

The differences are near the noise. Pieces are now 128 KiB, and grow on a disk whose fsync would cap them below 256 MB/s.
**tmpfs is no faster, so the disk no longer sets the p99 at this rate.** Commit batches had a median under 2.5 ms and steps
one of 5 ms: the rest is spent in serving processes that are about 75% busy, and then in the late generator.

Deleting compacted files stalled the device too. Truncating them 512 KiB at a time cut the p99 of a discard from 3.7 to
0.85 ms, and log writes over 10 ms from 112 to 3 in a minute at 70,000 steps/s. The host was contended in both runs, and more
in the first, so the second figure overstates the gain. The patch that was measured truncated on the reading thread; the
final code does it before the next write, and was not timed.

## Threads, messages and layout

| Change | Effect by itself | Kept |
| --- | --- | --- |
| One tokio worker per store node instead of two | Store CPU 196 to 148 us at 20,000/s, 43 to 37 at 80,000/s | In the benchmark's layout. The default stays one per core, since 60 clients with TLS were not measured |
| Own cores for each serving process | 90,000/s: p99 15.6 to 12.7 ms, CPU 159 to 144 us. Stores alone on their cores 13.1 ms; stores at nice -15, 14.1 | In the layout |
| 1, 3 or 16 shards | 60,000/s: 186, 210 and 221 us, and p99 11.2, 12.6 and 12.4 ms | 3, one leader per node |
| Appends wait for the running log write and share its frame (`e380dcd`) | Store CPU 147 to 125 us at 20,000/s and 32 to 30 at 90,000/s, but p50 1.70 to 1.94 and 4.0 to 4.9 ms | No: latency binds, not CPU |
| Client window 1 instead of 2 | 20,000/s: CPU 319 to 296 us, p50 1.94 to 2.33 ms. No change in p99 at 90,000/s, nor with 4 | No |
| The store client on its own thread | 90,000/s: p99 13.1 to 16.1 ms | No |
| Polling the network every 4 tasks instead of 61 | p99 13.1 and 13.2 ms | No |
| `--flush-size 4MiB` | p99 13.9 to 15.4 ms | No |
| 1 x 16, 2 x 8, 4 x 4 or 8 x 2 serving threads | The first saturates below 90,000/s; the others are no better than 3 x 5 | No |

The leader already sent appends in parallel with its fsync, and no message carries only a commit index. The witness is one
unsynced `pwrite`. Tails are still written twice, since tmpfs shows that writing less would not lower the p99 yet.

**The hop through the leader does not bound latency.** One step alone takes 1.3 ms, fsync included, and the hop is one of
its two round trips inside the cluster. Removing it would gain a fraction of a millisecond of a p99 of 12, so owners that
write to a quorum were not built.

## Long runs

Both ran on `48c7450`, before the gradual deletion and the generator's fix, and every ledger matched.

- 20,000 steps/s for 150 s: p50 1.8, p99 6.6 and p99.9 25 ms, which misses the target of 5 and 20 ms. The worst p99 of any second was 9 ms for
  the first 84 s and up to 39 ms afterwards; 25 of a node's 439,000 log writes took over 10 ms. That is soon after the log
  begins to recycle files, but a minute at 70,000/s had only 3 such writes, so **the cause is not established**.
- 19 s each at 40,000, 60,000, 70,000 and 80,000: p99 7.9, 12.9, 41 and 30 ms.
- A node with 2.1 GB of hot bytes used 3.9 GiB for applied state, 1.05 GiB for the log and 723 MiB of memory. Killed at
  90,000 steps/s, it cost no error or retry, but the p99 reached 1.4 s, and it was not ready 14 s after its restart.
  A start reads every tail on one
  thread, and the log retention covers only 7 s at that rate.

A repeat on `9d31c49` met a contended host: its virtual CPUs waited 393 s in 140 s, against under 1 s above. 20,000 steps/s
for 125 s gave a p99 of 24 ms and a p99.9 of 64 ms, and 60,000 a p99 of 25 ms. No device request took over 8 ms in the traced
30 s. Those runs show only that the answers stay right, so the final code has no valid latency figure in this entry.

## PostgreSQL's settings

| Setting | p99 at 14,000/s, ms | At 17,000/s | Median at 20,000/s |
| --- | --- | --- | --- |
| 64 connections (kept) | 4.8 | 7.5 | 158 |
| 128 connections | 5.3 | 7.7 | 134 |
| 256 connections | 6.7 | 118 | 410 |
| 96 connections, `commit_delay = 200` | 6.6 | 448 | |
| 64 connections, two calls in flight on each | 6.5 | 7.9 | 516 |

# Third round: timing each stage of a step

Figures are from a 32-core virtual machine with 20 cores for the cluster, built without LTO. Its host had other tenants,
and their load moved the p99 more than most changes did: equal runs ranged from 9 to 19 ms as steal time ranged from 0.05 to
0.7 cores. Six runs on a second machine saw 1 to 5 cores of waiting, saturated at 66,000 to 94,000 steps/s with either
build, and were discarded. The benchmark now prints steal time.

## Method

A temporary patch wrote timestamps to a buffer in every process: the intended send, the send, the handler's start, the
commit's submission, the gate's opening, the reply, and each batch, log write, Raft turn and background piece. They were
joined by idempotency key. Variants that can change at run time were drawn at random for every 250 ms of one run, by
the same hash in all processes, so they saw the same host.

| Stage at 80,000 steps/s, with a profiler running | p50, ms | p99 | Mean in the slowest 1% |
| --- | --- | --- | --- |
| Generator, including the wait for a connection | 0.12 | 1.6 | 4.8 |
| Socket and run queue of the serving process | 0.17 | 1.9 | 0.8 |
| Parsing, SQL and the commit record | 0.07 | 0.19 | 0.08 |
| **Waiting for durability** | 4.8 | 17.7 | 20.0 |
| Reply | 0.22 | 1.2 | 0.7 |

So the second round's conclusion, that the rest of the tail was in busy serving processes, was wrong. A batch's round trip
was only 2.7 ms of the 4.8: the remainder was the wait for the client's window. And single turns of a Raft thread took
10 to 20 ms, every few seconds.

## The allocator

92% of the profile's samples inside turns of more than 4 ms were in mimalloc's periodic collection, which runs inside
every 10,000th slow allocation. 53% walked the lists of blocks that a flush had freed on another thread, and 39% were
`madvise` calls that purged free ranges. Both grow with the heap, which is probably why long runs worsened.

| Variant | Longest turns, and their sum above 2 ms | Step p99, ms |
| --- | --- | --- |
| Defaults, 90,000/s for 12 s | 12 ms, 182 ms | 11.3 |
| No purging and a collection every million (an upper bound: memory is never returned) | 3.4 ms, 8 ms | 8.5 |

Purging then moved to a thread of its own, and a store node collects every million allocations. A wrong guess was that
this would be free. In alternating runs at 85,000/s for 10 s:

| Pair | p99 of each run, ms | Against |
| --- | --- | --- |
| Every 2 s, against never | 19.1, 12.4, 11.1 | 13.4, 10.4, 9.2 |
| Every 2 s, against once a minute in store nodes (kept) | 13.2, 11.0, 13.5 | 11.3, 8.9, 9.0 |

Each flush frees what the next one needs, so frequent purging presumably turns into page faults on the Raft thread.
Serving processes keep the 2 s, which their memory target needs.

## Other attempts

| Change | Effect by itself | Kept |
| --- | --- | --- |
| Up to six more batches in flight, each needing six more queued commits | Drawn at random, 85,000/s: p50 4.61 to 4.15 ms, p99 16.4 to 14.7. In separate runs, steps of 2 and 4 commits had shown no gain | Yes |
| Waiting 150 us before a log write, for larger groups | Drawn at random: p50 2.98 to 3.42 ms, p99 14.1 to 15.7 | No |
| `sync_file_range` instead of `fdatasync` for a background piece | Drawn at random: p50 3.21 to 3.06, p99 13.8 to 15.4 | No |
| Pieces fixed at 128 KiB | Drawn at random, twice: p99 15.2 to 11.5 and 15.9 to 13.8, but no gain in the median p99 of a period | No: it would cap a disk with a 2 ms fsync at 64 MB/s |
| Pieces that grow by at most an eighth at a time | Drawn at random: p99 15.9 to 16.7 | No |
| Dropping written pieces from the page cache | 65 s each: p99 12.7 to 10.6 ms. Drawn at random: 15.7 to 15.3 | No: every open would read its tail from disk |
| Flush threads at idle priority, or at nice 10 | 15.1, 9.7 and 10.4 ms against 8.5, with more steal time. Long turns became more frequent | No |
| `--flush-size 64MiB` | Store CPU about 42 to 37 us and 8% fewer disk bytes; no clear change in p99 | No: four times the memory |
| Profile-guided optimization of the Rust code and SQLite, with clang | Serving CPU 102 and 102 to 94 and 88 us; p99 8.6 and 11.8 against 14.3 and 9.0, following steal time | No: a second compiler and a training run for no gain in latency |
| Data on tmpfs (not durable; the floor) | 80,000/s: p50 2.9 to 1.3 ms, p99 9.1 to 6.0 | |

## What binds now

Each of the three log threads is inside a write 80% of the time, on one device that serves one request at a time. A log
write takes 0.3 ms at the median and 1.4 at p99, and a commit waits for the running write and then its own, on the leader
and a follower. The device also takes 150 to 270 MB/s of flushes and compaction. Separate disks would remove that
sharing, and the comparison with PostgreSQL too.

The p99 rises as the ledgers fill: in the best variant's run at 85,000/s it was 6 to 7 ms for the first 3 million steps and
13 to 14 ms after 4.5 million. Checkpoints raise the log from 580 to 880 bytes a step, compaction starts, and flush threads reach
45% of the store's CPU. A quarter of that copies nodes of the persistent index, since a flush inserts one key into nearly every leaf. That is the next thing to change.

At 20,000/s, the variant without purging had a p99 of 3.7 ms over 150 s, with 0.07 cores of steal time, against the second
round's 6.6. Two ten-minute runs of the final code were abandoned when steal time reached several cores and about one: one after 15 s at a
p99 of 12 to 18 ms, the other after 7 minutes, of which the first five had a p99 of 2.4 to 5.8 ms in the sampled seconds.

The benchmark used to run all rates on one cluster. Its result then depended on the rates before, and Quirelog reached its
limit with three times PostgreSQL's rows. Each rate now starts on empty ledgers, for both systems, and
[figures-of-0.1.0.md](figures-of-0.1.0.md#other-runs) reports a long run beside them. That change is not a gain of the engine: by the
old method, the earlier build had a p99 of 8.7 ms at 60,000/s and 13.3 at 80,000.

## The ratio on two machines

The figures of that round came from a machine whose host other tenants loaded, at `d2e088b` (run 1) to `d173246` (runs 3 and 4).
Steal time, in cores, is in parentheses.

| System | Steps/s | p50, ms | p99 in ms: run 1 | Run 2 | Run 3 | Run 4 | CPU per step, us |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Quirelog | 20,000 | 1.5 | 3.9 | | | | 328 |
| | 40,000 | 1.8 | 4.9 | | | | 216 |
| | 60,000 | 2.0-2.4 | 6.1 | | 5.9 (0.07) | 7.9 (0.28) | 173-176 |
| | 70,000 | 2.2-3.7 | 6.9 | 11.1 (0.36) | 7.0 (0.12) | 12.5 (0.88) | 162-173 |
| | 80,000 | 2.6-4.1 | 9.9 | 12.6 (0.25) | 8.5 (0.11) | 13.1 (0.91) | 152-158 |
| | 90,000 | 2.9-8.0 | 13.1 | 18.5 (0.28) | 9.9 (0.11) | 121 (1.75) | 141-154 |
| | 100,000 | 4.6 | 16.0 | | | | 139 |
| | 110,000 | 5.5 | 33.9 | | | | 134 |
| PostgreSQL | 12,000 | 1.8 | 3.6 | | | | 610 |
| | 14,000 | 1.8 | 3.5 | | | | 541 |
| | 15,000 | 2.0-2.1 | | | 59 (0.38) | 6.8 (0.45) | 589-606 |
| | 16,000 | 1.8-325 | 4.3 | | 7.0 (0.22) | 1,235 (0.88) | 550-639 |
| | 17,000 | 2.2-2,045 | Saturated | 20.4 (0.19) | 514 (0.50) | | 614-763 |
| | 18,000 | 42 | | 917 (0.17) | | | |
| Ratio of the highest rates with p99 <= 10 ms | | | 5.0 | Neither passed | 5.6 | 4.0 | |

The two systems run minutes apart, and in run 3, and probably run 1, the host was busier during PostgreSQL's highest rate.
PostgreSQL has passed at 17,000 steps/s on a quiet host, and against that those ratios are 4.7 and 5.3. So the ratio is **4 to 5.3**.
| Run | Steps/s | p50, ms | p99, ms | p99.9, ms | CPU per step, us | Steal, cores |
| --- | --- | --- | --- | --- | --- | --- |
| Defaults | 60,000 | 2.0-2.2 | 6.3, 6.4, 5.3 | 8-15 | 172, 164, 173 | 0.04-0.06 |
| `--tls` | 60,000 | 2.3-2.4 | 6.3, 10.7, 6.4 | 10-52 | 180, 177, 179 | 0.07-0.17 |
| `--binary` of the baseline, `044e039`, with `--server-arg=--tail-memory=3GiB` | 60,000 | 2.7-3.0 | 35, 39, 26 | 40-56 | 185, 182, 175 | 0.04-0.12 |
| `--ledgers 1` | 10,000 | 1.3-1.4 | 5.7, 6.1, 5.3 | 9-12 | 336-351 | 0.02-0.04 |
| `--duration 10m` | 20,000 | 1.7, 1.9 | 6.8, 7.6 | 11.6, 17.3 | 354, 360 | 0.43, 0.69 |
| `--duration 2m` | 60,000 | 3.3 | 12.8 | 19.3 | 188 | 0.55 |

Six later runs on quiet machines, now in [figures-of-0.1.0.md](figures-of-0.1.0.md#results), had a median of 4.4, and one reached 5.
PostgreSQL passed at 18,000 steps/s in four of them, so **the ratios above owe something to the load during its runs**. A step also took about a fifth more
CPU time on the quiet machines, with the baseline too. The commits in between added sector checksums and the admission queue. Alternating
twice on the loaded machine at 80,000/s, they cost nothing visible: 166 and 164 us against 169 and 171 before. A last run
there, of `a7b52c9`, met 5 to 7 cores of steal time: Quirelog had a p99 of 37 ms at 20,000/s and saturated at 53,000, and PostgreSQL at 4,800.
