# 2,000 steps a second on 2 GiB with random keys

## Problem

The goal is a p99 of 15 ms for ten minutes. Only 300 MiB had been run, for 25 s, where the indexes fit the memory cache. The first run at
full size (`quirelog-bench one-ledger --servers 1 --shards 1`) was saturated throughout, with a median of 1.7 s, and stopped altogether
when pruning began ([journal-table-layout.md](journal-table-layout.md)). It made no GET: the local copy was complete.

All runs here had the three store nodes, bulk storage, the serving process and the load on one virtual machine of 8 cores, or 6 where stated.
Its host was shared: the floor's own p99 ranged from 7 to 29 ms between runs, so only large differences mean anything.

## Profile

Samples of the serving process at 1,200 steps/s:

| Where | Samples | Of those |
| --- | --- | --- |
| Under the session's lock | 843 | Page reads 397: decompression 134, reading and hashing blocks of the local copy 124, finding the pack 52, the tail's map 44. Deltas 74, B-tree splits 61 |
| Elsewhere | 1,920 | Compressing and checking bulk packs 672, system calls 638 |

A step inserts four random keys, so it decompresses about four leaves that no cache of 192 MiB can hold. That made 450 to 500 us under the lock, where
2,000 steps/s allow 500. Each step also causes about 12 pages of PUTs, half of them by compaction.

## Attempts

Each is one run of 45 s at 2,000 steps/s, with one change against the first row.

| Change | p50, ms | p99 | The floor's p99 | Kept |
| --- | --- | --- | --- | --- |
| None | 2,103 | Saturated | 18 | |
| **A queued step first runs without the lock**, two runs | 2.8, 2.3 | 55, 28 | 13, 17 | Yes |
| A memory cache of 1 GiB | 7.4 | 84 | 25 | It is an option |
| Two compression threads for each upload instead of eight | 2,691 | Saturated | 20 | No |
| Blocks of 16 KiB instead of 64 | 781 | Saturated | 14 | No: four times the index in the hot tier |
| An idle connection keeps 2 MB of pages instead of 0.5 | 76 | 2,220 | 20 | No: too noisy to justify the memory |
| Compaction compresses again, as before | 2,927 | Saturated | 20 | No |
| No key filters | 321 | 1,138 | 15 | No |

With the first run without the lock and two compression threads:

| Further change | p50, ms | p99 | The floor's p99 |
| --- | --- | --- | --- |
| None | 3.9 | 39 | 13 |
| No key filters | 1.9 | 13.6 | 6.9 |
| A memory cache of 1 GiB | 6.8 | 69 | 18 |
| Blocks of 16 KiB | 2,974 | Saturated | 21, with a median of 4 instead of 1 |
| Compaction compresses again | 2,150 | Saturated | 29, with a median of 6 |

- The key filters looked costly twice, so they were compared alternately at 1,000 steps/s on 6 cores. A step's median execution took 0.64 and
  0.67 ms with them, and 0.68 and 0.66 without. The difference above was the host.
- Compaction now copies compressed pages. That removes their compression and two decompressions by construction, but no run here separates its effect on latency from the noise.
- The slowest steps came about once a second, as promotions do. A timer showed that the manifest edit put the tail's 16,384 pages in the memory cache in one piece, which held a
  worker for 13 to 25 ms. It now yields every 512 pages. On 300 MiB, in a development build on a loaded machine, the p99 went from 28, 52 and 28 ms to 25, 53 and 19, beside floors of 9 to 10 and 14 to 16.
  The runs below precede this.

## Decision

A step that finds the lock taken runs once without it and discards its changes, but only while the session's runs decompress a page or more on average.
It doubles the SQL time of those steps, so it cannot help a process that is short of CPU. Workflow steps do not have it.

## Result

| Ledger and rate | p50, ms | p99 | The floor's p99 | Errors | PUT bytes per step |
| --- | --- | --- | --- | --- | --- |
| 2 GiB, 2,000/s for ten minutes, before | 1,733 | Saturated | 18 | 141,551 | 27,844 |
| The same, after | 5.9 | **94** | 29 | 0 | 27,178 |
| And again | 2,632 | **Saturated from second 250** | 28 | 210,520 | 30,903 |
| 6 GiB on 6 cores, 2,000/s, before and after | 3,150 and 2,335 | Saturated | 24 and 41 | 112,165 in 3 minutes; 25,843 in 1 | 29,000 to 30,000 |
| 6 GiB on 6 cores, 1,000/s for three minutes, after | 3.4 | 80 | 15 | 0 | 29,793 |

**The goal is missed**, on a machine whose floor misses it too. A step's execution still has a median of 0.35 ms, so the lock is about 80% busy, and
the wait for it has a p99 of 56 ms. In the second run the median rose to 0.48 ms, and the ledger never caught up. A likely reason, not verified: behind a queue of
seconds, a step's pages are evicted again before it gets the lock, so the first run only costs CPU time. Warming up a step shortly before its turn would avoid that.
That, encoding deltas outside the lock and a direct map from page to pack would be next.

One more ten-minute run is void: the backup was on, which keeps every replaced pack, and 25 KB a step filled the machine's disk within four minutes.

## With the step queue

[The step queue](one-busy-ledger.md) releases the lock between steps, so a step that arrives then is not warmed up, although others are ahead of it. That looked like a regression, and the condition was
changed to include a waiting queue. Both builds ran alternately on 2 GiB at 2,000 steps/s, for 25 s after 35 s, on 8 cores and without LTO. The second row ran first in the last two pairs.

| A step is warmed up when | Share of the steps, first three runs | p50, ms | p99 | The floor's p99 |
| --- | --- | --- | --- | --- |
| **The lock is taken** | 79 to 80% | 8.5, 6.8, 6.5, 4.3, 8.7 | 60, 49, 98, 70, 163 | 16, 17, 19, 16, 22 |
| The lock is taken, or the queue has steps | 83 to 84% | 7.2, 6.9, 9.7, 4.6, 4.1 | 117, 70, 169, 50, 49 | 14, 18, 22, 11, 15 |

In every pair the later run had the higher p99, whichever build it was. So the queue left the warm-up working, the change showed no gain, and it was reverted.
