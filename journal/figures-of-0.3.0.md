# The figures of releases 0.2.0 and 0.3.0, against their goals

These runs were the manual's figures for release 0.3.0, and are kept as they were reported: with each goal, the comparisons with earlier builds, and a missed goal in bold.
[docs/benchmarks.md](../docs/benchmarks.md) keeps the latest figure of each kind, and has the method.

Unless a section says otherwise, it was measured on a build during the development of release 0.2.0, with the whole cluster and its load on one virtual machine of 32 AMD EPYC cores.
A cell lists one value for each run. Other work often loaded that machine.

## Post invoice

There are 50,000 ledgers, chosen by a Zipf distribution with s = 0.8 and aged by 10 million steps. One step inserts an invoice
and three postings (both indexed) and updates three balances, exactly once under an idempotency key, over the network.

```sh
micromamba create -y -p /opt/pg -c conda-forge postgresql
taskset -c 20-31 quirelog-bench post-invoice --cpus 0-19 --postgres-bin /opt/pg/bin --plot latency.svg
```

Quirelog is aged by running the steps, and PostgreSQL by inserting the same rows. Each rate then runs on that cluster, for 5 s of
warm-up and 30 s, in which PostgreSQL does one checkpoint. Disk figures cover the whole device, so they need an idle machine.

| Option | Effect |
| --- | --- |
| `--rates 20000 --duration 10m` | One long run |
| `--tls` | TLS between all nodes and to the client, and bearer tokens. Bulk storage stays plain |
| `--aging-steps 0` | Starts with empty ledgers |
| `--share-cores` | Lets every node use all of `--cpus` |

| System | Setup, on the same 20 cores and disk |
| --- | --- |
| Quirelog | 3 serving processes with 5 threads and 5 cores each, 3 store nodes with one network thread each on the other 5 cores, and 3 shards. A commit waits for fsync on 2 of 3 replicas |
| PostgreSQL 18.6 | A primary and 2 standbys; a commit waits for fsync on the primary and one standby. One prepared stored-function call per step, 64 connections, 8 GB of shared buffers, recycled WAL segments |

The two releases alternated three times on a quiet machine, with `--duration 6s --warmup 1500ms`.
PostgreSQL was aged once and ran its rates three times. The CPU time is that of all of a system's processes.

| System | Steps/s | p50, ms | p99, ms | CPU per step, us |
| --- | --- | --- | --- | --- |
| Quirelog | 20,000 | 2.4, 2.2, 2.3 | 8.1, 6.3, 7.0 | 322, 315, 317 |
| | 30,000 | 2.7, 2.6, 2.5 | 7.6, 9.4, 7.8 | 279, 275, 265 |
| | 40,000 | 2.9, 2.8, 2.8 | 9.3, 8.8, 8.3 | 257, 257, 250 |
| | 50,000 | 3.2, 3.5, 3.1 | 12.5, 12.1, 9.4 | 244, 250, 241 |
| | 60,000 | 5.1, 4.5, 4.9 | 21, 33, 28 | 246, 246, 252 |
| Release 0.1.0 | 20,000 | 2.8, 2.3, 2.3 | 15.2, 11.9, 7.6 | 333, 342, 356 |
| | 30,000 | 2.7, 2.3, 2.4 | 39, 7.5, 8.7 | 310, 295, 316 |
| | 40,000 | 2.5, 2.3, 2.7 | 9.2, 7.6, 9.1 | 273, 270, 276 |
| | 50,000 | 2.7, 2.6, 2.9 | 9.2, 8.3, 9.2 | 243, 248, 247 |
| | 60,000 | 3.4, 3.1, 3.3 | 14.0, 10.6, 9.7 | 231, 224, 231 |
| PostgreSQL | 8,000 | 2.3, 1.9, 2.0 | 4.1, 3.6, 17.7 | 664, 594, 618 |
| | 10,000 | 2.2, 2.1, 2.6 | 4.3, 30, 27 | 596, 579, 641 |
| | 12,000 | 2.4, 2.6, 2.3 | 7.6, 8.2, 5.9 | 576, 588, 558 |
| | 14,000 | 69, 2.6, 2.4 | 225, 9.7, 7.0 | 615, 579, 552 |
| | 16,000 | 2.3, 2.4, 2.4 | 6.4, 8.9, 48 | 511, 547, 525 |

The highest rates with a p99 of at most 10 ms were 40,000, 40,000 and 50,000, against 16,000, 16,000 and 14,000 for PostgreSQL, which ran no higher rate.
That is **about 3 times PostgreSQL at most, and the goal is 5**. Periods this short hold no checkpoint of PostgreSQL in most cases, which favours it.
A step takes **about 250 us, and the goal is 150**. Release 0.1.0 takes more CPU time up to 40,000 steps/s, and **less at 60,000, where it also has the lower p99**.

Those figures are from release 0.2.0. Release 0.3.0, with the [sync of receipts](#the-sync-of-receipts), takes **about 13% more CPU time** for a whole run with
`--aging-steps 500000 --rates 20000,40000 --duration 6s --warmup 1500ms`, load generator included: 408 to 448 s against 371 to 403 s, in three alternating runs on a virtual
machine with up to 0.35 cores of steal time. No request failed, but **release 0.3.0 missed a p99 of 10 ms at 40,000 steps/s** in the run with the most. With 0.9 cores of steal time, an earlier build of it missed that in all three, at 13 to 15 ms.

| Steps/s | Release | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 20,000 | 0.2.0 | 2.5, 2.4, 2.2 | 6.9, 6.7, 5.8 |
| | 0.3.0 | 3.6, 3.7, 3.2 | 8.4, 8.3, 7.2 |
| 40,000 | 0.2.0 | 3.1, 2.8, 2.5 | 8.8, 6.8, 7.2 |
| | 0.3.0 | 4.0, 4.7, 3.6 | 9.2, 11.0, 8.4 |

One run of ten minutes at 20,000 steps/s had a **p99 of 20.7 ms and a p99.9 of 36 ms**, against goals of 5 and 10, and took 433 us a step. The ledgers age to
22 million steps in it. It reread pages in 7% of its steps, which shows that they outgrow that memory.

### The sync of receipts

A serving process syncs [a file in its cache directory](../docs/rollback-detection.md) before it replies. **Except for the comparison of releases above, all other figures on this page are from builds without that sync.**
Both builds alternated three times on a quiet machine, with `--aging-steps 200000 --rates 20000,40000 --duration 5s --warmup 1500ms`. No request failed.

| Steps/s | Sync | p50, ms | p99, ms | CPU per step, us |
| --- | --- | --- | --- | --- |
| 20,000 | No | 2.5, 2.3, 2.3 | 7.3, 6.6, 7.0 | 294, 297, 298 |
| | Yes | 3.4, 3.3, 3.4 | 7.8, 7.4, 8.0 | 314, 307, 294 |
| 40,000 | No | 2.7, 2.8, 2.7 | 7.0, 7.4, 6.7 | 236, 239, 238 |
| | Yes | 3.8, 3.9, 3.8 | 8.6, 8.6, 8.2 | 243, 242, 239 |

## Commit paths

```sh
quirelog-bench post-invoice --urls URLS --ledgers 5000 --aging-steps 50000 --rates 2000,6000,20000 --warmup 2s --duration 8s
```

These ran on six serving machines and three store machines of 4 cores, with `--commit-path` set on every store node. The network's speed drifted
between runs, so a step's median is given as a multiple of the floor's median in the same run.

| Steps/s | `direct` | `leader` |
| --- | --- | --- |
| 2,000 | 0.87, 0.72 | 1.21, 1.07 |
| 6,000 | 0.95, 0.95 | 1.21, 1.31 |
| 20,000 | 1.14, 1.01 | 1.38, 1.42 |

## Store nodes

```sh
quirelog-bench steady --urls URLS --store-urls STORE_URLS --small-ledgers 4700 --large-ledgers 120 --large-sizes 32MiB \
    --rate 2000 --steps-per-report 0 --warm-up 7m --duration 4m
```

These ran on separate machines with TLS: three store nodes with 4 cores each, and six serving processes with 2. Backup was off.

With one store node faulty, no request failed. Each cell is the median of every second's p99, and the slowest request, in ms. The goal is no step above 100 ms.
A step that must open its ledger while the leader is silent waits about a second. None did in these runs, where 0.3 ledgers opened each second.

| The store node | First run | Second run |
| --- | --- | --- |
| Is healthy | 21, 70 | 14, 98 |
| Is killed | 15, 37 | |
| Is paused for 8 s, three times | 16, 53 | 20, 59 |
| Answers 50 ms later | 26, 81 | 18, 77 |
| Loses 5% of its packets | 22, **146** | 13, 64 |

The three nodes together write the following multiples of a commit record to their disks. The goal is at most 12. The share of compaction was still rising
at the end of the longest run.

| Workload | Commit buffers | Packs and references in the log | Log headers and padding | Applied state | In all |
| --- | --- | --- | --- | --- | --- |
| The command above | 3.0 | 2.2 | 0.6 | 5.7 | 11.5 |
| Post invoice at 10,000 steps/s, on 5,000 ledgers aged by 1.8 million steps | 2.9 | 2.0 | 0.6 | 6.0 | 11.6 |
| The same beside the fleet's ledgers, while maintenance catches up with the aging | 2.9 | 3.3 | 0.6 | 8.2 | **14.9** |
| That at 2,000 steps/s | 2.9 | 3.9 | 1.8 | 10.7 | **19.4** |

A rebuild copies only the hot tier. `store-rebuild --small-ledgers 1200 --large-ledgers 60 --rate 500` wiped nine nodes for each of `--large-sizes 100MiB` and `1000MiB`,
on machines of 8 cores. With 700 MiB in the hot tier, the median was 3.9 s beside 2.3 GiB in bulk storage, and 4.1 s beside 22 GiB.

## Fleet

The fleet is 47,000 small ledgers with 64 KiB to 2 MiB of rows and 3,000 large ones of 300 MiB to 6 GiB, on 60 serving processes at
20,000 steps/s. The default options run a twentieth of it on three serving processes.

- Large ledgers get 20% of the steps, by Zipf 0.8 in each class. 70% of the steps post an invoice, 15% pay one, 5% reconcile an old
  posting, and 10% belong to workflows with a timer. Balance queries run beside them.
- For every 24,000 steps, one large ledger gets a full report and one a batch of 1,000 rows. In the whole fleet that is once an hour each.
- Ledgers grew by inserts with their indexes in place. Half use random UUIDs as row keys and as idempotency keys.
- Each has 50 tables, and was migrated and analyzed at other sizes than the rest, so their root pages differ.
- Ledgers are clones of a few files. The run fails if two clones share cache entries.
- Retention is ten minutes, so pruning starts after `--warm-up 10m`.
- Bulk storage answers in 30 ms at the median and 200 ms at p99.

Latency is reported for small ledgers, large ones, and small ones that have outgrown the promotion threshold.

| Subcommand | Measures |
| --- | --- |
| `steady` | Latency against the floor, and bulk storage requests and bytes per step |
| `f2` | The time from a serving process's SIGKILL, or its SIGSTOP with `--silent`, to the next commit on each of its ledgers. The client still sends to the failed process. `--hang` blocks its workers instead, and needs a `--binary` built with `--profile faults` |
| `slow-server` | Latency while a proxy delays what one serving process sends to the store (`--delay 50ms`), or holds some of it for a retransmission timeout (`--loss-percent 5`), and when that process loses its slots. With `--urls`, apply the fault to the first process yourself |
| `restart-servers` | Latency and errors after every serving process restarts with empty caches |
| `store-kill` | Latency while a store node is killed, or silent with `--silent` |
| `timers` | The lateness of 50,000 timers that are due in one second |
| `f3` | Latency and the use of the hot budget while bulk storage is slow and then down |
| `storage-cost` | Bytes stored in each tier, and bytes written per step |
| `backup` | CPU, latency and bulk storage traffic with and without `--backup-retention`, and the time of a restore with `--restore` |
| `store-rebuild` | The time until a store node with an empty disk is ready |
| `large-ledger` | Import, export, scans and other whole-database operations on one ledger, from empty caches |
| `one-ledger` | Invoices on one ledger alone. By default 2,000 steps/s for ten minutes, on 2 GiB with random keys |

With the default options a scenario needs tens of GB of disk. Ledger files are generated once, which takes a few minutes, and are kept in
`target/fleet` with the SVG timelines. [The manual](../docs/benchmarks.md#benchmark-on-separate-machines) shows how to use separate machines.
This smaller run takes two minutes on 8 cores, and under 4 GiB of disk:

```sh
quirelog-bench steady --tls --small-ledgers 600 --large-ledgers 24 --large-sizes 32MiB,128MiB --warm-up 30s \
    --shards 2 --server-threads 2 --server-arg=--disk-cache=256MiB --server-arg=--memory-cache=64MiB --store-arg=--log-retention=32MiB
```

## The fleet on separate machines

```sh
quirelog-bench steady --urls URLS --generators 24 --small-ledgers 47000 --large-ledgers 3000 --large-sizes 32MiB,96MiB --largest-size 6GiB \
    --rate 20000 --warm-up 400s --duration 40s
```

Sixty serving processes had a virtual machine of 2 cores each, and twelve store nodes one of 4, with twelve shards and TLS. Their network is a tunnel that costs
each machine about as much CPU time as Quirelog does. **All large ledgers but one are far smaller than the fleet's**, and the backup was off.
The second run had 150 s of warm-up, on ledgers whose local copies existed and whose journals were being pruned.

| | Two runs | Goal |
| --- | --- | --- |
| Small ledgers' p50 and p99, ms | 9.5, 28; 7.4, 29 | |
| That p50, as a multiple of the floor's | 0.83, 0.84 | 0.85 |
| That p99, likewise | 0.40, 0.82 | 1 |
| Large ledgers' p99, as a multiple of the small ledgers' | 1.09, 1.08 | 1.5 |
| GET and PUT bytes per step | 897, 1,001; 535, 1,857 | No more GET than PUT |
| Store nodes' writes, as a multiple of the record | **14.5, 16.2** | 12 |
| Peak memory of any serving process, MiB | **1,146, 1,085** | 1,024 |

From empty disks, the local copies take about seven minutes to fill, at the 400 MB/s of one bulk storage machine. In that cold start **756 of 9 million requests failed**.

With the same options, `f2` fails one serving process that owns 887 ledgers, and `store-kill` one store node. No request failed. After the first failure, the other
processes still had copies of the moved ledgers.

| Failure | Result, for each run | Goal |
| --- | --- | --- |
| SIGKILL of a serving process | Next commit on each of its ledgers after **0.89, 0.57 s** at p99. Other small ledgers' p99 in the next 10 s: **2.6, 1.7 times** | 0.5 s; 1.5 |
| SIGSTOP of it | **1.32, 1.36 s**; **2.4, 1.9 times** | 1.2 s; 1.5 |
| SIGKILL of a store node | Steps in flight took at most 24 ms. Small ledgers' p99: 0.96 times in the next 5 s, and 0.92 in the 6 s after those | 100 ms; 1.5 |
| SIGSTOP of it | At most 34 ms; 1.4 times, and then **9.3 times, with a slowest step of 1.7 s** | 100 ms; 1.5 |

At three times the rate, these machines are saturated: a commit takes about 1.2 ms of a serving process's CPU time on them. No run of `timers` at that rate was completed.

## Fifteen and sixty machines

```sh
quirelog-bench post-invoice --urls URLS --clients 1 --ledgers 2084 --aging-steps 10000 --warmup 3s --duration 7s --start-at TIME --rates 4500,5500,6500,7500,8500
```

The same machines ran as one cluster, or as four of fifteen serving machines and three shards. Each of 24 generators ran this command. A cell has the
generators' median p50 and the worst generator's p99 in ms, from one run. The four clusters ran an earlier build.

| Steps/s on all sixty machines | Four clusters | One cluster | One cluster with `--shards-per-server 1` |
| --- | --- | --- | --- |
| 108,000 | 11, 31 | 19, 78 | 12, 64 |
| 132,000 | 12, 40 | 30, 151 | 16, 110 |
| 156,000 | 16, 59 | 38, 587 | 25, 125 |
| 180,000 | 20, 94 | 50, 660 | 32, 147 |
| 204,000 | 32, 225 | 58, 4,547 | 34, 455 |

With a p99 of at most 100 ms, sixty machines serve **2.4 times** as much as the median of the four clusters, and the goal is 3.5. At 150 ms it is 2.1 times by default, and 3.5 times with the option.
The tunnel's packets are the limit.

## The local copy

```sh
quirelog-bench steady --urls URLS --small-ledgers 2350 --large-ledgers 150 --large-sizes 300MiB,600MiB --largest-size 6GiB --rate 1000 --duration 2m
```

Three serving processes, three store nodes and bulk storage each had a virtual machine of 2 cores and 8 GiB, with TLS and without the backup. Pruning was running. Each process's copy
took 11 to 12 GiB, twice the kernel's cache, so a tenth of the steps read the device. The quarter is `--disk-cache 2300MiB`.

| | The disk holds every ledger | A quarter, at 400 steps/s | A quarter, at 1,000 steps/s |
| --- | --- | --- | --- |
| Small ledgers' p99, ms | 27 | 21, 37 | 304, 883 |
| Large ledgers' p99, ms. With a whole copy, the goal is 1.5 times the row above | 31 | 255, 250 | 487, 1,109 |
| GETs per million steps | 2,900, of 1.7 GiB | 420,000 and 480,000, of 39 and 43 GiB | 490,000 and 550,000, of 25 and 31 GiB |
| PUTs per million steps | 900, of 3.5 GiB | 1,600 and 600, of 1.7 and 1.9 GiB | 1,100 and 900, of 2.3 and 3.3 GiB |

The first column is one run, 24 minutes after the start. While the copies were still filling, the large ledgers' p99 was up to 2.9 times the small ones'. In the last column the
2 cores are nearly saturated. With a quarter, release 0.1.0 had a large p99 of 681 and 352 ms at 400 steps/s, and could not sustain 1,000.

The runs with a quarter began with empty disks, and their GET bytes probably include filling them, which costs up to a disk's size once. On one 8-core machine, with 48 ledgers of 32 and 128 MiB
and a quarter's disk that was already full, a step fetched 30, 16 and 21 KB. In release 0.1.0 it fetched 32, 43 and 35 KB.

In the first minute after a restart of all three processes, the large ledgers' p99 was 29 ms with their disks, and 266 ms with empty ones.

After a SIGKILL of one of three serving processes on one machine, with 600 small ledgers and 18 of 128 MiB:

| | Three runs |
| --- | --- |
| Moved large ledgers' p99 in the first 2 s, ms | 230, 374, 338 |
| The same from 10 to 30 s | 3.9, 3.9, 3.7 |
| Unmoved small ledgers' p99 in the first 10 s, as a multiple of their p99 before. The goal is 1.5 | **2.1**, **1.7**, 1.5 |

## Cold scans and batches

```sh
quirelog-bench large-ledger --size 2GiB --keys random --servers 1 --shards 1 --operations export,count,integrity-check,batch,vacuum
```

Each operation starts with empty caches, behind a link of 200 MiB/s with 30 ms of latency. The ledger is stored as 878 MiB, which the
link carries in 4.4 s. The whole cluster ran on a virtual machine of 6 cores. The goal is 140 MiB/s, and 3 s for the inserts.

| Operation | Seconds | Link MiB/s | On 6 GiB: seconds, link MiB/s |
| --- | --- | --- | --- |
| Import | 5.4, 5.8, 5.6 | 162, 151, 158 | 18.0, 147 |
| Export | 4.8, 4.7, 4.7 | 183, 186, 188 | 13.6, 195 |
| `count(*)` of 7 million rows, or 22 million | 6.5, 6.5, 6.0 | 152, 150, 163 | 17.5, 163 |
| 1,000 inserts with random keys | 1.9, 2.0, 2.1 | | 2.2 |
| Vacuum | 27, 31, 30 | **65, 56, 57** | |
| `integrity_check` | 193 | **5** | |

An import needs all six cores, and fell to **113 MiB/s** in other runs on that machine. About a tenth of the count's traffic is fetched twice. Vacuum and
`integrity_check` are limited by SQLite's one thread. On an 8-core machine they took 41 and 190 s, and plain SQLite took 15 and 64 s on the same file in memory.

## One busy ledger

```sh
quirelog-bench post-invoice --ledgers 1 --aging-steps 0 --rates 10000,13000,16000,19000
```

One run of 3 s for each rate, on a quiet machine.

| Ledger | Steps/s | Result |
| --- | --- | --- |
| Post invoice | 10,000 | p99 10.6 ms, with 151 us of the serving process's CPU per step |
| | 13,000 | p99 15 ms, with 149 us |
| | 16,000 | p99 75 ms, with 153 us |
| | 19,000 | **Saturated at 16,500 steps/s** |

The goal is 25,000 steps/s. On the same machine, release 0.1.0 had a p99 of 9 ms at 13,000 steps/s, and of 1.9 s at 16,000.

## One busy large ledger

```sh
quirelog-bench one-ledger --size 2GiB --servers 1 --shards 1 --server-threads 3 --warm-up 80s
```

Each step inserts four rows with random keys. The whole cluster and its load ran on one virtual machine, whose floor had a p99 of 15 to 29 ms.
**The goal of a p99 of 15 ms at 2,000 steps/s on 2 GiB is missed**, and that rate is at the ledger's limit.

| Ledger | Cores | Steps/s | Result |
| --- | --- | --- | --- |
| 2 GiB | 8 | 2,000 for ten minutes | p50 5.9 ms, **p99 94 ms** |
| | | The same again | **Saturated after four minutes**, at 1,200 to 1,700 steps/s |
| 6 GiB | 6 | 1,000 for three minutes | p50 3.4 ms, p99 80 ms |

A million such steps make no GET, and 5,400 to 6,200 PUTs of 25 to 29 GiB.

## Failover

```sh
quirelog-bench f2 --urls URLS --small-ledgers 4700 --large-ledgers 300 --large-sizes 32MiB,96MiB,300MiB --rate 2000 \
    --warm-up 8s --before 12s --after 11s
```

Six serving processes of 2 cores, three store nodes, bulk storage and the load each had a virtual machine, and the build had no link-time optimization.
A survivor needs about 10 ms of CPU time for each ledger that it takes over, so with few survivors their spare cores set the time. A tenth of
the ledgers gives each survivor the share that it would get among 60 processes. Each figure is one run.

| Failure | Ledgers for each survivor | Time to each ledger's next commit, p99 in s | Goal | Other small ledgers' p99 in the next 10 s, as a multiple. The goal is 1.5 |
| --- | --- | --- | --- | --- |
| SIGKILL | 167 | **3.16** | 0.5 | **6.0** |
| SIGKILL | 16 | **0.76, 1.40, 0.73** | 0.5 | **1.6, 4.5, 1.8** |
| SIGSTOP (`--silent`) | 167 | **3.67** | 1.2 | **5.2** |
| SIGSTOP | 16 | **1.49** | 1.2 | 1.3 |
| SIGKILL, on one shared machine with 4 threads a process | 160 | 0.28, **1.32**, 0.34, 0.34 | 0.5 | **1.7, 2.2**, 1.1, **6.2** |
| Hung workers (`--hang`), there with 2 threads and a development build | 135 | 2.4, 2.8 | 3 | |

Detecting a silent process takes 0.8 s of that time, and a hung one 1.6 s. A large ledger's first step then waits for six to eight reads
of bulk storage in turn. Until that step committed, a ledger of 300 MiB had fetched at most 0.94% of its size. In the third minute after a
failure, the moved large ledgers' p99 was 1.03 times the small ledgers'.

| Scenario, with the same options | Result | Goal |
| --- | --- | --- |
| `slow-server`, one machine's packets delayed by 50 ms | It lost its slots after 4 s. From 10 s on, the small ledgers' p99 was **2.1 times** that before | 2 |
| `slow-server`, one machine losing 5% of its packets | It lost its slots after **18 s**. At 10 s the p99 was **5.3 times** that before | 2 |
| `restart-servers`: every serving process, with empty caches | No request failed, but **159 attempts** timed out, and the slowest request took 21 s | No timeout |

`clients/python/benchmark.py` times the Python client on one machine. A step took 580 to 860 us of its CPU time. One step
took 30 to 37 ms after SIGKILL of its owner, and 0.72 to 0.79 s after SIGSTOP.

## A lower hot budget and slow bulk storage

`quirelog-bench f3 --budget-factor 1.1` lowers the budget to 1.1 times the hot bytes under load, and later slows and stops bulk storage.
This run had the [sixty machines](#the-fleet-on-separate-machines) at 20,000 steps/s, but **only 600 large ledgers, of 32 MiB, and short phases**.

| Phase | Small ledgers' p99, as a multiple of 17 ms. The goal is 2 | Failed steps of small ledgers | Of large and outgrown ones |
| --- | --- | --- | --- |
| 60 s with the lower budget | 1.9 | 0 | 2,917 of 302,000, and **most of the others waited for seconds** |
| 40 s of slow bulk storage, then 15 s without it | 1.35 | 0 | 0 |
| Each half of 50 s of recovery | 1.2, 1.0 | 0 | 0 |

Use peaked at 91% of the budget. Such a budget puts every shard above the 78% at which large ledgers are refused, until it has freed enough room.

## Backup

All nodes, the load and the S3 emulator shared one 8-core AMD EPYC virtual machine and its disk. The fleet was scaled down to 624 ledgers of 2.3 GiB at 2,000 steps/s.
Runs with the backup on and off alternated, and each value is one run.

```sh
quirelog-bench backup --tls --server-threads 2 --small-ledgers 600 --large-ledgers 24 --large-sizes 32MiB,128MiB \
    --server-arg=--disk-cache=1GiB --server-arg=--memory-cache=64MiB --rate 2000 --backup-retention 7days --restore
```

| | Small ledgers' p99, on / off, ms | CPU per step of serving and store processes, on / off, us | Bytes uploaded per step |
| --- | --- | --- | --- |
| Between two bases | 8.8 / 9.6, **11.8 / 7.8**, **18.8 / 14.7** | 1,959 / 1,960, **1,980 / 1,867**, 2,070 / 1,978 | 2,350 to 2,640 |
| Writing bases (`--backup-retention 4m`) | **19.3 / 10.4**, **12.5 / 8.8** | 2,017 / 1,983, 2,056 / 2,028 | 4,050 to 4,350 |
| The same, with all files in memory | **9.4 / 8.5**, **14.0 / 12.0** | 1,913 / 1,916, 2,054 / 2,107 | |
| Post invoice at 8,000 steps/s on 2,000 ledgers | 34.4 / 37.7, 30.2 / 30.8, **39.6 / 35.3** | 527 / 517, 531 / 533, 518 / 521 | |

The goal is at most 5% more of each, and bold pairs miss it. CPU meets it in nine of ten pairs, and the fleet's p99 does not. Runs without a backup also differ by up to 1.9 times.

- The four shards uploaded 1.3 to 1.4 segments a second. Each takes two PUTs, and the latest cut takes one per interval: an idle cluster of four shards sends 3.0 requests a second
  (`backup_requests_total`). Without a backup, the cluster uploads about 600 bytes per step.
- The backup was at most 4.6 s old. Five restores lost the last 1.6 to 3.0 s.
- The first commit came 8 to 12 s after the loss of every node, for about 550 MiB hot and 940 MiB in bulk storage. A larger restore has not been timed. Its time grows with the
  hot bytes and with the bulk objects to copy.

With `f3` on 2,374 ledgers at 1,000 steps/s, bulk storage was slow for three minutes and then down for 30 s:

| Budget | Backup | Peak use of the budget | Small ledgers' steps that succeeded | Their p99 during the fault, as a multiple of the baseline |
| --- | --- | --- | --- | --- |
| 1.1 times | On / off | 90.9% / 90.9% | 100% / 100% | 1.41 / 1.01 |
| 1.5 times | On / off | 66.8% / 66.8% | 100% / 100% | 1.70 / 1.47 |

The scenario leaves a tenth of the bandwidth that was needed, the backup's included, so the runs with a backup had more.

## Overload

```sh
O="quirelog-bench overload --servers 1 --shards 2"
taskset -c 4-7 $O --cpus 0-3 --stores 1 --server-threads 1 --parent-dir /dev/shm --warm-up 20s --duration 8s --loads 2,2,2 --abuses
taskset -c 5-7 $O --cpus 0-4 --stores 3 --server-threads 2 --warm-up 15s --duration 6s --loads 0.5 --client rust-retrying --tls
```

The benchmark measures the capacity for post-invoice steps on 2,000 ledgers, and then offers each of `--loads` as a multiple of it. A refused
step must be absent from its ledger. These runs used virtual machines with 8 cores, whose capacity varied by up to 40% between phases.

At twice the capacity, as shares of the capacity:

| Client | Steps acknowledged | Goodput: acknowledged within 500 ms. The goal is 85% |
| --- | --- | --- |
| The [Rust client](../docs/clients.md#rust) with TLS (`--client rust-retrying --tls`) | 103, 94, 91% | 98, **84, 65%** |
| Without TLS | 114, 99, 101% | 107, 89, 92% |
| With TLS and no retries (`--client rust --tls`) | 123, 104, 94% | 123, 98, 96% |
| Plain HTTP/1.1 without retries, the default | 85, 96, 95% | **17, 22, 22%** |
| With retries (`--client plain-retrying`) | 118, 101, 93% | **14, 21, 20%** |

A plain client never drops a request, so the excess waits in its own queue and makes most steps late. The Rust client limits its requests in flight instead.

Ordinary ledgers at half of a capacity of about 10,000 steps/s have a p99 of 10 to 25 ms. No step of theirs failed beside the following loads, but
**the goal of at most twice that p99 is met only in the first rows**. A p99 of seconds means that steps were refused and retried.

| Beside them | p99 in three runs, ms |
| --- | --- |
| 100 stalled uploads a second | 15, 13, 30 |
| Workflows whose external calls block | 22, 14, 24 |
| SQL functions that run for a second | 39, 28, 52 |
| Workflows that loop | 24, 18, 50 |
| 100 snapshots a second of one ledger | 40, 48, 47 |
| Steps on one ledger at twice the capacity | 108, 39, 42 |
| 1,000 slow queries/s on one ledger | 100, 60, 78 |
| 20 abandoned reports a second on cold ledgers | 73, 1,822, 127 |
| 100 steps/s of 4 MiB on one ledger | 2,103, 182, 54 |
| 10 steps/s with an unread reply of 16 MiB | 5,845, 190, 53 |
| 64 cold scans that start together | 3,682, 2,226, 2,798 |

The serving process's memory peaked at 1.8 GiB, beside the unread replies.

## Serving memory

```sh
quirelog-bench steady --tls --servers 1 --stores 1 --small-ledgers 783 --large-ledgers 50 --large-sizes 300MiB --rate 666 --duration 19m
```

This is one serving process's share of the fleet, at twice its rate. After 16 minutes the process held **1,162 MiB**, and it peaked at 1,231. The goal is 1,024.
With `--memory-cache 96MiB --tail-memory 256MiB` it held about 840 MiB and peaked at 1,027, but those limits are too low for the ledgers of [post invoice](#post-invoice).

## SQLite by itself

`cargo bench -p quirelog-sqlite -- tables` times an invoice posting on 833 in-memory ledgers of 50 tables, with a `--schema-cache` that holds
them all. The load average was 60 to 130.

| Ledgers | us per step |
| --- | --- |
| Identical, so they [share connections](../docs/sql.md#speed) | 23 to 28 |
| Each with its own root pages | 50, 51, 92 |
| Each also with its own statistics | 60, 68, 92 |
