# The figures of release 0.5.0

This compares `bed8e5d0` ("0.5.0") with release 0.4.0 (`7f83ac94`). Wakes fetch a quarter of the bytes, and post invoice is unchanged. **Month end is not settled, and overload has a cost:** the goodput and the median latency are worse.
Later commits, among them [the store's changes](store-at-month-end.md) and [whole reads for serial steps](wake-cost.md#steps-whose-reads-are-serial), were not measured.

## Method

Both were plain `cargo build --release` builds. They ran alternately, 0.4.0 first, three times each, on a virtual machine with 32 AMD EPYC cores that ran nothing else. 90 GiB of its memory had been written once.
Each build was driven by its own `quirelog-bench`, except for the wakes, which used that of 0.5.0. A cell lists the runs in their order, and no run is omitted.

**Only the first pair had a fairly quiet host.** The machine's cores waited 94, 786 and 439 s for the host in the runs of 0.4.0, and 6, 170 and 427 s in those of 0.5.0. So the noise favours 0.5.0 in the first two pairs.

The first four commands ran at the same time, the first two on one disk. The last ran after them. `RUST_BACKTRACE` was 0.

```sh
timeout 195 taskset -c 4-7 quirelog-bench million --cpus 0-3 --servers 1 --server-threads 1 --shards 1 --idle-ledgers 15000 --small-ledgers 1300 --max-small-size 256KiB \
    --large-ledgers 16 --large-sizes 32MiB --rate 170 --phases create,timers,month-end --timers 15000 --due-in 60s --due-period 30s --peak-rate 2500 --peak-margin 10s &
taskset -c 14-17 quirelog-bench million --binary BUILD --cpus 8-13 --servers 1 --server-threads 2 --shards 1 --server-arg=--fill-rate=8738KiB --idle-ledgers 100 \
    --small-ledgers 300 --max-small-size 256KiB --large-ledgers 2 --large-sizes 30MiB --rate 170 --steps-per-report 0 \
    --samples 600 --sample-sizes 128KiB:35,1MiB:35,6MiB:12,30MiB:12,150MiB:5,400MiB:1 --wake-rate 33 --phases create,samples,wakes &
taskset -c 24-26 quirelog-bench post-invoice --cpus 18-23 --parent-dir /dev/shm --servers 1 --shards 1 --server-threads 3 --ledgers 1 --aging-steps 0 \
    --warmup 500ms --duration 3s --rates 10000,15000,20000,25000,30000,40000 &
taskset -c 29-31 quirelog-bench overload --cpus 27-28 --parent-dir /dev/shm --servers 1 --shards 2 --stores 1 --server-threads 1 \
    --warm-up 10s --duration 6s --loads 5 --client rust-retrying --abuses &
wait
taskset -c 20-31 quirelog-bench post-invoice --cpus 0-19 --aging-steps 4000000 --warmup 1s --duration 6s --rates 20000,60000,80000,100000
```

A run had five minutes, so the aging is 4 million steps instead of 10. **Three commands reached their timeout before their check, and have no figure:** both third runs of month end, and the second run of post invoice with 0.4.0.
All others checked every ledger, and passed.

## Against the targets

| Row | Target | 0.4.0 | 0.5.0 | Verdict |
| --- | --- | --- | --- | --- |
| M3, on one thread | No error, p99 <= 25 ms, timers <= 5 s late | p99 73 ms, and 32 s with 19,665 requests unsent; timers 0.4 and 1.9 s | p99 82 and 90 ms; timers 0.2 and 0.4 s | The p99 is missed. The backup's lag and the day's p99 were not recorded |
| M3's CPU time per commit | Half | 278 and 383 us | 284 and 282 us | Missed |
| M1, one process's share | p99 <= 250 ms; <= 1 s above 300 MiB; warm p99 <= 1.5x | 212 to 237 ms; 0.33 s; 0.9 to 2.1x | 182 to 192 ms; 0.23 s; 1.0 to 1.3x | Met at this size, on loopback. 0.4.0 also met it in two runs |
| O1, batches for 6 s | 90% of the capacity; a normal p99 5 s later | 141 to 162% of a capacity that was measured too low | 96 to 107%; 10 to 80 times the p99, 3 s later | The share is met. The recovery is not shown |
| S6 | 40,000 steps/s | At most 9,900 to 14,800 | At most 10,400 to 18,000 | Missed |
| S1 | 100,000 steps/s at p99 <= 10 ms | 80,000 in the quiet run | 80,000 in the quiet run | Missed: 14 ms at 100,000 |
| S2 | 100 us; the client 30 us | 162; 43 for the whole generator | 159; 44 | Missed. [The client alone](past-saturation.md#the-clients-cpu-time) was not measured here |
| S3 at 20,000 | p50 <= 2.0 ms | 2.25, 2.41 | 2.44, 2.45, 5.95 | Missed |

## Month end

One serving thread gets 2,500 steps and 500 timers a second, which is about 3,900 commits. Latencies, commits and opens are those while the timers are due.

| | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| Failed requests | 0, 0 | 0, 0 |
| Unsent requests | 0, **19,665** | 0, 0 |
| Retries | 0, 259,536 | 0, 0 |
| Small ledgers' p50, ms | 26.5, 97.5 | 20.6, 23.0 |
| Their p99 | 73, **32,473** | 82, 90 |
| Large ledgers' p99 | 82, 33,882 | 85, 93 |
| Timers' lateness, p50 in ms | 66, 1,561 | 21, 39 |
| Its p99 | 377, 1,941 | 214, 405 |
| Commits a second | 3,890, 2,709 | 3,860, 3,888 |
| CPU per commit, us | 278, 383 | 284, 282 |
| The same before the timers | 434, 438 | 412, 411 |
| Opens | 16,356, 15,121 | 18,187, 18,188 |

This load takes a whole core with either build. So the collapse of 0.4.0's second run may be due to its noisier host, and does not prove a gain.
In the third pair, both were saturated when the timeout stopped them. The last two unchecked seconds had a p50 of 0.15 s and a slowest step of 17 s with 0.4.0, and 0.6 to 0.8 s and 0.9 s with 0.5.0.

## Wakes

600 wakes at 33 a second, which is a sixtieth of the target's rate. Six of them are of 400 MiB. None failed.

| | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| First step's p50, ms | 44, 44, 60 | 42, 45, 49 |
| Its p99 | 223, 237, 212 | 182, 185, 192 |
| The slowest of 400 MiB | 309, 327, 228 | 228, 196, 215 |
| Warm small ledgers' p99 before, ms | 6.7, 4.5, 11.1 | 3.8, 5.1, 9.6 |
| During the wakes | 6.3, 5.6, 23.1 | 4.8, 5.3, 10.0 |
| GETs | 1,502, 1,384, 1,561 | 1,618, 1,806, 1,821 |
| Their MiB | 1,260, 1,257, 1,243 | **329, 331, 333** |

## One busy ledger

This ran while the other clusters created their ledgers. No request failed. A dash is a rate that was skipped after saturation.

| Offered steps/s | Build | Completed | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 10,000 | 0.4.0 | 10,048, 10,018, 9,895 | 8.2, 1.1, 16 | 26, 3.8, 53 |
| | 0.5.0 | 10,037, 10,031, 9,765 | 2.1, 4.4, 21 | 4.7, 20, 77 |
| 15,000 | 0.4.0 | 13,947, 14,842, 7,843 | 127, 6.4, 362 | 239, 55, 3,045 |
| | 0.5.0 | 15,113, 14,473, 10,355 | 9.3, 93, 312 | 75, 120, 899 |
| 20,000 | 0.4.0 | -, 12,212, - | -, 283, - | -, 1,938, - |
| | 0.5.0 | 17,456, 18,030, - | 304, 247, - | 386, 329, - |

The ranges overlap. Past saturation, 0.5.0's p99 stayed under 1 s, where that of 0.4.0 reached 1.9 and 3.0 s.

## Overload

Five times the measured capacity for 6 s, from the Rust client with its default retries. No request failed with either build.

| | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| Measured capacity, before / after | 6,462 / 6,279, 10,383 / 8,246, 5,033 / 5,290 | 13,888 / 13,094, 12,075 / 13,495, 8,105 / 7,618 |
| Offered steps/s | 32,308, 51,914, 25,166 | 69,442, 60,377, 40,525 |
| Completed, % of the capacity | 148, 162, 141 | 96, 107, 100 |
| That in steps/s | 9,400, 15,100, 7,300 | 13,000, 13,700, 7,900 |
| Within 500 ms, % of the capacity | 117, 95, 72 | **8, 9, 11** |
| p50, s | 6.7, 8.1, 7.4 | 15.7, 12.5, 15.4 |
| p99, s | 18, 23, 20 | 29, 23, 29 |
| Drain, s | 15, 21, 17 | 29, 24, 30 |
| Serving CPU per step, us | 99, 78, 133 | 84, 82, 139 |
| p99 at half the capacity before, ms | Not reported | 16, 7.8, 21 |
| The same from 3 s after the phase | Not reported | 835, 629, 200 |

- **The two builds did not get the same load.** 0.4.0 completed 1.4 to 1.6 times the capacity that its benchmark had measured, so it was offered about 3.5 times what it completed, against 5 times. The cause of that low measurement was not looked for.
  The longer latencies and drain of 0.5.0 are at least partly due to that, and to the load that its benchmark adds after the phase.
- **The collapse to 21% of [past-saturation.md](past-saturation.md#results) did not recur with 0.4.0.** That was `99929255` on a loaded machine, for 8 s, with a retry timeout of 8 or 10 s.
- The lower goodput is the known cost of sending the oldest call first.

## Post invoice

No request failed. The second run of 0.4.0 has no figure, so its cells have the first and the third. Its unchecked p99 was 12 ms at 20,000 and 39 ms at 60,000, while the host took 2 and 6 cores.

| Steps/s | Build | Completed | p50, ms | p99, ms | Serving CPU, us | Stores' | Generator's | Steal, cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 20,000 | 0.4.0 | 20,093, 20,004 | 2.25, 2.41 | 5.2, 5.9 | 182, 188 | 107, 107 | 77, 80 | 0.00, 0.00 |
| | 0.5.0 | 20,070, 20,050, 20,022 | 2.44, 2.45, 5.95 | 5.8, 5.2, 14 | 194, 196, 225 | 107, 111, 96 | 81, 83, 70 | 0.01, 0.01, 3.2 |
| 60,000 | 0.4.0 | 59,939, 59,658 | 2.9, 8.1 | 8.2, 68 | 135, 145 | 42, 41 | 47, 47 | 0.01, 4.0 |
| | 0.5.0 | 60,007, 59,845, 59,934 | 3.0, 26, 12 | 8.0, 94, 25 | 136, 150, 151 | 42, 35, 38 | 51, 41, 44 | 0.01, 8.9, 4.8 |
| 80,000 | 0.4.0 | 79,755, 80,059 | 3.3, 19 | 9.8, 135 | 126, 135 | 36, 31 | 43, 40 | 0.01, 6.3 |
| | 0.5.0 | 79,896, 61,329, 79,933 | 3.5, 651, 13 | 9.7, 4,047, 27 | 122, 141, 137 | 36, 32, 34 | 44, 47, 43 | 0.01, 10, 3.7 |
| 100,000 | 0.4.0 | 99,813, 63,644 | 3.8, 61 | 15, 2,910 | 114, 139 | 31, 36 | 41, 46 | 0.01, 5.1 |
| | 0.5.0 | 99,838, -, 99,445 | 3.8, -, 22 | 14, -, 65 | 114, -, 127 | 31, -, 28 | 44, -, 39 | 0.01, -, 4.3 |

0.4.0 retried 1,743 and 64,381 requests in its last run, at 80,000 and 100,000, and 0.5.0 retried 1,826 in its second, at 80,000.
In the quiet pair, the builds' total CPU times are within 2% from 60,000 on. At 20,000, the serving processes of 0.5.0 took about 5% more in the two quiet periods of each build.
Its 80,000 within 10 ms is no gain over the 70,000 published for 0.4.0: the ledgers were younger, and 0.4.0 reached it too.
