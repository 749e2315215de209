# The figures of release 0.1.0

These runs were the manual's figures for release 0.1.0, and are kept as they were reported. They no longer describe the product: the
commit path, admission, the disk cache and maintenance have changed since. The workloads were also simpler than today's, with empty or
identical ledgers, sequential keys and a client with short timeouts; [realistic-benchmark.md](realistic-benchmark.md) shows what that hid.
The commands are those of that release. [docs/benchmarks.md](../docs/benchmarks.md) has the current figures.

## Targets

A miss is in bold. Each link leads to the figures, the command and what was scaled down.

| | Target | Status |
| --- | --- | --- |
| T1 | 5 times replicated PostgreSQL's rate at p99 <= 10 ms | [**Missed**](#results) |
| T2 | At most 200 us of CPU per step at that rate | [Met, with no margin](#results) |
| T3 | 20,000 steps/s for ten minutes, with p99 <= 5 ms and p99.9 <= 20 ms | [**p99 missed**](#other-runs) |
| T4 | 10,000 steps/s on one ledger | [Met](#other-runs) |
| T5 | The fleet on 60 machines, near the latency floor | [**Small ledgers' p50 and p99 missed**](#20000-steps-a-second) |
| T6 | Three times that rate, and 50,000 timers in one second | [Met](#month-end) |
| T7 | 3.5 times the throughput on 4 times the machines | [**Missed**](#15-against-60-machines) |
| T8 | A commit within 1 s of a serving process's death | [Met](#a-serving-process-fails-f2) |
| T9 | Little effect on other ledgers meanwhile, and no whole fetch | [**Other ledgers' p99 missed**](#a-serving-process-fails-f2) |
| T10 | No error, and a stall under 1 s, when a store node dies | [Met](#failures-at-20000-steps-a-second) |
| T11 | The hot budget holds, and small ledgers continue, while bulk storage is slow | [The budget holds; **p99 has no margin**](#bulk-storage-slows-down-and-stops-f3). [Met on 60 machines, but **lowering the budget overloaded them**](#slow-bulk-storage-on-sixty-machines-f3) |
| T12 | Storage cost | [Met](#storage-cost) |
| T13 | Scan, export and import of 6 GiB at 70% of the link | [Met](#one-6-gib-ledger) |
| T14 | A serving process within 1 GiB | [Met](#memory) |
| T15 | 1,000 takeovers from a paused owner break no promise | [Met](../docs/testing.md#the-fault-harness) |
| T16 | A store node's rebuild is independent of bulk bytes | [Met](#rebuilding-a-store-node) |

## Post invoice

### Results

Six runs on quiet virtual machines with 32 AMD EPYC cores and one disk: 1 to 3 at `718628b`, and 4 to 6 on another machine at
`a7b52c9`, which has the same step path. The host stole at most 0.14 cores. Every ledger matched, and no request failed or was retried.

| System | Steps/s | p50, ms | p99 in ms: run 1 | 2 | 3 | 4 | 5 | 6 | CPU per step, us |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Quirelog | 70,000 | 2.5-3.1 | 8.6 | 8.7 | 8.0 | 16.0 | 801 | 7.7 | 183-200 |
| | 80,000 | 2.6-3.1 | 12.2 | 9.0 | 8.4 | 13.3 | 9.6 | 8.5 | 183-190 |
| | 90,000 | 3.0-3.9 | 14.3 | 13.3 | 14.4 | 12.8 | 156 | 9.8 | 175-181 |
| | 100,000 | 3.5-4.0 | 22.8 | 68.3 | 12.6 | | | | 162-170 |
| PostgreSQL | 14,000 | 2.0-2.3 | 4.1 | 5.0 | 4.1 | | | | 467-544 |
| | 16,000 | 2.0-2.4 | 4.9 | 119 | 4.8 | 5.2 | 5.4 | 4.6 | 471-586 |
| | 17,000 | 2.1-2.6 | 5.7 | 404 | 6.8 | | | | 499-573 |
| | 18,000 | 2.1-2.3 | 6.2 | 7.5 | 15.4 | 6.7 | 6.3 | 10.9 | 469-536 |
| | 19,000 | 2.2-207 | | | | 27 | 251 | 402 | 472-542 |
| Ratio of the highest rates with p99 <= 10 ms | | | 3.9 | 4.4 | 4.7 | Below 3.9 | 4.4 | 5.6 | |

The median ratio is **4.4**. The stalls of 100 ms and more, in both systems, were not traced. Quirelog's p99 is otherwise bound by log
writes on the shared disk. It also depends on the host: on a machine with 5 to 7 cores stolen, neither system met the limit at any rate.
[store-tail-latency.md](store-tail-latency.md) has the profile, and the runs on that machine, of which the plot shows one.

![Latency against throughput at d2e088b](plots/latency.svg)

### Other runs

Three runs each, at `718628b` on such a machine. Those of the first three rows alternated, with `--duration 15s`, or 8 s for one ledger.

| Run | Steps/s | p50, ms | p99, ms | p99.9, ms | CPU per step, us |
| --- | --- | --- | --- | --- | --- |
| Defaults | 60,000 | 2.5 | 7.3, 7.1, 7.0 | 10-12 | 208, 212, 207 |
| `--binary` of the baseline, `044e039`, with `--server-arg=--tail-memory=3GiB` | 60,000 | 3.0-5.1 | 111, 24, 34 | 45-130 | 219, 212, 213 |
| `--ledgers 1` | 10,000 | 1.7 | 6.8, 9.2, 6.5 | 9-13 | 351-356 |
| `--duration 10m` | 20,000 | 1.8-2.1 | 7.3, 6.0, 5.4 | 19.4, 9.8, 9.0 | 340-358 |

In ten minutes, 315 to 487 of 12 million requests were retried, probably on connections that the server had closed after two idle
minutes. At `d173246`, on another machine, `--tls` cost 6 to 13 us of CPU per step, and up to 0.4 ms at the median.

### What was scaled down

- A rate runs for 30 s on empty ledgers, so they stay small. Checkpoints and compaction are under-represented, for both
  systems. Quirelog's p99 rises as the ledgers fill: at 85,000 steps/s it doubles within a minute.
- All replicas share one machine and one disk, and the network is loopback.

## Overload

The cluster ran on 3 cores of 8-core machines. [overload.md](overload.md) has the method.
With the disk capped at 15 MiB/s, the store is the limit, at 3,170-3,230 steps/s (`--duration 15s --abuses steps`). Every error
was `overloaded`.

| Load | Goodput | p50 | p99 |
| --- | --- | --- | --- |
| Twice the capacity | 95, 88, 96% of the capacity | 182-191 ms | 0.6 s |
| Half the capacity, after a backlog that drained in 134-315 ms | 98-100% of those offered | 33-39 ms | 176-236 ms |
| A quarter, while one more ledger gets steps at twice the capacity | 96-98% | 83-87 ms | 351-395 ms |

A stall can get steps refused below the capacity. With the serving process stopped by a signal for 100 ms, and later for 50 ms, in
a phase of 5 s, `--loads 0.7` had 0.6, 0 and 0.4% of its steps refused, and `--loads 0.9` had 26, 1 and 9%.

## Other operations

```sh
target/release/quirelog-bench operations --server-threads 3 --history 100000
```

One run on a virtual machine with 8 AMD EPYC cores and one disk, which held 3 serving processes, 3 store nodes, the
bulk storage stand-in (30 ms at the median, 200 ms at p99) and the client. The small ledger has 0.6 MiB and 200 finished
workflows. The large one has 412 MiB and 100,000, and is mostly in bulk storage.

Requests are sent one at a time, not open loop: up to 200 for each cell, for at most 2 s. The serving processes restart
with empty caches before each row, so the first request opens the session, and the large ledger's medians are of a
cache that is still cold: about 30 ms for each consecutive read from bulk storage. The command also prints each maximum.

| HTTP, ms | Small: first | Small: p50 | Large: first | Large: p50 |
| --- | --- | --- | --- | --- |
| Query of one random old row | 16.8 | 1.2 | 104 | 33 |
| Query of 400 consecutive rows | 11.8 | 1.5 | 250 | 115 |
| Create a snapshot | 11.8 | 9.2 | 40 | 23 |
| Query a snapshot | 12.0 | 7.1 | 303 | 69 |
| Session status | 3.3 | 1.5 | 0.8 | 1.1 |
| List sessions | 3.9 | 1.6 | 2.2 | 1.8 |
| List 100 steps, from a random position | 14.0 | 1.7 | 203 | 38 |
| Status of a random workflow | 10.2 | 1.4 | 187 | 41 |
| Journal of a random workflow | 13.0 | 2.2 | 188 | 109 |
| List 100 workflows, from a random position | 13.4 | 2.8 | 411 | 100 |
| List the 200 waiting workflows | 16.5 | 3.0 | 134 | 3.4 |
| Signal an old workflow | 17.2 | 4.1 | 209 | 29 |
| Start a workflow | 13.5 | 3.8 | 72 | 3.9 |
| Workflow of ten transactions, to its result | 15.0 | 4.2 | 150 | 4.6 |
| Workflow that calls another session, to its result | 36 | 11.3 | 109 | 13.6 |
| Create a session | 7.3 | 6.0 | 6.2 | 5.4 |
| Clone a session | 53 | 36 | 3,366 | 3,631 |
| Delete a session | 6.9 | 7.0 | 11.2 | 10.5 |

Library operations are timed inside a workflow, until its function continues. Only `run` and `call` wait for durability
there. Snapshots, status, listings and whole sessions have only the HTTP interface, which the clients use.

| Library, ms | Small: first | Small: p50 | Large: first | Large: p50 |
| --- | --- | --- | --- | --- |
| `transact` that reads a random old row | 0.15 | 0.014 | 23 | 34 |
| `transact` that updates a row | 0.49 | 0.026 | 0.60 | 0.023 |
| Ten of those | 0.83 | 0.24 | 0.80 | 0.23 |
| `run` of an empty closure | 2.6 | 2.4 | 2.6 | 2.0 |
| `wait_for_signal`, already buffered | 0.07 | 0.016 | 0.06 | 0.013 |
| `send` | 0.03 | 0.003 | 0.02 | 0.003 |
| `call` | 21 | 10.1 | 13.5 | 9.5 |
| `join_all` of 100 calls | 45 | 34 | 49 | 29 |

A clone takes time in proportion to the source's history, which it must read in order to erase it.

## Workflows

On the same 8-core machine, with `--server-threads 3`. Every check passed.

**Timers** (`timers --large-sizes 300MiB --rate 3000`). 50,000 timers are due in one second, and each posts an invoice,
beside 3,000 ordinary steps/s. That is 20 times the full fleet's timers for each serving process. Each fired once, none
early, and no request failed. Lateness was 5.9, 6.1 and 5.6 s at p99 in three runs, because the
eight cores are saturated until the last timer has run. The target of 5 s is [met on the full fleet](#month-end).
The small ledgers' p99 rose from 18-26 ms to 123-199 ms.
Beside 1,000 steps/s (`--rate 1000 --after 12s`), the fleet's normal peak for three processes, it was 4.2 and 3.7 s.

**A million sleeping workflows** (`sleepers`), in 1,000 sessions, against a million that completed and against none.
Resident memory of each serving process, in one run on the 32-core machine with its data on tmpfs:

| MiB | None | Completed | Sleeping |
| --- | --- | --- | --- |
| Right after they were started | 37-41 | 339-409 | 400-428 |
| After 70 s without requests, when the sessions have closed | 37-41 | 64-72 | 63-67 |
| After ten more steps in every session | 38-39 | 184-205 | 202-226 |
| 10 s after a restart | 23-24 | 22-23 | 23 |

A sleeping workflow has no task or object in a serving process, and costs nothing while its session is closed: what stays
after 70 s is the same for completed workflows, and is absent after a restart. Its rows are database pages, which an open
session caches like any others, within the limits on page memory.

**Cost of a step** (`long-workflow`). CPU time of all processes, for each 10,000 steps of a 100,000-step workflow:

| Workflow | us per step |
| --- | --- |
| Consecutive steps | 63, 63, 71, 58, 52, 46, 46, 52, 57, 54 |
| A signal over HTTP before each step, version 7 UUIDs as keys | 635, 784, 717, 726, 711, 702, 674, 666, 741, 648 |
| The same with random keys | 622, 670, 772, 805, 647, 755, 746, 823, 867, 751 |

## SQLite by itself

`cargo bench -p quirelog-sqlite` on an 8-vCPU AMD EPYC VM took 20 us for an invoice posting, rotating over 50,000 databases on one thread.
Bare SQLite took 13 us on one database, and 39 us with a connection for each of the 50,000.

## Sizing

In the fleet, a store node that led 1,700 steps/s used 0.9 cores, and 1.1 at 5,000. At a few hundred steps/s each, a serving process used
about 1.2 ms of CPU per commit. A store node read 1.2 GB of log in about 2 s when it started. An imported 6 GiB ledger took 1.9 MiB of
the hot tier and 1,887 MiB of bulk storage.

## Large ledgers

**The results below were scaled down** to three serving processes, with the full fleet's load on each: 2,350 small and 150 large ledgers (382 GiB)
at 1,000 steps/s. So two survivors share a dead process's ledgers, instead of 59. Ledgers are clones of five small files
and of large ones of 297, 1,341 and 6,154 MiB. The files' indexes were built in one pass, so their pages are in order.
Caches have their defaults (192 MiB of pages, 384 MiB of tails, 4 GiB of disk), and clones share no cache entries.

Unless a section says otherwise, each run had one virtual machine with 8 AMD EPYC cores, 32 GiB and a disk, for the whole
cluster, the stand-in and the load generator, and no request failed. The machines' speed varies, so a cell lists three
runs. All answers and audits were correct. Labels such as T13 name the [targets](#targets), and F2 and F3 the
benchmark's `f2` and `f3` scenarios.

### One 6 GiB ledger

Target (T13): 140 MiB/s of a 200 MiB/s link, in 512 MiB of extra memory. The ledger compresses 3.3 to 1. Each operation starts
with empty caches.

| Operation | Seconds | Link MiB/s | Most extra memory | Target |
| --- | --- | --- | --- | --- |
| Import | 11.4, 10.5, 10.3 | 165, 180, 184 | 164 MiB | Met |
| Export | 9.7, 9.7, 10.1 | 193, 195, 187 | 225 MiB | Met |
| Scan of all tables and both large indexes | 11.9, 12.2, 12.1 | 158, 154, 155 | 226 MiB | Met |
| `CREATE INDEX` on 36 million rows, with no failover | 23.7, 28.7, 26.7 | 45, 37, 40 | 186 MiB | None |

An import needs about five free cores for this, and a scan one fast core. [large-transfers.md](large-transfers.md)
has slower runs too.

### A serving process fails (F2)

Commit `718628b` on separate virtual machines, with TLS: 8 serving processes with 4 cores each, 6 store nodes with 3 cores
and one shard each, and one machine with 8 for the stand-in and the load generator. The command is `f2 --before 60s --after 20s`,
with the cluster options of [the sixty machines](#commands). The fleet is 6,264 small and 400 large ledgers (1,016 GiB),
[aged](#results-for-the-hot-tier), at 2,666 steps/s. Every serving process starts each run with empty caches. The victim owns
837 to 858 ledgers, 45 to 53 of them large. Each is sent a step, through a survivor, 50 ms after the signal.

| | Target (T8, T9) | SIGKILL, three runs | SIGSTOP, one run |
| --- | --- | --- | --- |
| Signal to next commit, median, s | | 0.50, 0.51, 0.50 | 1.14 |
| The same, p99 | 1; 2 if silent | 0.84, 0.78, 0.89 | 1.44 |
| The same, maximum | 2; 3 if silent | 0.89, 0.84, 1.15 | 1.49 |
| Largest share of a large ledger fetched until its commit, % | 1 | 0.06, 0.07, 0.11 | 0.04 |
| Small ledgers' p99 before, ms | | 32, 33, 28 | 32 |
| Those that did not move, in the next 10 s | 2x before | **100, 95, 108** | **67** |
| Those that moved, after 10 s | As before | 37, 40, **43** | 30 |
| Moved large ledgers' p99 after 10 s, ms | 500 | 184, 171, 168 | 175 |
| Failed requests, of about 224,000 a run | | 0 | 0 |

**The ledgers that did not move miss their target**, at 2.1 to 3.9 times their normal p99. Reopening costs each survivor about
one core-second within half a second. The loaded tails then put it over `--tail-memory`, and the delay continues during the
checkpoints that follow. After 10 s the moved small ledgers are at 0.9 to 1.5 times the normal p99.
[Sixty serving processes](#failures-at-20000-steps-a-second) stay within 2x over those 10 s, from a higher baseline.
[cold-open.md](cold-open.md) has smaller clusters and the attempts.

![Timeline of the first SIGKILL](plots/f2.svg)

There is also a [timeline of the SIGSTOP](plots/f2-silent.svg).

### Memory

```sh
target/release/quirelog-bench steady --servers 1 --small-ledgers 783 --large-ledgers 50 --rate 333 --duration 34m
```

Target (T14): a process with 833 ledgers stays flat within 1 GiB. One run, with default options:

| Minutes | 1-5 | 6-10 | 11-15 | 16-20 | 21-25 | 26-30 | 31-35 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Peak resident MiB | 750 | 783 | 781 | 814 | 798 | 821 | 815 |

Tails and cache reach their 576 MiB after about four minutes. The size then gains 1 to 2 MiB a minute and levels off:
at six times the rate it stayed near 840 MiB from the seventh minute to the last, the 17th. In the F3 runs below, the largest
process peaked at 910 to 934 MiB, and in the F2 runs above at 842 to 954 MiB. Each open HTTP connection takes about 40 KiB.
[serving-memory.md](serving-memory.md) has the breakdown.

### A store node fails

In one run, after a SIGKILL of the node that led three of the five Raft groups, the slowest step on a small ledger took
58 ms, against a target of 1 s (T10; [timeline](plots/store-kill.svg)).

## Results for the hot tier

```sh
target/release/quirelog-bench f3 --budget-factor 1.1 --server-arg=--disk-cache=1GiB     # 25 minutes
target/release/quirelog-bench store-rebuild --large-sizes 600MiB --server-arg=--disk-cache=1GiB     # and 6000MiB
target/release/quirelog-bench storage-cost --server-arg=--disk-cache=1GiB
```

Each run has the whole cluster, with 4 shards, and its load generator on one virtual machine: 8 AMD EPYC cores, 32 GiB
and a virtual disk with real fsync. The fleet is 2,350 small and 150 large ledgers (382 GiB, clones of three files of up
to 6 GiB) at 1,000 steps/s, which is the full fleet's rate per ledger. Disk caches are 1 GiB instead of 4, to fit the disk.
Each ledger is first aged by a random number of requests, so that tails and garbage are near their steady state. All
answers and audits were correct.

### Bulk storage slows down and stops (F3)

The steady state is 1,738 to 1,774 MiB of hot bytes, still growing by 2% a minute, and needs 2.1 to 2.7 MiB/s of bulk
traffic without prefetch. The budget is then set in one step. A minute later bulk storage gets 2 s of latency and a tenth
of that bandwidth for ten minutes, is down for one, and is healthy for five. The last column sets the budget as the fault
begins (`--settle 0s`), so that the shards must drain without bulk storage. Each column is one run.

| | Target (T11) | 1.5x | 1.1x | 1.1x, set with the fault |
| --- | --- | --- | --- | --- |
| Peak use of the budget; of a shard's share | 100% | 67%; 69% | 91%; 92% | 91%; 90% |
| Steps throttled during the fault | Some at 1.1x | 607 | 401 | 276,763 |
| Lowest use at which a shard refused a step | 75% | No refusal | 79%, before the fault | Not recorded |
| Small ledgers' steps that succeeded in the fault | 99.9% | 100% | 100% | 100% |
| Their p99, before and during | 2x | 4.8, 9.1 ms | **5.3, 19.4 ms, missed** | 3.8, 7.6 ms |
| Most cores that the hypervisor stole in a minute of the fault | | 0.15 | 1.76 | 0.17 |
| Large ledgers' steps that succeeded in the fault | | 46% | 42% | Not recorded |
| Backlog empty after the outage | 5 min | 3 s | 2 s | 8 s |

Shards are sampled once a second, and throttling counts retries too. Large ledgers fail mostly on cold pages. Five small
ledgers outgrew the promotion threshold, and are reported apart from then on: 98 to 99% of their steps succeeded.

**The p99 meets its target with no margin on a quiet machine, and missed it on a noisy one.** It is normal for the first
nine minutes, unless CPU time is stolen. It then reaches 10 to 50 ms for two minutes: the shared disk stalls once, and
during the outage the retries of failed reads nearly double the serving processes' CPU time.

Two costs lie outside the fault. The p99 of small ledgers is 4.5 to 9 times normal over the 150 s after the outage,
when waiting steps and promotions resume together, and 6 to 9 times over the minute after the budget is lowered.

![Timeline with a budget of 1.1x](plots/f3-1.1.svg)

There is also a [timeline with 1.5x](plots/f3-1.5.svg). [hot-tier-pressure.md](hot-tier-pressure.md) has
the other runs, the attempts, and a fleet without aging.

### Rebuilding a store node

Under load, each of the three store nodes in turn is killed, wiped and timed from its start until it is ready. Bulk bytes
grow tenfold because the same 150 ledgers are ten times larger. Each size ran four times, in alternating order on three
machines, and no request failed.

| Large ledgers | Bulk storage | Hot tier | Median of 12 rebuilds | Range |
| --- | --- | --- | --- | --- |
| 600 MiB | 28 GiB | 1,663 to 1,745 MiB | 4.7 s | 3.0 to 6.4 s |
| 6,000 MiB | 273 GiB | 1,591 to 1,717 MiB | 5.0 s | 3.5 to 13.2 s |

The ratio of the medians is 1.06, against a target of 1.2 (T16). Single pairs of runs gave 0.90, 1.16, 1.26 and 1.98, the last
two on the same machine. A rebuild copies only the hot tier.

### Storage cost

Ten minutes with an unlimited budget:

| | Target (T12) | Measured |
| --- | --- | --- |
| Mean commit record | 1.5 KiB | 914 bytes, and 1.15 records a step |
| One replica of the hot tier | 1% of the databases | 1,877 MiB, 0.48%; 800 MiB right after the import |
| Bulk bytes | 2x the live bytes | 0.32x of the databases; 1.01x of their compressed size at the import |
| Store disk writes per million steps, three replicas | | 22.7 GiB |
| PUTs per million steps | | 148, of 519 MiB |
| GETs per million steps | | Depend on the disk cache |
| Disk space of a store node | | 4,622 to 4,672 MiB: twice the hot bytes, plus 0.9 GiB |

These large ledgers average 2.5 GiB; at the full fleet's 1.9 GiB the hot tier would be about 0.65%. The run rewrote too
little of them to test the bound on bulk garbage, which [compaction-policy.md](compaction-policy.md)
measures at up to 1.64x on smaller ledgers.

## Sixty machines

The fleet workload at its full size. [sixty-machines.md](sixty-machines.md) has the earlier runs and the profiles.

### Setup

| Part | Virtual machines (AMD EPYC, 4 GiB a core) |
| --- | --- |
| Serving processes | 60 with 2 cores |
| Store nodes | 12 with 4 cores; `--shard-count 12` |
| Bulk storage stand-in | 1 with 8 cores; 30 ms at the median and 200 ms at p99 |
| Load generators | 12 with 4 cores, but only 4 for the two SIGKILLs and F3; one more for the scenario |

Commit `718628b` was deployed as in [operations.md](../docs/operations.md), with TLS, tokens and default options. Traffic passes
through tunnels that use the machines' own cores, the processors differ by up to a factor of two, and the hosts were shared.
Each figure is from one run, and every answer and every ledger's totals were checked in that run.

**Scaled down:** the 47,000 small ledgers are clones of five files, and the 3,000 large ones of three (297, 1,341 and
6,154 MiB; 7.5 TiB in all). The stand-in stores a copy as a hard link, so it serves them from memory. Clones share no
cache entry in a serving process. The scenarios share one cluster and its ledgers, and last minutes rather than days.

### Commands

```sh
# On each generator machine, once for each scenario:
quirelog-bench generator --scenario-address bench-0:7430 --ca-file ca.crt --token-file ops.token

# On bench-0, in this order. The first scenario creates the ledgers, and later ones reuse them.
FLEET="--urls $URLS --ca-file ca.crt --token-file ops.token --bulk-url http://bulk:7420 --max-in-flight 200000 \
  --generators $COUNT --listen 0.0.0.0:7430 --small-ledgers 47000 --large-ledgers 3000"
quirelog-bench steady $FLEET --rate 20000 --warm-up 45s --duration 60s
quirelog-bench timers $FLEET --rate 60000 --before 30s --after 15s
quirelog-bench f2 $FLEET --rate 20000 --start-at $TIME --before 30s --after 25s
quirelog-bench store-kill $FLEET --rate 20000 --start-at $TIME --before 16s --after 20s
quirelog-bench f3 $FLEET --rate 20000 --budget-factor 1.1 --warm-up 90s --recovery 3m \
  --small-aging-requests 0 --large-aging-requests 0
quirelog-bench steady $FLEET --rate 20000 --warm-up 15s --duration 45s
quirelog-bench f2 $FLEET --rate 20000 --start-at $TIME --before 30s --after 25s --silent
```

With `--urls` the benchmark signals no process. Send the signal yourself at `--start-at` plus `--before`: for `f2`, to the
first of `--urls`. The generators' port has no authentication, so use a private network.

### 20,000 steps a second

The floor is three 1 KiB TCP round trips and one fsync, at their medians. A probe timed them during each run, between
twelve serving machines and the store nodes.

| | Target (T5) | First run | Second run, 25 minutes later |
| --- | --- | --- | --- |
| Round trip, fsync | | 2.59, 0.76 ms | 2.89, 0.90 ms |
| Floor | | 8.5 ms | 9.6 ms |
| Small ledgers, p50 | 1.25 x floor | **10.8 ms, 1.27 x, missed** | **14.5 ms, 1.5 x, missed** |
| Small ledgers, p99 | 2.5 x floor | **34 ms, 4.0 x, missed** | **54 ms, 5.7 x, missed** |
| The probe's own p99, timed as one operation | | 22 ms | 45 ms |
| Most cores that the host stole from a store node | | 0.5 | 1.4 |
| Large ledgers, p50 and p99 | p99 500 ms | 16, 234 ms | 16, 149 ms |
| Transactions that missed a page of a bulk pack, per step | | 11.4% | 12.0% |
| Reads of bulk blocks that the disk cache served | | 21% | 80% |
| Failed steps | 0 | 0 of 1,141,066 | 0 of 853,883 |

The machines bound the p99: the probe, which runs no Quirelog code, exceeds the target by itself. The share of steps that
waited on bulk storage is below the share that missed, which includes queries and hits in the disk cache.

In the first run a serving process used 0.45 cores and a store node 0.9; with the tunnels and the kernel, their machines
used 0.8 and 2.1. The stand-in sent 296 MiB/s, three quarters of it prefetch.

**With every cache empty, full load overloaded the stand-in.** In the first run's warm-up it got 8,900 reads a second, which
took 0.9 s on average, and 167 requests timed out. Latencies were normal after 26 s.

### Month end

50,000 timers were due in one second, beside 60,000 steps/s. No request failed. Each timer fired once and none early,
with a lateness of 1.7 s at p99, against a target of 5 s (T6). The small ledgers' p99 was 150 ms before and 226 ms after.

### Failures at 20,000 steps a second

**A store node.** SIGKILL of the leader of a shard and of the control group: no request failed, and the slowest step took
193 ms on a small ledger and 386 ms on a large one, against a target of 1 s (T10).

**A serving process.** Each of its ledgers is sent a step through a survivor, 50 ms after the signal.

| | Target (T8, T9) | SIGKILL | SIGSTOP |
| --- | --- | --- | --- |
| Ledgers, large ones | | 850, 55 | 840, 44 |
| Signal to next commit, p99 | 1 s; 2 s if silent | 0.61 s | 1.14 s |
| The same, maximum | 2 s; 3 s if silent | 0.84 s | 1.40 s |
| Fetched for a large ledger until then, at most | 1% | 0.07% | 0.25% |
| Small ledgers' p99 before | | 51 ms | 50 ms |
| Those that did not move, in the next 10 s | 2 x before | 69 ms, 1.4 x | 95 ms, 1.9 x |
| The same, in the first 2 s alone | | 103 ms, 2.0 x | 138 ms, 2.8 x |
| Moved ledgers' p99 after 10 s, small and large | T5 | **56**, 229 ms | **65**, 174 ms |
| Failed requests | 0 | 0 | 0 |

The moved small ledgers return to near the p99 from before, which itself misses T5. That high baseline also favours the ratios;
compare [eight serving processes](#a-serving-process-fails-f2).

![Timeline of the SIGKILL of a serving process](plots/fleet-failover.svg)

### Slow bulk storage on sixty machines (F3)

The budget was set in one step to 1.1 times the 26 GiB of hot bytes, which were still growing by 5% a minute. A minute later
bulk storage got 2 s of latency and 3.1 MiB/s for ten minutes, was down for one, and was healthy for three. The budget of
1.5 times was run only on [three serving processes](#results-for-the-hot-tier).

| | Target (T11) | Result |
| --- | --- | --- |
| Peak use of the budget; of a shard's share | 100% | 90.9%; 91.2%. At most 68% in the fault |
| Steps throttled in the fault | Some | 140,313 |
| Lowest use at which a shard refused a step | 75% | 77.2%, before the fault |
| Small ledgers' steps that succeeded in the fault | 99.9% | All 8,314,212 |
| Their p99, before and during | 2 x | 58, 61 ms |
| Steps that succeeded in the fault, on ledgers that had outgrown the promotion threshold | | 79% |
| The same on large ledgers | | 56% |
| Backlog empty after the outage | 5 min | 21 s |
| Steps that succeeded 90 to 180 s after the outage | | All |
| Peak resident size of a serving process | | 990 MiB |

The busiest 102 small ledgers outgrew the promotion threshold, and count as large from then on. They had 17% of the steps of
the ledgers that started small. Counted as small, they would lower that class's success rate to 96.4%.

**Lowering the budget overloaded the cluster, while bulk storage was healthy.** All shards were near 90% at once, and the
rewrites that free space raised the store nodes' log writes 3.5 times. In that minute the small ledgers' p99 was 17 s, and 0.9% of
their steps failed, as did 25% on the outgrown ledgers and 12% on the large ones. One shard gave no answer for over 10 s, although no node
was down. No acknowledged step was lost. A smaller reduction was not measured.

![Timeline of F3](plots/fleet-f3.svg)

### 15 against 60 machines

The same machines ran as one new cluster, or as four of 15 serving machines, 3 store nodes and 3 shards. The load
is [post invoice](#post-invoice), which needs no bulk storage: one `quirelog-bench post-invoice --urls ...
--ledgers 4167 --warmup 4s --duration 10s` for every five serving machines, each on its own ledgers. The rate rose in steps
of 12 to 18%, each run once.

| Serving machines | Highest rate with p99 <= 100 ms at every generator |
| --- | --- |
| 15, four clusters | 33,000, 51,000, 57,000 and 64,500 steps/s |
| 60 | 132,000 steps/s. At 156,000 the worst generator had 113 ms |

That is **2.4 times the median, against a target of 3.5 (T7): missed**. It is 4 times the slowest of the small clusters.

- **A saturated serving machine collapses.** From 180,000 steps/s, one to several of the 60 stall for seconds. This generator
  uses HTTP/1.1, so it then opens thousands of TLS connections to that machine, whose cores go to handshakes and refusals.
  The Rust client, which uses HTTP/2, was not measured here.
- **Batches shrink.** Every process talks to every shard, so a commit batch holds 1.8 records with 12 shards and 5.6 with 3. Per
  step, a store node handles about twice the packets.

### What limits 1,000 serving processes

Measured with an **older build, about `6fd57b5`**: 1,020 processes, 17 on each machine, and 12
store nodes. Started at once, all joined within 40 s.

| Part | At 1,020 processes | Limit |
| --- | --- | --- |
| Heartbeats | The control leader used 0.5 cores and handled 47,000 packets a second when idle; other nodes 11,000-15,000 | **The first one.** All go to one node, ten a second each, and its machine was 55% busy |
| Connections per store node | 2,050; 3,070 on a member of the control group | 16,384, and two or three per process |
| Polls and credit | An idle store node used 0.3 cores on polls. Credit was not measured apart | Both grow with the pairs of process and shard, of which there are at most 16,384 |
| Map changes | Only the changed slots are sent, once per process | Not measured: store nodes send each other whole maps, and announce themselves to all others ten times a second |
| Commit batches | Not recorded; see [15 against 60 machines](#15-against-60-machines) | Every process talks to every shard, so batches shrink to one record, and packets bound the store nodes |
| Forwarding | 630 connections per machine. At 20,000 steps/s, nearly all forwarded, p50 was 16 ms and **1% of the steps timed out** | Each pair of processes needs its own connections. Use clients that follow `Quirelog-Owner` |
| Slots | 16 or 17 per process | One slot is 6% of a process, which is the grain of rebalancing |
