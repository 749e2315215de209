# The local copy of large ledgers

## Problem

In the fleet workload, large ledgers had 7 times the p99 of small ones, and 12% of all steps missed a page of a bulk pack.
The misses were leaves of indexes on random keys, so no warm set could hold them. The disk cache was a 4 GiB ring that
started empty and took only blocks that a step had already waited for. One busy 84 MiB ledger read 477 MiB of its own uploads
back in 20,000 steps. Small ledgers missed too, because hot packs were cached in memory only.

The old benchmark hid most of this: its keys were sequential and its indexes were built in one pass. No test counted the
GETs after a promotion.

## Design

| Question | Choice | Alternatives |
| --- | --- | --- |
| Layout | One sparse file per pack, with blocks at their offsets in the pack. Deleting is an unlink, evicting a hole, and the size is `st_blocks` | A ring or a log of segments needs an index of its own, a cleaner for dead packs, and a rewrite to erase a deleted ledger. Not built |
| Crash safety | No fsync. A trailer lists the blocks, and each is checked against the pack's index when read | A journal would only make the trailer exact, and the check is needed anyway |
| Size | At most four times the space that is still free, so N processes on one disk converge to 4 / (4N + 1) each | A share of the disk overcommits it with two processes. A fixed reserve gives everything to the first |
| Reads in the VFS | `preadv2` with `RWF_NOWAIT`. A page that needs the device rolls the step back, as any miss does | A blocking read lets a hung disk stop every worker. Polling would burn the 120 us that the device takes. Not built |
| Eviction | The lowest use count first. Counts halve each time that the cache turns over, and a merge's output inherits them | See below |
| Fill order | The pack with the most misses per absent byte | By B-tree: a block of a ledger that grew by inserts mixes the pages of many trees, so that would fetch the same blocks |
| Fill budget | Equal shares of one rate, halved while reads are slow | A central allocator would lend unused shares. A failover spreads over all survivors, so there is little to lend |

## Results

Three serving processes, 600 small ledgers and 18 of 128 MiB, half with random keys, at 1,000 steps/s without reports or batches, with
32 MiB of memory cache. Each run starts with empty caches and measures from second 35 to 63. The two versions alternated three times on
a quiet 32-core machine, with the three scenarios running side by side. All audits passed. The new version includes other
changes, so only the ratios and the GETs belong to this one.

| | 0.1.0 | Local copy |
| --- | --- | --- |
| Disk holds everything: small p99, ms | 20.1, 19.3, 19.8 | 5.0, 4.3, 4.0 |
| Large p99, ms | 154, 145, 157 | 5.2, 4.2, 4.2 |
| GETs per step; bytes | 0.09-0.13; 12-15 KB | 0; 0 |
| Disk holds a quarter: large p50, ms | 28.9, 27.6, 27.1 | 13.8, 16.0, 17.0 |
| Large p99, ms | 205, 215, 208 | 174, 179, 184 |
| GETs per step | 0.26-0.28 | 0.24 |
| After `kill -9`: moved large ledgers' p99 in the first 2 s, ms | 843, 1,037, 710 | 230, 374, 338 |
| The same from 10 to 30 s | 395, 204, 231 | 3.9, 3.9, 3.7 |
| Unmoved small ledgers' p99 in the first 10 s, over their baseline | 10.5, 18.2, 7.9 | 2.1, 1.7, 1.5 |

The last row misses the target of 1.5 in two runs; here two survivors take a third of the fleet. 0.1.0 was still prefetching in the first scenario,
at 4 MiB/s. Ledgers of 6 GiB and separate machines were not run, and the kernel held every file in memory.

### What each part gained by itself

The same workload at 500 steps/s on 200 small and 12 large ledgers, one run each, with one part switched off. The machine's load
average was 75 to 160 on 32 cores, so only counts are given. They are per 100 commits, from second 30 or 40 on.

| | Rollbacks for a miss | Demand GETs | Reads of the hot tier |
| --- | --- | --- | --- |
| 0.1.0 with a large cache | 16.5 | 8.4 | 7.4 |
| Everything on | 0.01 | 0 | 0.07 |
| Without filling | 9.2 | 16.3 | 0 |
| Without reads in the VFS | 19.2 | 0 | 0 |
| Without hot packs on disk | 5.0 | 0 | 5.9 |
| A quarter of the disk, 0.1.0 | 16.7 | 23.5 | 6.1 |
| A quarter, hot blocks ranked like bulk blocks (the first version) | 15.2 | **25.9** | 5.3 |
| A quarter, hot blocks only in free room, no use counts | 15.6 | 24.7 | 6.5 |
| A quarter, as shipped | 15.4 | 21.9 | 7.5 |
| The minute after a failover, 0.1.0 | 20.8 | 7.7 | 13.4 |
| The same, as shipped, two runs | 0.7, 0.6 | 1.7, 2.2 | 0 |

With uniformly random keys no policy can do much with a quarter of the disk. The fleet's runs are too short to promote much, so
writing through was measured on one 84 MiB ledger with random keys, over 20,000 steps that uploaded about 300 MiB:

| | GETs | MiB |
| --- | --- | --- |
| 0.1.0 | 6,049 | 477 |
| Neither writing through nor filling | 7,300 | 429 |
| Filling only | 2,711 | 384 |
| Both | 0 | 0 |

## Trade-offs

**Compressed against plain blocks.** `measure_local_copy` reads random pages of a 128 MiB ledger from the cache and from the plain
file, in the development profile at a load average of 100. The plain read is a lower bound, since it verifies nothing.

| | Disk, random and sequential keys | Median in the kernel's cache | Median from the device |
| --- | --- | --- | --- |
| Plain pages | 128 and 125 MiB | 3 us | 123-137 us |
| **Compressed blocks** | 55 and 39 MiB | 16-19 us | 186-249 us |

A step reads a few such pages, so compression costs it about 50 us of 2 ms. It fits 2.3 to 3.2 times as much on the disk and
in the kernel's cache, needs no decompression while filling, and is covered by the hashes that the manifest already has.

**Filling eagerly against on evidence.** 48 ledgers of 32 MiB at 20 steps/s for a minute, from empty caches:

| Misses before a session is filled | Bulk misses per 100 commits | GET bytes per step |
| --- | --- | --- |
| 1 | 1.9 | 463 KB |
| **16** | 1.6 | 446 KB |
| 128 | 16.8 | 49 KB |

The first two do not differ, since every ledger of this workload soon has 16 misses. What 16 saves on a ledger that is looked up
only once was not measured. At 128 the steps pay ten times the misses for a ninth of the bytes.

**Backing off.** Sixty empty processes start together in simulated time, on a link of 20 MiB/s, a tenth of the fleet's (`measure_local_copy`):

| Budget | Use of the link | Demand reads, p50 | p99 |
| --- | --- | --- | --- |
| No filling | 18% | 33 ms | 145 ms |
| Half the link | 52% | 34 ms | 142 ms |
| 2.5 times the link, without backing off | 92% | 1,200 ms | 1,400 ms |
| **The same, backing off** | 81% | 47 ms | 177 ms |

**Hedging against request cost**, from `measure_reads`, at 30 ms median and 200 ms p99:

| Share of reads that are sent twice | 0 | 0.05 | **0.1** | 0.25 | 0.5 | All, after 10 ms |
| --- | --- | --- | --- | --- | --- | --- |
| p99, ms | 197 | 156 | 132 | 117 | 114 | 96 |
| GETs per read | 1.00 | 1.05 | 1.10 | 1.24 | 1.48 | 1.92 |

The first tenth buys 65 ms, and the next 14% of requests 15 ms. A warm ledger sends none, so the share stayed.

**A standby copy on a second process** was not built. It doubles the disk and the GETs of every promotion, to save the seconds or minutes of
filling after a failure. A process that restarts gets its former slots back instead. The control group's leader remembers
them only in memory, so a restart of the stores too loses the match between disks and slots.

## What went wrong

- The first controller compared latency with the lowest that it had seen. The benchmark reads at 1 ms before it sets 30 ms, so filling
  stayed at its minimum, and after 80 s the ledgers were still cold. The baseline now has a floor, and rises while filling has all but stopped.
- Filling began during a failover's first steps, and had fetched 2.5 to 8.4% of a 128 MiB ledger before its first commit, in the runs of the
  first table (0.1.0: 1.6 to 2.8%). It now waits two seconds, and two later runs of the smaller workload fetched 0.6 and 0.4%.
- Hot blocks displaced bulk blocks from a small disk, and made it worse than 0.1.0.
- Writes that found the queue full were dropped, so a writer that outran the disk lost half of a pack. An upload now waits, once, for up to 200 ms.
- tmpfs refuses `RWF_NOWAIT`, so every read from it rolled back. There one thread at a time now reads normally, and a hang of such a file system holds that step.
- After a restart the filler could download blocks before the directory had been read. A test that failed in a third of its runs showed it.

## On separate machines, with pruning

Three serving processes, three store nodes and bulk storage each had a virtual machine of 2 cores and 8 GiB, with TLS. There were 2,350 small ledgers and 150 large ones, of 300 and 600 MiB and
one of 6 GiB: 72 GiB in all, and 11 to 12 GiB on each process's disk, beside about 6 GiB of the kernel's cache. 0.1.0 created and aged them. The same data was then upgraded, so every run had rows to prune.

### The whole copy

Consecutive runs at 1,000 steps/s, from a quarter of the copy. Each measured 2 minutes, with reports and batches, except the third: 90 s without.

| Minutes since the start | Small p99, ms | Large p99 | Ratio | GET bytes per step | PUT bytes |
| --- | --- | --- | --- | --- | --- |
| 5 to 7 | 497 | 640 | 1.29 | 44,009 | 3,089 |
| 8 to 10 | 33 | 94 | 2.87 | 31,913 | 4,016 |
| 12 to 13.5 | 27 | 49 | 1.80 | 9,220 | 2,589 |
| 14 to 16 | 27 | 40 | 1.48 | 5,411 | 3,159 |
| 24 to 26, when filling was ending | 27 | 31 | **1.18** | **1,820** | 3,707 |

A tenth of the steps rolled back for a page that was not in memory, and such a fetch took 0.8 ms at the median and 5 ms at p99. In the first run the 2 cores were saturated and 1,628 sessions were
reopened.

Filling should have taken three minutes. One process ran at 56 MiB/s, one ended at 11, and one stayed at 2 MiB/s for a quarter of an hour. Its fill requests took 65 ms on average, and the
controller halves the rate above 1.8 times a baseline that may be as low as 25 ms. A first simulation with constant latency showed nothing. One in which the baseline comes from small reads, and 10 ms are added
later, held the share at a quarter. The fixes were compared on the congested link of `measure_local_copy`:

| Change | Demand reads there, p99 in ms |
| --- | --- |
| None | 177 |
| A factor of 2.5, or 2.2 | 341, 276 |
| The baseline also grows at up to a quarter of the rate | 454 |
| **A baseline of at least 35 ms** | 209 |

The last was not run on those machines again. A bucket whose usual latency is near 63 ms may have the same problem.

### A quarter of the disk

`--disk-cache 2300MiB`, from empty caches, minutes 1 to 3. The versions alternated, the second pair on a copy of the same data.

| | 0.1.0 | Now |
| --- | --- | --- |
| 400 steps/s: small p99, ms | 510, 157 | 21, 37 |
| Large p50 | 54, 57 | 9, 14 |
| Large p99 | 681, 352 | 255, 250 |
| GETs per step | 0.46, 0.65 | 0.42, 0.48 |
| GET bytes per step | 23,533, 43,119 | 41,938, 45,921 |
| 1,000 steps/s: small p99; large p99 | Saturated, with 40,000 failures | 304, 883; 487, 1,109 |

Latency and requests are better, and the bytes of those minutes are not; the next section has the cause. At 1,000 steps/s the 2 cores are nearly saturated. 0.1.0's run at that rate failed its audit,
with a workflow that was not found; probably it was pruned before the overloaded client could read it. The first run of the new version at these rates passed its ledger audits, and then failed on 0.1.0's stand-in for S3,
which counts the bucket's marker as an overwritten object.

### Where the bytes of a quarter go

The suspects were reports that download their ledger and evict blocks in use, and the filling of the empty disk. `quirelog_bulk_bytes_total` tells them apart by priority.
The whole cluster ran on one virtual machine of 8 cores, with the same disk size, rate and minutes as above, 600 small ledgers, and 150 of 300 and 600 MiB. One run each, two at a time.
The counters were sampled every 5 s, so the MiB are approximate.

| | `demand`, MiB in minutes 1 to 3 | `prefetch` | `scan` | GET bytes per step | Large p50, p99, ms |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 without reports and batches | 650 | 1,360 | 0 | 44,151 | 45, 277 |
| 0.1.0, which drew 3 reports and 5 batches | 680 | 1,340 | 1,940 | 87,655 | 53, 2,480 |
| Now, with 1 report and 1 batch | 360 | 0 | 0 | **7,928** | 5.8, 255 |
| Now, with `--fill-rate 72MiB` and neither | 340 | 2,020 | 0 | 52,560 | 2.8, 249 |

Filling stops at 5.8 GiB, when the three disks are full. At the default rate that took 44 s, before the measurement. At the lower rate it ran into the measurement, and gave a figure like those on the
separate machines. Their filling was slow, as described above, so that is the likely cause there; their counters were not kept. The cost is at most the disk's size for each empty disk, and it is real: the first three minutes
took 6.5 GiB in all, and 2.9 GiB on 0.1.0 without reports. It was kept, since the full disk halves the demand bytes. Maintenance read less than 1 MiB.

Reports were the wrong guess. With 48 ledgers of 32 and 128 MiB on one process with a disk of 360 MiB, 34 reports and 28 batches read 1,674 MiB at `scan` priority, and 35 and 30 read 2,296 MiB on 0.1.0. The `demand` bytes of those runs were 476 and 438 MiB.
That smaller fleet then ran alternately, from second 20 to 60, with a report and a batch for every 4,000 steps. Two `integrity_check` runs shared the machine.

| | 0.1.0 | Now |
| --- | --- | --- |
| GET bytes per step | 31,606, 43,210, 35,179 | 29,593, 15,773, 21,321 |
| GETs per step | 0.48, 0.60, 0.53 | 0.46, 0.42, 0.37 |
| Small p99, ms | 14.6, 59.9, 15.1 | 5.1, 5.3, 4.5 |
| Large p50 | 30, 34, 28 | 6, 18, 3 |
| Large p99 | 282, 14,189, 1,023 | 205, 210, 216 |
| Reports; batches, which are drawn at random | 4, 3, 3; 8, 9, 5 | 7, 4, 5; 9, 6, 2 |
| GET bytes per step without either, in one run side by side | 17,564 | 7,765 |

### A standby copy against refetching

A standby copy was not built, so its best case stands in for it: all three processes restart with their disks. For refetching they restart without. One run each, the first minute at 1,000 steps/s:

| | Small p99, ms | Large p50 | Large p99 | GET bytes per step | Standing cost |
| --- | --- | --- | --- | --- | --- |
| The copy is there | 26 | 6.9 | 29 | 0 | Twice the disk, and a GET of every PUT: 3 to 4 KB a step |
| **Refetching** | 64 | 11.5 | 266 | 62,371 | None |

A standby would spare a failed process's large ledgers, a sixtieth of them, some minutes at a p99 of 270 ms. That does not pay for a second disk.

### An outage

`f3` with a budget of 1.3 times the hot bytes stopped bulk storage for three minutes. Large ledgers committed 33,838 steps and failed 173, with `bulk_unavailable`. All failed reads were on the process that had not finished filling. The
shards stayed at 67% of their budget by rewriting small ledgers, so the budget stopped nothing. `warm_ledger_commits_in_a_bulk_outage_until_the_hot_tier_is_full` covers that end, on real processes.

### Blocks that looked damaged

`quirelog_disk_cache_invalid_blocks_total` rose during cold starts. A reader read a range of the file, and only then asked which of its blocks were present, so a block written in between failed its hash. It now asks first. This
was found by reading the code, and has no test, since the race needs a write between two system calls.

## Sixty empty processes at once

The fleet at 20,000 steps/s on sixty machines, with 3,000 large ledgers of 32 and 96 MiB, about 85 GB in bulk storage. The stand-in is one machine, whose link
carries about 400 MB/s. Each row is one run on new clones, with every ledger checked. The rates are five times those of twelve of the processes.

| Build | Most demand reads in flight | Their mean time, at worst | Delivered meanwhile, MB/s | Retries by clients | Failed requests |
| --- | --- | --- | --- | --- | --- |
| Before | Not sampled | 1.5 s over the first three minutes | | 73,000 | 545 |
| Before, again | 11,500 | 3.4 s | 130 to 266, and 394 as the queue drained | 77,000 | 0 |
| With the three changes below | 4,200 | 0.6 s | 236 to 291 | 95,000 | 756 |

**Cause.** The first steps of 3,000 cold ledgers ask for more than the link carries. That cannot be avoided. But every process then had its 192 reads in
flight, and the stand-in delivered half as much as with 1,000: a congestion collapse. Filling was not the cause. It fell to 1 MB/s within seconds.

| Change | Result |
| --- | --- |
| Each read slower than 500 ms lowers the process's limit by one, down to an eighth, and eight faster ones raise it by one | The collapse is gone in the sampled processes |
| A process's baseline latency is at most 125 ms, so one that starts in the collapse does not take it for normal | Found by reading, and shown only by its test |
| The key filters, which save a step with a random key its reads of the key index | Not measured apart |

**The goal of no timeout is still missed**, and the last run failed the most requests. The twelve sampled processes had no failed read, so the failures are
concentrated elsewhere, probably on the owners of the busiest large ledgers, where the lower limit may hurt. That was not checked.

A restart on ledgers that had been in use, and so had warm sets, was harmless: 14 retries and no failure, with reads at 0.1 s. The limit never came into play there.

The copies were complete after about seven minutes. The large ledgers' p99 was 7.7 times the small ones' after 2.5 minutes, 3.8 to 4.9 times after 4.5, and
1.09 times after 7, in different runs.

**A restart of the stores and the serving processes together makes every copy useless**, because only the control leader's memory knows who had which slots.
After one, 2,111 requests failed in 70 s, although a store replica was also catching up. Restarting the stores first and the processes 30 s later kept the copies, and no
request was retried. The former owners belong in the control group's state.
