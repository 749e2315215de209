# The serving process's CPU time per step

## Problem

A post-invoice step cost the serving process 21 to 81 us more than in release 0.1.0, and most at low rates. The suspects were the new
parts of the path: the admission scheduler, the watchdog, CPU time accounting, the schema cache and the allocations of a quorum batch.

All of those guesses were wrong. Nothing had caught the regression because each change was measured by itself, on a busy machine.

## Profile

Counts on an 8-core virtual machine, with one serving process of 5 threads, three store nodes, 5,000 young ledgers and 7,000 steps/s. One
run each. System calls are per `recvfrom`, of which a step makes a little over one, because tracing loses events.

| | 0.1.0 | Before this work |
| --- | --- | --- |
| Serving CPU per step, us | 235 | 286 |
| Context switches per step | 1.6 | 2.0 |
| `writev` | 1.07 | 1.24 |
| `futex` | 0.79 | 1.03 |
| `epoll_wait` | 0.36 | 0.39 |
| `write`, which wakes the I/O driver | 0.04 | 0.07 |

A batch now goes to three replicas, so it wakes three writer tasks and three reader tasks instead of one each. tokio wakes another worker
whenever a task wakes two others. The same binary with `--threads` 1, 2 and 3 took 130, 186 and 215 us. So more than half of the cost was
waking workers, and running on cores whose caches had gone cold.

Inclusive times on a 32-core machine, at 50,000 steps/s over three serving processes, on 50,000 ledgers aged by 8 million steps:

| Part, us per step | Before | After |
| --- | --- | --- |
| All | 208 | 177 |
| Scheduling and parking, outside any task | 21 | 10 |
| System calls, in any part | 48 | 34 |
| The transaction in SQLite, with page reads and writes | 71 | 64 |
| The rest of the session's step: admission to the shard, deltas, the commit record | 21 | 18 |
| The watchdog | 2.4 | 2.2 |
| HTTP, JSON, admission and routing, with `recv` and `writev` | 56 | 51 |
| Store client, acknowledgements and checkpoints | 27 | 22 |

Before, `advance_quorum_lane` took 2.9 us, a checkpoint's jobs 2.9, lookups in the tail 3.1 and clock reads 1.0. No function of the
admission scheduler reached 0.6 us. Allocations were not counted; the allocators' own functions were under 5 us.

## Options

The 32-core machine ran one aged cluster, and the variants were switched inside the running processes every 5 s. Cells are the CPU time of
the serving processes and of the stores in us, and then the median latency in ms. Periods in which the machine was visibly disturbed are left out.

| Variant | 20,000 steps/s | 50,000 steps/s |
| --- | --- | --- |
| Window of 2 batches, as before | 265, 125; 2.7 | 204, 76; 3.3 and 203, 73; 3.3 |
| Window of 8 | 311, 154; 1.8 | 215, 81; 3.8 and 218, 79; 3.6 |
| Window of 8, one flush per ms | 233, 125; 2.5 | 206, 72; 3.9 |
| Window of 2, spare workers suspended, checks every 1 ms | 200, 125; 3.3 | 177, 75; 4.1 and 175, 72; 3.9 |
| The same with checks every 2 ms | 185, 128; 3.4 | 172, 74; 5.1 and 164, 72; 4.7 |
| Window of 8, suspension, a flush per 0.5 ms | 200, 131; 2.3 and 192, 127; 2.3 | |
| Window of 8, suspension, a flush per ms | 182, 120; 2.6 and 179, 115; 2.7 | 191, 74; 4.5, while profiled |
| The same, suspending one worker per 20 ms instead of 5: **chosen** | 195, 122; 2.5 and 189, 114; 2.4 | |

**Suspending spare workers** gains a quarter at 20,000 steps/s and a seventh at 50,000. It costs about 0.6 ms of median latency, and the p99
at 50,000 was 14 and 19 ms against 10 and 12. That is why workers are suspended less eagerly in the chosen variant, and why
`--min-active-threads` exists. [step-roofline.md](step-roofline.md) had given up on this, because a worker that is held in tokio's park hook counts as
searching and stops all wake-ups. A worker that is held inside a task does not: to tokio it is merely busy. Its time must be
taken out of the load that the process reports.

**The window.** A window of 8 lowers latency and makes batches smaller. A window of 1 changed nothing that the noise did not (274 against 261 us on
the 8-core machine). A window bounds batches per round trip, which is the wrong unit: it sends too many on loopback and too few on a real
network. So the window is now 8, and a token bucket bounds flushes per second. A process with under about 1,000 steps/s, or with nothing in flight, is not paced.
Waiting calls use a channel that the driver does not poll, so they do not wake it. That last detail was not measured by itself.

**Transparent huge pages** (`MIMALLOC_ALLOW_THP=1`), on ledgers aged by a million steps at 50,000 steps/s: 194 to 189 us without the changes above, and 151 to 136
with them. They stay off, because they cost 17% of resident memory, which the memory target does not have.

## The allocator

The thread-local cache and the 4 KiB pool against plain mimalloc, alternating on the 8-core machine, with 2,500 ledgers aged by 500,000 steps:

| Steps/s | `quirelog::Allocator`, us | mimalloc |
| --- | --- | --- |
| 14,000 | 148, 144, 150, 148, 126, 138, 131, 135 | 158, 164, 150, 154, 156, 141, 145, 153 |
| 7,000 | 182, 181, 195 | 194, 178, 187 |

It won seven of eight pairs at the higher rate and tied one, by a median of 11 us or 7%. At the lower rate there is no difference. It stays, also
because its pool is what lets freed pages leave the process ([serving-memory.md](serving-memory.md)).

## What binds now

The goal of 150 us for all processes is missed. In the profile above the largest function is `memmove`, with 14 us, mostly for cold pages. The
next are the kernel's wake-up of the client (10) and SQLite's interpreter (7), and no other exceeds 4. The same transaction takes 20 us in a loop and 64 here.
A single saturated thread, which never wakes anything, needed 98 us on young ledgers. The stores add 60 to 75 at the highest rates.

Beyond about 13 million steps the cluster saturated near 62,000 steps/s with every variant, with one serving process behind the others. That was not traced.

## Against earlier versions

[figures-of-0.3.0.md](figures-of-0.3.0.md#post-invoice) has the three alternating runs against 0.1.0. That build also had the stores' change to write each record once.
The serving process alone, in us per step:

| Steps/s | 0.1.0 | Now |
| --- | --- | --- |
| 20,000 | 198, 198, 206 | 202, 189, 188 |
| 40,000 | 188, 187, 194 | 178, 176, 172 |
| 60,000 | 169, 165, 171 | 178, 182, 186 |

**The regression is gone below 50,000 steps/s, and remains near saturation**, where no worker is spare. Aging in a closed loop took 109, 111 and 111 s against
97, 91 and 96. So a step also does about a seventh more work than in 0.1.0, which the counts of wake-ups had hidden. No profile of 0.1.0 at saturation was taken.

At 50,000 steps/s the stages' p99 were 0.2 ms for execution, 1.5 to 1.7 for the wait for a flush, and 6.2 for the quorum's round trip, of which a store's queue took 3.9
and its fsync 2.5. In the run of ten minutes, the p99 of the wait for the session rose from 0.01 to 12.9 ms and 7% of the steps reran after a page miss. Both point at tails that no longer fit in memory.

Commit `044e039`, the first with this benchmark, runs under today's benchmark with `--binary`. On the 8-core machine, with one serving process, 2,500 ledgers aged by 500,000 steps,
and memory scaled alike, in three alternating runs:

| Version | CPU of all processes at 8,000 steps/s, us | p99, ms | CPU at 12,000 | p99 |
| --- | --- | --- | --- | --- |
| `044e039` | 602, 590, 629 | 73, 43, 62 | 434, 453, 463 | 891, 249, 1,191 |
| 0.1.0 | 396, 402, 380 | 10.1, 6.7, 10.7 | 286, 273, 278 | 13.6, 7.0, 25 |
| Now | 379, 377, 403 | 10.9, 6.6, 14.9 | 284, 294, 312 | 10.8, 12.7, 29 |

Three more single runs looked for the remaining seventh, on a later commit and another machine:

| Variant | Aging, s | Serving CPU at 20,000, 40,000, 50,000 and 60,000 steps/s, us | p99, ms |
| --- | --- | --- | --- |
| `--min-active-threads 5`, so no suspension | 111 | 239, 203, 190, 188 | 7.7, 10.7, 13.1, 33 |
| `--disk-cache 0`, so no local copy | 110 | 176, 168, 170, 178 | 6.5, 11.2, 12.8, 22 |
| `--memory-cache 96MiB --tail-memory 256MiB` instead of 192 and 384 | Not finished in 210 | | |

So neither suspension nor the local copy causes it, and suspension does not cost the p99 that the first series suggested. The host took some CPU time from the last run.
