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
