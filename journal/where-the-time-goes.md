# Where the time goes

**Problem.** Earlier figures came from runs of 2.5 s on young ledgers, and said how long a step took but not why. This entry has the main job at full size, beside the hardware's limit, before and after each large change.

## Post invoice at `f00a4736`

50,000 ledgers, aged by 10 million steps, with 15 cores for three serving processes and 5 for three store nodes. The machine had 32 AMD EPYC cores and one disk, and ran nothing else; steal time was at most 0.03 cores.
Three clusters ran 10 s at each of several rates, and every ledger matched. Cells have one value for each run.

```sh
taskset -c 20-31 quirelog-bench post-invoice --cpus 0-19 --warmup 2s --duration 10s --rates 20000,60000,100000
```

| | Measured | Limit | How the limit is counted |
| --- | --- | --- | --- |
| Aging, 10 million steps in a closed loop over HTTP | 148, 139, 134 s | 23 s | 45 us of CPU time a step on 20 cores. That is a model's estimate from prototypes: the SQL, a diff of the changed pages, and 12 us to copy, check and apply a record three times |
| Highest throughput | 75,100 and 75,900 a second | 440,000 | The same. The disk writes 1,560 MiB/s, which at 4.8 times a record of 620 bytes allows 550,000 |
| Highest rate with p99 <= 10 ms | Under 20,000; under 40,000; 40,000 | | PostgreSQL, one run: 14,000, though it missed at 8,000 and 12,000 |
| p50 at 2,000 a second | 1.34 ms | 0.37 ms | Two loopback round trips of 0.105 ms, one fsync of 0.115 ms, and 45 us. All but the last were measured on the idle machine |

A step is a single request, so each phase has its typical and its slowest times, in ms. Phases are sampled from one step in 16, in one run for each column.

| p50, p90, p99 | 20,000 a second | 60,000 | 100,000 offered, 75,900 done |
| --- | --- | --- | --- |
| **The step** | 2.6, 3.9, 6.5 | 5.6, 11.4, 28.6 | 57, 160, 3,074 |
| Admission | 0.01, 0.01, 0.01 | 0.01, 0.01, 0.01 | 0.01, 12, 87 |
| Execution | 0.10, 0.15, 0.24 | 0.10, 0.15, 0.24 | 0.08, 0.14, 0.24 |
| Waiting for a batch | 0.42, 0.92, 1.4 | 0.54, 1.3, 3.8 | 5.9, 30, 106 |
| The quorum's round trip | 1.15, 1.7, 3.0 | 2.9, 6.9, 14 | 30, 66, 178 |
| Of that, a store's queue | 0.24, 0.55, 1.7 | 0.53, 2.3, 7.5 | 3.6, 15, 49 |
| Of that, its write and fsync | 0.40, 0.65, 1.1 | 0.67, 1.7, 6.0 | 3.9, 21, 61 |
| In no phase, at p50: the client, sockets, Tokio's queues, the receipt | 0.95 | 2.1 | 21 |

The cores' time, from 4 s of stack samples:

| | Serving, 60,000 | Stores, 60,000 | Serving, saturated | Stores, saturated |
| --- | --- | --- | --- | --- |
| Computing | 63% | 46% | 92% | 60% |
| Sending and receiving | 4.5% | 6.4% | 2.1% | 3.6% |
| Files and disk, in the kernel | 2.0% | 15% | 0.9% | 3.8% |
| Scheduling, page faults, other | 5.0% | 5.2% | 2.8% | 2.6% |
| Idle | 25% | 27% | 2.8% | 30% |
| CPU time a step | 187 us | 60 us | 150 us | 40 us |

**The machines are busy, and the tail is stalls.** The serving processes set the throughput, at 3.3 times the whole system's limit. At 60,000 the slowest 1% are no particular ledgers: the ten busiest have 9% of all steps and 16% of those.
But half of them lie in 1% of the run's 10 ms windows, and their time is in the stores' queues and writes. The stores' threads that vote and write the log were runnable without a core for 1.4 thread-seconds a second, beside 2.3 running, although
27% of their cores' time was idle. So flushes and compaction, 1.1 cores on average, take the five cores in bursts. An fsync takes 3.5 to 6 times what it does on the idle disk, which writes 7 kB a step and is busy 80 to 90% of the time.
In saturation the slowest 1% are all on the ten busiest ledgers, whose requests are refused first and retried.

Of the serving processes' 11 cores at 60,000, 2.5 ran on threads that exited during the run.

On young ledgers, interactive transactions at 20,000 a second have a p90 of 7.7 ms and a p99 of 1,211 with 6 of 15 cores busy, and all of the slowest 1% are on the ten busiest ledgers. There the cores wait for one row.

## Post invoice at `6532f3be`

This build has [whole batches](whole-batches.md) and the [cheaper step path](step-path.md). The layout was the same, on another machine of that type: 1,530 MiB/s, 0.17 ms for an fsync and 0.12 ms for a round trip.
The builds did not alternate, so part of each difference may be the machine's. Four clusters ran 8 s a rate, and every ledger matched. Runs 1 and 3 had the default flush size, and 2 and 4 had 16 MiB.
Run 1 was the first on a new virtual machine, whose cores waited 20 s for the host, against 1 to 2 s in the others. [figures-of-0.4.0.md](figures-of-0.4.0.md#the-next-figures-in-the-manual) has each rate.

| | Before | Runs 1 and 3 | Runs 2 and 4 | Limit |
| --- | --- | --- | --- | --- |
| Aging, s | 148, 139, 134 | 123, 108 | 114, 120 | 23 |
| Completed of 100,000 a second, the highest rate offered | 75,100, 75,900 | 99,800, 99,400 | 99,300, 99,600 | 440,000 |
| Highest rate with p99 <= 10 ms | Under 20,000; under 40,000; 40,000 | Under 20,000; 60,000 | 60,000; 40,000 | |
| p50 at 2,000 a second, ms | 1.34 | 1.27 | 1.29 | 0.45 |

| p50, p90, p99 | Run 1, 20,000 | Run 1, 60,000 | Run 3, 60,000, no pacer | Run 1, 100,000, no pacer |
| --- | --- | --- | --- | --- |
| **The step** | 2.9, 7.5, 23 | 4.0, 7.5, 15 | 3.3, 5.1, 12 | 47, 101, 153 |
| Of that, in the serving process | 2.2, 6.0, 23 | 2.8, 5.4, 11 | 2.5, 3.7, 7.7 | 44, 96, 188 |
| Tokio's queue | 0.01, 0.12, 0.67 | 0.02, 0.33, 1.4 | 0.01, 0.23, 0.97 | 0.13, 1.6, 5.9 |
| Execution | 0.08, 0.14, 0.24 | 0.08, 0.13, 0.21 | 0.08, 0.13, 0.21 | 0.08, 0.12, 0.21 |
| Waiting for a batch | 0.47, 1.1, 6.2 | 0.51, 1.0, 1.7 | 0.51, 0.99, 1.7 | 7.1, 32, 66 |
| The quorum's round trip | 1.3, 4.9, 19 | 1.8, 3.7, 8.3 | 1.5, 2.5, 5.3 | 31, 65, 95 |
| Of that, a store's queue | 0.29, 1.5, 12 | 0.39, 1.3, 5.0 | 0.33, 0.84, 1.8 | 7.5, 22, 48 |
| Of that, its write and fsync | 0.47, 0.99, 7.8 | 0.58, 1.3, 3.8 | 0.54, 0.96, 1.7 | 9.0, 29, 63 |
| The receipt | 0.05, 0.23, 1.0 | 0.07, 0.23, 1.4 | 0.06, 0.21, 1.3 | 0.36, 1.9, 5.0 |

Phases are interpolated from histogram buckets, so one can exceed the step. The stack samples are from 5 s of a further period at 60,000, whose p99 was 25 ms in run 1 and 13 in run 2.

| | Serving, run 1 | Run 2 | Stores, run 1 | Run 2 |
| --- | --- | --- | --- | --- |
| Computing | 53% | 51% | 39% | 47% |
| Sending and receiving | 4.5% | 4.3% | 6.7% | 6.3% |
| Files and disk, in the kernel | 1.4% | 0.9% | 15% | 11% |
| Scheduling, page faults, other | 5.8% | 4.9% | 6.5% | 5.3% |
| Idle | 35% | 39% | 33% | 31% |
| CPU time a step | 162 us | 153 us | 57 us | 56 us |

### The flush size and the write pacer

Both were suspected of raising the p99. A temporary switch turned the client's pacer off for one of two periods at each rate, in either order. Cells are the p99 in ms with the pacer, and without.

| Steps/s | Run 1, default | Run 3, default | Run 2, 16 MiB | Run 4, 16 MiB |
| --- | --- | --- | --- | --- |
| 40,000 | 11.1, 10.4 | 7.0, 7.4 | 7.8, 7.8 | 8.2, 7.8 |
| 60,000 | 15.2, 12.5 | 8.7, 11.9 | 9.6, 9.9 | 11.5, 10.7 |
| 80,000 | 19, 17 | 89, 21 | 74, 36 | 18, 78 |
| 100,000 | 97, 153 | 92, 68 | 142, 83 | 81, 138 |
| At 60,000: the p99.9 | 29, 25 | 16, 47 | 14, 17 | 22, 14 |
| The stores' CPU time, us | 54, 52 | 50, 50 | 56, 57 | 60, 58 |
| The disk's kB a step | 6.9, 5.9 | 6.2, 6.9 | 7.2, 7.3 | 7.2, 7.1 |
| The serving processes' CPU time, us | 155, 158 | 146, 154 | 148, 151 | 159, 164 |

**The pacer stays.** The p99 was lower with it in 7 of 16 pairs. It saved the serving processes 3 to 8 us at 60,000, and 3 to 23 at 80,000, and added at most 0.22 ms to the median at 60,000.

**The large flushes stay, on weak evidence.** They save a tenth of the stores' CPU time and of the bytes, and two runs of each size do not separate their p99. At 60,000 the default had both the lowest and the highest.
Its rare stalls look longer: the slowest step at 60,000 took 35 to 69 ms, against 19 to 36. The only retries, 849 with a slowest step of 2.1 s and 91,600 steps a second completed, came in run 3 at 100,000 without the pacer. Their cause was not traced. This build still dropped an append that a follower had held for 200 ms, which `9c72faea` fixed.

Temporary timers cleared the Raft thread: starting a large flush held it for 2 ms in the median and 5.6 at most, and starting a small one for up to 5.4. Finishing one never took 0.3 ms. A large flush's write took 1 s in the median and up to 5.7, against 0.25 and 2.3.
In run 1, copying into the page cache took 4.4% of the stores' cores, against under 1% in run 2. The host must back each page that a new virtual machine first touches, so that may be the run's order and not its flush size. No size between the two was run.

### What stands in the way

- **From 80,000 a second, the stores' writes.** In the last column a write and its fsync take 9 ms in the median, while the stores' threads run on 3.3 of 5 cores and the serving processes on 12.7 of 15. Eight of the 16 periods from 80,000 had a median
  over 14 ms. In those the disk wrote 450 to 590 MB/s and was 85 to 96% busy, and in the others it wrote up to 760. No trace separates its host's load from the flushes. Half of the bytes are flushes and compaction.
- **At 60,000, no single phase.** The quorum's p99 is 4 to 8 ms, and Tokio's queue, the batch and the receipt have 1 to 2 each. The stores' log threads were runnable without a core for 0.6 to 1.1 times as long as they ran, with a third of the cores idle.
- **CPU time** is 146 to 182 us a step at 100,000, or 3.2 to 4 times the limit. The serving processes have four fifths of it, in a [flat profile](step-path.md#what-stands-in-the-way).

## The final figures of release 0.4.0

[docs/benchmarks.md](../docs/benchmarks.md#post-invoice) has each run. The aged runs of `2a98562d` alternated with `02f3a14` and PostgreSQL on one machine: 2,320 MiB/s, 0.13 ms for an fsync and 0.095 ms for a round trip.
The others are of `767850a5`, on a second machine, whose host took up to 6.8 cores during some short runs. All are plain builds, measured by an author of none of the code, and every ledger matched.
Before the first run, 72 GiB of each machine's memory were written once, because [the first cluster on a new machine](#post-invoice-at-6532f3be) had waited for its host.

| Goal | Target | Runs | Result |
| --- | --- | --- | --- |
| S1 | 100,000 at p99 <= 10 ms, and 6x PostgreSQL | 70,000, 60,000, 70,000. PostgreSQL: 2,000, 16,000, 16,000. `02f3a14`: 20,000 each time, with no rate between that and 40,000 | Missed: 3.8 to 4.4x PostgreSQL's best |
| S2, us | 100; the client 30 | 175, 197, 181; 45, 51, 48 | Missed |
| S3, ms | 1.2; 2.0 | 1.22, 1.41, 1.30; 2.23, 2.33, 2.32 | Missed |
| S4 | p99 <= 10 ms; CPU within 15% | Six of ten minutes, and 35 ms in the last; 12% | The p99 is missed, and the CPU time met. One run |
| S5 | 70,000 at p99 <= 10 ms | 30,000, 30,000, 40,000 | Missed |
| S6 | 40,000; 2,000 at p99 <= 15 ms | At most 15,200, 9,900 and 19,500 completed; 87 ms on `544f3115` | Missed |
| S7 | 6x the record | 8.2 to 11.4 from 20,000 up, and 10.8 to 12.1 in the ten minutes. `02f3a14`: 10.9 to 13.2, of a record of 620 bytes instead of 425 | Missed |
| W1 | 20,000 at p99 <= 15 ms | TypeScript 14,000, 20,000, 20,000; Python 12,000 each time | Missed in Python. TypeScript met the rate twice, and once of those missed at 17,000. No peer ran beside them |
| W2, ms | 2.5 | TypeScript 3.52, 3.73, 2.46; Python 2.89, 3.34, 2.61 | Missed |
| W3, s | 0.5; 3 | At most 0.49; 2.7 | Met |
| W4 | 0.5 s; no memory | At most 0.26 s. From 10,000 to 40,000 sleepers, Python grew by 0.7 MiB, and TypeScript by 17, -4 and -7 | Met, though TypeScript's memory varies too much to show a small cost |
| T1 | 30,000, and 2x PostgreSQL | None, 2,000, 18,000; PostgreSQL 12,000, 2,000, 14,000 | Missed: 1.3x in the only run on a quiet host |

The aging took 90, 102 and 99 s, against 130, 138 and 140 for `02f3a14`. `quirelog-bench operations` was not run.

**The first version with this benchmark**, `044e039`, ran once under its own `quirelog-bench`, which has four shards, shared cores, a plain HTTP client and no aging. Two lines of that program were changed: the hot budget became 64 GiB, and saturation
no longer ended the run. Twenty-five periods of 8 s at 50,000 a second aged it. The first five had a p99 of 24 to 79 ms at 237 to 255 us, and the last completed 32,300 a second. Five of them had failed or unsent requests.
It then had a p50 and p99 of 1.4 and 3.6 ms at 2,000, 2.1 and 78 at 20,000, and 3.5 and 253 at 40,000, and completed 38,000 of 60,000. So its median was as low as today's, and what has improved since is the tail on aged ledgers.

| p50, p99 in ms | Run 3, 2,000 | Run 3, 20,000 | Run 3, 60,000 | Run 3, 100,000 | Run 2, 100,000 | Long run, minute 1 | Minute 10 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **The step** | 1.3, 2.3 | 2.3, 5.6 | 3.1, 8.7 | 5.0, 17 | 4.7, 27 | 3.1, 8.9 | 4.6, 35 |
| Of that, in the serving process | 0.92, 1.9 | 1.7, 4.8 | 2.2, 5.6 | 3.6, 14 | 3.2, 18 | 2.3, 6.4 | 3.2, 33 |
| Tokio's queue | 0.01, 0.03 | 0.01, 0.51 | 0.01, 0.92 | 0.14, 2.7 | 0.13, 3.7 | 0.01, 0.94 | 0.02, 1.3 |
| Execution | 0.09, 0.24 | 0.08, 0.22 | 0.08, 0.21 | 0.08, 0.22 | 0.07, 0.21 | 0.08, 0.21 | 0.08, 0.23 |
| Waiting for a batch | 0.01, 0.04 | 0.40, 1.4 | 0.48, 1.5 | 0.51, 2.1 | 0.51, 2.5 | 0.48, 1.5 | 0.55, 10 |
| The quorum's round trip | 0.79, 1.5 | 0.99, 2.8 | 1.3, 3.2 | 2.4, 6.8 | 2.1, 8.0 | 1.3, 3.9 | 2.1, 23 |
| Of that, a store's queue | 0.10, 0.63 | 0.21, 1.1 | 0.28, 1.5 | 0.46, 2.7 | 0.39, 2.9 | 0.27, 1.9 | 0.44, 12 |
| Of that, its write and fsync | 0.35, 0.91 | 0.38, 1.1 | 0.46, 1.5 | 0.73, 2.6 | 0.59, 2.3 | 0.43, 1.5 | 0.57, 11 |
| The floor | 0.77, 1.4 | 1.1, 2.1 | 1.3, 4.2 | 1.4, 3.5 | 1.4, 7.5 | 1.3, 4.2 | 1.6, 16 |

- **At 100,000, no single phase makes the tail.** The stores' write has a median of 0.6 to 0.7 ms, where `6532f3be` had 9. The serving processes run on 12 to 13 of their 15 cores, and have four fifths of the CPU time.
- **In the tenth minute the disk was slow for the floor too.** The stores' flush threads ran on 0.59 cores, against 0.28 in the first, with at most 0.01 cores stolen. No trace separates the flushes from the host's disk.
- **Bytes.** At 60,000 in run 3, a record of 423 bytes costs 1,191 in commit buffers, 638 in Raft entries, 436 in headers and padding, 1,430 in flushes and 53 in compaction. The first three alone are 5.4 times the record.
- **The periods at 2,000 follow the aging**, and flushed 32 to 62 kB a step. In two of three runs their p99 was higher than `02f3a14`'s: 5.3 and 6.0 ms against 3.8 to 4.4.

## Fifteen and sixty machines at `f00a4736`

**Question.** Why do 60 serving machines do only 2.4 times the work of 15, and is their tail a few slow machines? One machine cannot tell: its processes share cores and a loopback device.

Serving processes had a virtual machine of 2 cores each, and store nodes one of 4, with TLS: 15 and 3, or 60 and 12, with a shard for each store node. Each of 3 or 12 generators posted invoices to 4,167 young ledgers for 10 s at each rate.
The build had no link-time optimization. The network is a tunnel that runs on the machines' own cores, and their processors differ by up to a factor of 2. One run each; no request failed, and every ledger matched.
The limit for latency is the probe's three round trips and an fsync in the same run. Cells of three are the median machine, the 90th percentile and the last.

| | 60 machines, 24,000 a second | 60, 108,000 | 60, 180,000 | 15, 63,000 |
| --- | --- | --- | --- | --- |
| A step's p50; the worst generator's p99, ms | 5.7; 40 | 18; 100 | 42; 229 | 27; 87 |
| The probe's p50; p99 | 5.9; 29 | 14; 45 | 15; 129 | 8.5; 27 |
| Steps a second on a serving machine | 393, 509, 589 | 1,816, 2,251, 2,589 | 3,046, 3,726, 4,254 | 4,205, 5,399, 5,821 |
| Batches a second from it | 429, 553, 661 | 1,632, 2,035, 2,248 | 2,003, 2,340, 2,711 | 1,223, 1,261, 1,354 |
| Its packets a second, median | 3,400 | 9,800 | 9,600 | 5,300 |
| Its quorum round trip's p50, ms | 2.9, 3.6, 8.9 | 12, 16, 27 | 25, 33, 60 | 17, 19, 25 |
| Its cores, medians: computing; in system calls; the tunnel and interrupts; stolen; idle | 12; 5; 20; 1; 61% | 25; 11; 36; 6; 23% | 31; 12; 34; 10; 12% | 38; 10; 26; 1; 26% |
| A store machine's, likewise | 9; 7; 33; 2; 49% | 17; 9; 42; 1; 31% | 21; 10; 41; 1; 27% | 23; 12; 34; 0; 31% |
| Its disk is busy | 64% | 48% | 39% | 36% |

At a p99 of 100 ms, 60 machines did about 108,000 steps a second and 15 did 63,000: **1.7 times**, and 2.3 times at 230 ms.

**The machines are busy sending.** With twelve shards a batch holds 1.1 to 1.5 records, against 3.4 with three, so a step costs 3.1 to 5.4 packets instead of 1.3, and the tunnel takes more of a serving machine than Quirelog's own code.
**The last machines are slower ones.** The three slowest had 25 to 52% of their time stolen by their host, and less than the median's load. Slots do not move away from a machine that is only two or three times slower.

## Sixty machines after the new write path

**Question.** Does pacing a process's commits, or moving slots from slow machines, raise the 1.7 times? **These runs do not tell.** They had other machines, on which the probe's p50 was twice as long, and `f00a4736` did not run on them.
Cells are the generators' median p50 and p99 in ms, from one run. No request failed. In the first three runs one generator was out of step with the others.

| Pacing of a process's flushes | 108,000 a second | 156,000 | Packets a second on a serving machine, at 108,000 |
| --- | --- | --- | --- |
| Fixed, as before | 34, 117 | 55, 4,446 | 7,500 |
| By the store nodes written (kept) | 33, 142 | 49, 440 | 6,700 |
| That, by round trips too, and slots weighted by slowness (not kept: `047e512e`, `3643891b`) | 30, 84 | 56, 1,267 | 7,100 |
| By the store nodes written, with `9c72faea` | 44, 244 | 88, 2,165 | 7,100 |

The seconds led to [an append that was dropped after 200 ms](bug-slow-round-trip-stops-the-log.md). But the last run has that fix, and still had seconds and 15,000 retries at 156,000, where `f00a4736` had a p99 of 0.2 s at 180,000 on the faster machines.
Each store node computed for 0.93 cores there, so its one Raft thread was nearly full. **Whether overload now ends worse than before is open**, and needs both builds on the same machines.

## A million ledgers

**Question.** Does one cluster hold a million ledgers, and where does the time of its month end go? One machine had created only 130,000.

[docs/benchmarks.md](../docs/benchmarks.md#a-million-ledgers) has the workload and its results. The build was `575bd27a` with two experimental changes, pacing by round trips and slots weighted by slowness. Creating 900,000 idle ledgers took 155 s.
The month end offers 60,000 steps a second for 100 s, and 10,000 timers a second for 60 of them. It ran twice. Before the second, the store nodes got `9c72faea` and the fix below and were restarted, and the backup was turned off for lack of room
in the bucket, so the difference has several causes. Cells of three are the median machine, the 90th percentile and the last, from 6 s while the timers were due.

| | 10,000 a second | First month end | Second month end |
| --- | --- | --- | --- |
| Commits a second | 11,400 | 36,500 | 67,100 |
| Small ledgers' p50; share that failed | 11 ms; 0 | 1,016 ms; 4.7% | 59 ms; 1.2% |
| Requests that were never sent | 0 | 3.6 million | 1.6 million |
| The quorum's round trip, p50 in ms | 4.1, 4.8, 7.4 | 195, 226, 235 | 29, 61, 76 |
| A serving machine is busy | 32, 43, 64% | 54, 70, 95% | 92, 98, 100% |
| Its medians: computing; in system calls; the tunnel and interrupts; stolen | 12; 6; 14; 1% | 25; 8; 20; 2% | 43; 13; 28; 9% |
| A store node computes, in cores | 0.43, 0.46, 0.49 | 0.98, 1.06, 1.07 | 0.86, 0.96, 0.97 |
| Its queue, p50 in ms | 0.3, 0.6, 0.9 | 77, 123, 142 | 5.3, 12, 34 |

**First the serving processes waited for one thread of each store node.** That thread stayed full for minutes after the last commit, and reads of idle ledgers fell to 2,000 a second. On the saturated nodes over half of the samples were in one iterator, `SessionId::slot` and a hash lookup.
Each timer's commit had made its offloaded ledger due to return to the hot tier, up to 37,000 in a shard, and each of 60 owners' listings walked that whole list for its own slots. A shard now offers 256 at a time. With that, 900,000 ledgers were read at 23,700 a second.
No test on one machine could show it, since the cost is the product of woken ledgers and serving processes.

**Then the serving machines were busy.** A commit took 1.0 ms of a serving process's CPU time, and the tunnel half as much again. The limit at that cost is about 73,000 commits a second on 120 cores, and month end needs about 80,000; at
[45 us](#post-invoice-at-f00a4736) it would need 4 cores. The cost includes 8 million retries, 10,000 opens a second and the fleet's reports, and was not profiled. Ledgers that had outgrown the promotion threshold, which are the busiest, failed most: 6.3%.
The slowest timers were 104 s late, because refused workflow tasks back off.

The first step of an idle ledger had a p99 of 6.9 s against a limit of about 0.2 s, one GET at the bucket's p99. The serving machines were 41% busy and the store nodes 54%. Large ledgers, which also read the bucket, slowed to 3.1 s, and the
stand-in answered some requests with errors after 9 to 13 s. So that run probably measured the one machine that stood in for the bucket, which was not sampled.

Two imports or clones of the setup failed because the control group had removed their process as slow, on machines with heavy steal time.

## Sixty machines, three builds

**Question.** Does overload end worse than at `f00a4736`, and what fills the Raft thread? The machines and the workload are those [above](#fifteen-and-sixty-machines-at-f00a4736), but all rows ran on one set of machines, once each.
Cells are the generators' median p50, their median p99 and the worst p99, in ms. No request failed. A refused step returns after 1 to 2 s, so a p99 of seconds means that over 1% were refused once.

| Sixty machines | 108,000 a second | 156,000 | 204,000 | Retries at 204,000 |
| --- | --- | --- | --- | --- |
| `544f3115` | 18, 56, 96 | 45, 620, 804 | 47, 331, 755 | 1,991 |
| With [the changes for month end](month-end.md), without link-time optimization | 21, 71, 118 | 37, 108, 183 | 48, 1,341, 4,506 | 40,213 |
| `f00a4736`, without it | 26, 116, 224 | 53, 239, 1,983 | 67, 280, 3,365, without one generator that had stopped as saturated | 18,825 |
| The changes with it, an hour later. **Unchecked:** a timeout ended six generators before their audits | 17, 68, 167 | 25, 167, 214 | 32, 226, 2,871, from nine generators | 11,503 |
| Four clusters of fifteen | | | | |
| `544f3115` | 11, 28, 73 | 22, 70, 81 | 21, 105, 163 | 1,301 |
| With the changes, without link-time optimization | 12, 51, 58 | 16, 49, 65 | 21, 132, 216 | 3,644 |
| With the changes and with it, an hour later | 10, 43, 57 | 14, 40, 92 | 17, 70, 184 | 1,722 |
| `f00a4736`, without it | 14, 42, 63 | 21, 66, 135 | 30, 126, 321 | 4,256 |

**The Raft thread was not full.** The 0.93 cores were those of two runtime threads, which also serve the network. At 156,000 a second the Raft task had 0.54 cores, in the new build and in `f00a4736` alike. Of that, votes took 0.16, applying 0.14 and
the pruning of commit buffers 0.04. A serving machine was 88% busy in both: 30 to 33 computing, 11 to 12 in system calls, 32 to 34 in the tunnel and 11 to 12 stolen. Up to 156,000 the new build is no worse than `f00a4736`. At 204,000 it had twice the retries in its one checked run, and `544f3115` a tenth; single runs do not show which build ends worse there.
Sixty machines did 2.8 times the work of fifteen at a median p99 of 100 ms, against a target of 3.5.

## A million ledgers, again

**Question.** Where does the time go with real sizes, the backup on, and the bucket on 16 machines? [docs/benchmarks.md](../docs/benchmarks.md#a-million-ledgers) has the results. The machines were not those of the first run, so the two cannot be compared.
Cells of three are the median machine, the 90th percentile and the last.

| | 10,000 steps a second | With 2,000 wakes a second | Month end | The fleet, 20,000 a second |
| --- | --- | --- | --- | --- |
| Small ledgers' p50; p99, ms | 7.2; 24 | 61; 3,928 | 88; 34,374 | 8.7; 46 |
| The limit | The floor's p50 was 8 ms | One GET: 30; 200. Wakes took 250; 2,329 | 25 ms at p99 | The floor: 8.7; 34 |
| Commits a second | 11,500 | | 75,200 | 23,200 |
| A serving machine is busy, % | 31, 43, 60 | 83, 96, 99 | 92, 97, 99 | 50, 60, 72 |
| Its medians: computing; in system calls; the tunnel, the bucket's router and interrupts; stolen | 12; 5; 13; 0 | 16; 22; 35; 10 | 44; 13; 26; 9 | 19; 8; 20; 1 |
| A store machine is busy, % | 53, 58, 60 | 60, 61, 63 | 73, 75, 76 | 62, 64, 68 |
| A bucket machine is busy, % | 4, 5, 6 | 31, 35, 36 | | 4, 6, 16 |

**Wakes wait for the serving machines, and no longer for the bucket.** Each received 72 MB/s, and spent 57% of its time on that in the kernel, the tunnel and the router. Ledgers of 30 MiB are 12% of the wakes and four fifths of the bytes, because they are read whole.
That rule was chosen on an idle process without a limit on bandwidth. Reading them whole only while the process has spare CPU time is the next thing to try.

**Month end waits for the serving machines too.** A commit took 0.89 ms of the process and 1.5 ms of the machine, so 120 cores carry about 80,000 a second, and month end needs 80,000 to 90,000.
The last machines were those with more work: the process with the longest queue of workflows refused 760 requests a second, against a median of 17. The Raft task had 0.70 cores, of which the pruning of commit buffers took 0.12.
It visits every buffered session on each tick, so it grows with a backlog.

## Post invoice at `99929255`

This build has the bug fixes of 0.5.0 and none of its speed work. It alternated three times with `7f83ac94` on one machine, with the layout [above](#post-invoice-at-f00a4736) and 8 s a rate. No request failed, and every ledger matched.
An asterisk marks a period in which the host took 1.7 to 4.6 cores.

| | `7f83ac94` | `99929255` | Limit |
| --- | --- | --- | --- |
| Aging, s | 125, 104, 90 | 108, 106, 140 | 23 |
| p99 at 20,000 a second, ms | 5.3, 7.6, 11 | 5.4, 11, 11\* | |
| At 60,000 | 28\*, 19, 7.7 | 8.2, 13, 26\* | |
| At 100,000 | 1,560\*, 44, 20 | 26, 54, 45\* | |
| CPU time a step at 60,000, us | 202\*, 168, 172 | 178, 184, 189\* | 45 |
| At 100,000 | 165\*, 145, 152 | 154, 157, 154\* | 45 |

In the periods without an asterisk the fixes cost 5 to 6% of the CPU time, nearly all of it in the serving processes. The next table is the first run of `99929255`. The cores' shares are from `/proc/stat`, and include the warm-up of 1 s.

| p50, p90, p99 in ms | 20,000 a second | 60,000 | 100,000 |
| --- | --- | --- | --- |
| **The step** | 2.2, 3.2, 5.4 | 3.0, 5.0, 8.2 | 6.3, 15, 26 |
| Of that, in the serving process | 1.7, 2.7, 4.3 | 2.1, 3.2, 5.7 | 4.8, 13, 24 |
| Tokio's queue | 0.01, 0.08, 0.49 | 0.01, 0.24, 0.95 | 0.16, 0.83, 2.9 |
| Execution | 0.08, 0.13, 0.21 | 0.07, 0.12, 0.20 | 0.07, 0.12, 0.22 |
| Waiting for a batch | 0.39, 0.88, 1.4 | 0.48, 0.97, 1.5 | 0.57, 1.5, 5.3 |
| The quorum's round trip | 0.95, 1.5, 2.7 | 1.3, 2.0, 3.8 | 3.1, 9.1, 17 |
| Of that, a store's queue | 0.20, 0.48, 0.97 | 0.26, 0.59, 1.5 | 0.53, 2.2, 8.5 |
| Of that, its write and fsync | 0.36, 0.57, 0.97 | 0.41, 0.68, 1.4 | 0.58, 1.2, 3.3 |
| The receipt | 0.04, 0.14, 0.77 | 0.05, 0.18, 1.2 | 0.09, 0.60, 2.8 |
| Serving cores: computing; in the kernel; idle | 17; 6; 77% | 43; 10; 46% | 74; 8; 18% |
| Store cores: computing; in the kernel; idle with disk I/O pending; idle | 17; 23; 23; 37% | 32; 21; 21; 26% | 43; 19; 21; 17% |

The slowest 1% are no particular ledgers: the ten busiest have 9% of all steps, and 9 or 10% of those. Half of them lie in 2% of the 10 ms windows, so the tail is still stalls, mostly in the quorum's round trip.

## A million ledgers at `d70ffc8e`

**Question.** With the [waste of overload](month-end-waste.md) removed on one process, what binds month end and the wakes at full size? One machine cannot show costs that grow with the product of ledgers, serving processes and shards, nor those of a real network.
The smallest cluster that carries 60,000 steps a second is the target's: 60 serving machines and 12 store machines.

One run, without link-time optimization, with TLS, the backup, 16 shards in three zones and the bucket on 14 machines. It has none of the later changes to clients, batches and steps. The audit of the 80,000 active ledgers passed, and every timer fired.
Cells of three are the median machine, the 90th percentile and the last.

| | 60,000 steps/s, before the timers | With 10,000 timers a second | Limit |
| --- | --- | --- | --- |
| Small ledgers' p50; share that failed | 37 ms; 1.3% | 80 ms; 0.7% | The day's p50 was 9.8 ms |
| Commits a second; a serving process's CPU time for each | 62,400; 940 us | 72,200; 853 us | 45 us |
| A serving machine is busy, % | 87, 95, 97 | 84, 96, 98 | |
| Its medians: computing; in system calls; the tunnel and interrupts; stolen | 39; 13; 19; 8% | 39; 13; 19; 8% | |
| The most that a host stole of a serving machine; of a store machine | 42; 45% | 47; 50% | |
| Batches a second from a serving machine; its commits | 1,040; 1,050 | 1,080; 1,190 | |
| A store node computes, in cores | 0.66, 0.72, 0.76 | 0.86, 0.92, 1.04 | Its one Raft task: 1 |
| The stores' queue, p50 and p99, at most | 1.5; 200 ms | 10; 200 ms | |
| Calls a second that a process repeats through the leader; their p50 and p90, at most | 4; 0.5 and 1 s | 90; 1 and 10 s | |

**Month end still collapsed.** 55,000 requests failed, 1.1 million were never sent, timers were 18 s late at p99, and the backup fell 48 s behind. The waste was gone: a process dispatched 181 workflows a second for 172 opens.

- **Before the timers, the slowest serving machines bind.** The median one refused nothing, and the last 454 requests a second.
- **With the timers, the store nodes' Raft tasks bind.** Each node has four cores and one such task. On the busiest node and on the two with the most steal time the queue's median was 50 to 75 ms, and leadership moved 51 times in three minutes.
  On one node that task ran 66% of the time: 22 applying, 13 voting, 6 listing due sessions and 4 pruning commit buffers.
- The watchdog still replaced 16 to 31 workers a second in the median process. Steal time is invisible to its check of the run queue.
- The control group removed processes as slow 24 times in 13 minutes, on ten machines. One removal failed a clone, which ended the creation of the samples, so the wakes did not run.

## A million ledgers after the speed work

**Questions.** Do month end and the wakes meet their targets at full size with all changes? And does overload on sixty machines end worse than at `544f3115` and `7f83ac94`, when the builds alternate on the same machines?

The build was a plain release build of `bf7dc207`, with the layout of the last section, in one run. All 1,000,000 ledgers matched afterwards. **The machines were others, and faster:** creating the idle ledgers took 116 s instead of 162, the day's median was 6.1 ms instead of 9.8,
and the hosts stole less. So this table does not say how much of the difference is the build's. `7f83ac94` was to run on the same machines, but its setup failed with `overloaded` after 377,000 ledgers, and there was no time for a second attempt.

| | 60,000 steps/s, before the timers | With 10,000 timers a second | Target or limit |
| --- | --- | --- | --- |
| Failed; never sent | 0; 0 | 0; 0 | 0 |
| Small ledgers' p50; p99, ms | 14; 255 | 19; 198 | A p99 of 72, twice the day's |
| Those that had outgrown the hot tier; large ones: p99 | 74; 288 | 947; 342 | |
| Timers' lateness, p50; p99; worst | | 0.02; 1.1; 3.9 s | 5 s at p99 |
| The backup's greatest age | 8 s | 20 s | 10 s |
| Commits a second; a serving process's CPU time for each | 69,200; 634 us | 89,000; 580 us | 45 us |
| A serving machine is busy, % | 65, 84, 92 | 71, 91, 98 | |
| Its medians: computing; in system calls; the tunnel and interrupts; stolen | 28; 9; 15; 5% | 34; 10; 15; 5% | |
| Its commits a second | 1,110, 1,520, 2,660 | 1,510, 1,900, 2,650 | |
| Its batches a second | 1,000, 1,160, 1,260 | 1,300, 1,410, 1,530 | |
| Its refusals a second | 0, 1, 123 | 0, 5, 41 | |
| A store node computes, in cores | 0.54, 0.57, 0.58 | 0.67, 0.72, 0.72 | 1 |
| Calls a second that a process repeats through the leader | 0, 0, 3 | 0, 0.05, 0.1 | |
| The upper bounds of p50, p90 and p99 in ms: admission | 0.01, 0.01, 75 | 0.01, 0.01, 75 | |
| Tokio's queue | 0.01, 2, 30 | 0.01, 4, 30 | |
| Execution | 0.25, 1, 6 | 0.25, 1, 3 | |
| Waiting for a batch | 3, 8, 20 | 4, 10, 20 | |
| The quorum's round trip | 6, 15, 75 | 8, 30, 75 | The network's least: 2 |
| Of that, a store's queue | 0.6, 3, 20 | 1, 6, 50 | |

**Month end no longer collapses, and its p99 and the backup's age are still missed.** What stands in the way:

- **The last serving machines are full while the median one has 29% idle.** The busiest commits 1.8 times as much as the median, and hosts stole up to 30%. Slots are balanced by count, and move only when a process is removed as slow, which happened twice during the peak.
- **CPU time** is 13 times the limit. Neither design halved it: [a cold ledger's step](cold-step.md) gained about 11% on a saturated process, and [fuller batches](fuller-batches.md) at most a tenth. A batch still holds little more than one commit.
- The backup's lag and the outgrown ledgers' p99 were not traced.

| 20,000 wakes at 2,000 a second, from empty caches | p50, ms | p99 | Target |
| --- | --- | --- | --- |
| All sizes | 76 | 342 | 250 |
| 128 KiB; 1 MiB; 6 MiB | 58; 65; 85 | 270; 304; 380 | 250 |
| 30 MiB; 150 MiB | 168; 172 | 420; 412 | 250 |
| 400 MiB | 210 | 362 | 1,000 |
| Warm small ledgers, before; meanwhile | 5.5; 6.6 | 29; 60 | 1.5 times |
| Warm outgrown ledgers | 5.1; 6.2 | 61; 573 | 1.5 times |

The whole cluster made 63,800 GETs of 14.7 GiB meanwhile, which includes the fill of the active ledgers' local copies: 1.5 GB/s, where 0.4.0 read 4.3. One GET has a p99 of 200 ms, so the smallest ledgers are 70 ms above the limit. The larger ones need dependent reads ([wake-cost.md](wake-cost.md)).
Creating the samples [failed three times](bug-clone-fails-when-its-owner-is-removed.md) before it ran with fewer clones at once.

**A caveat on the figures from one machine** in the entries of this work, from `month-end-waste.md` to `wake-cost.md`. Their optimized builds shared incremental compiler caches through hard links, which rustc overwrites in place. That showed as link errors, and a build
may have contained another's unfinished change. The figures here and in [figures-of-0.5.0.md](figures-of-0.5.0.md) are from clean builds.

### Overload on sixty machines

The three builds ran in turn on those machines, three times each, and the million ledgers ran after the first two runs. Each run had a new cluster of twelve shards without zones, and ten generators of its own build with 5,000 young ledgers each, for 8 s a rate.
No request failed, and every ledger matched. Cells have one value for each run.

| | `544f3115` | `7f83ac94` | `bf7dc207` |
| --- | --- | --- | --- |
| 156,000 a second: the median generator's p99, ms | 73, 68, 80 | 86, 69, 46 | 83, 72, 44 |
| 204,000: completed, thousands a second | 193, 180, 165 | 195, 202, 194 | 202, 203, 203 |
| The median generator's p99 | 100, 122, 235 | 85, 82, 92 | 65, 113, 56 |
| Retries | 1,587, 2,443, 15,349 | 423, 0, 0 | 0, 645, 0 |
| 280,000: completed | 231, 242, 208 | 273, 211, 246 | 278, 278, 278 |
| The median generator's p99 | 589, 1,619, 1,913 | 131, 3,619, 239 | 82, 80, 62 |
| The worst generator's | 1,141, 1,750, 3,820 | 1,345, 4,829, 636 | 124, 382, 91 |
| Retries | 7,661, 4,437, 8,722 | 5,169, 7,830, 774 | 0, 0, 0 |

**Overload did not end worse in 0.4.0 than at `544f3115`.** One build's retries vary tenfold between runs, so [the single runs that raised the question](#sixty-machines-three-builds) showed little, and here `544f3115` had more at 204,000 in every run.
**The new build carries 280,000 steps a second, which overloads both others.** Its own limit was not reached, so these runs do not show how it ends beyond that.
