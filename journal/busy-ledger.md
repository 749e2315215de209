# One busy ledger: what binds it, and its tail

## Problem

One ledger completes 10,000 to 19,500 steps a second, against a target of 40,000. On 2 GiB with random keys, 2,000 a second have a p99 of 87 ms, against 15. **Both targets are still missed.**
The tail is about half of what it was. No change raised the rate.

All runs had five cores for the cluster and the load, on a machine with a load average of 60 to 140, and data in tmpfs. The builds are optimized, without LTO or PGO. Every run checked its ledger.

## Where the time goes

`quirelog-bench post-invoice --ledgers 1 --servers 1 --stores 1 --server-threads 3 --rates 24000` at `99929255` completes 14,000 to 20,500 steps a second. The target leaves 25 us for each.
[The queue's task](one-busy-ledger.md) takes 33 to 45 us of the process's 78 to 100.

| Part of the queue's task | Share | Could a group share it? |
| --- | --- | --- |
| The application's five statements | 33% | No |
| The key's lookup, and the rows of the journal and the key | 11% | No |
| `COMMIT`, with the copy and hash of each page, and their comparison | 15% | Only with one record |
| Deltas | 13% | Only with one record, or on another core |
| The record and the tail | 6% | Only with one record |
| The request's hash | 5% | On another core |
| `BEGIN`, the pool, the watchdog, checks, and the queue itself | 17% | Partly |

| Suspect | Measured | Binds? |
| --- | --- | --- |
| Execution on one thread | The task is on a CPU for 75% of the time. Its worker runs other tasks for 8%, and for 10 to 12% has no CPU | Yes |
| Hand-overs of the lock | The wait for the lock has a p99 of 0.01 ms. The task changed threads three or four times in 2 s | No. Only after a stall of the shard, in which the queued steps return to their own tasks |
| Admission | A median of 0.1 to 0.5 ms, of a request's 60 to 100 | No |
| The window of 1,024 commits, and the store | With three replicas on a disk, a quorum takes 1.4 ms at 16,000 a second, so about 30 commits are in flight | No |

So the queue already shares what steps with their own records can share without another core: the hand-over, the connection, its cached pages and the batch.

## Options for the rate

**One transaction and record for a group.** By the table it could save 40 to 50%, and an earlier prototype gained 1.5 times. It was not built again, because no form of it keeps an LSN's meaning:

- With one LSN for a group, the journal's key, `if_lsn` and every stored reply change, and nodes of 0.4.0 cannot read the journal.
- With one LSN for each step, and empty records before the one that has the group's pages, all of those stay as they are. But the state at such an LSN then lacks its own step. A restore or a snapshot by
  LSN would silently omit steps that the client saw commit at or before it. An exact state needs each step's own deltas, which are the cost that the group was to save.

**One record for each step, with less work in the queue's task.** Two forms were built, in the commit "Encode a busy session's records in another task", which the next commit reverts. Medians and ranges of seven alternating runs:

| Variant | Thousands of steps/s | The queue's task, us per step |
| --- | --- | --- |
| Unchanged | 16.4 (14.0 to 20.5) | 40.7 |
| The task keeps its worker while another is spare, and passes that its other tasks | 16.5 (13.4 to 18.7) | 39.4 |
| Deltas and records in another task, with credit reserved for the largest possible record | 15.1 (12.3 to 21.4) | 38.9 |
| Both | 15.4 (12.6 to 19.8) | 40.6 |

- Keeping the worker raised the task's time on a CPU to 94% in one run, and not at all in another. It can gain about 10% with idle cores, which this machine did not have. On the large ledger, with a slice of 1 ms, three of four runs were worse. It was dropped.
- The encoder's 13% did leave the task. But with both changes, writing pages rose from 8 to 12% and the tail from 3 to 5%, probably because another core now frees those pages. When the encoder fell behind, the task did its work too.
  It also puts a second order of sending, and a refund of credit, into the commit path. That is not worth a gain within the noise.

With both at their best and the request's hash moved out, the task would still need about 32 us here. The statements and the journal's rows alone take 18. So 40,000 needs a cheaper step or a faster core, not another queue.

## The tail of the large ledger

`quirelog-bench one-ledger --size 1GiB --servers 1 --shards 1 --server-threads 4 --warm-up 20s --duration 15s`, with a memory cache of 750 MiB. The samples of `perf` were counted in windows of 20 ms, and as unbroken series on each worker.

**The lock is 65 to 80% busy**, at about 330 us a step. Of that, reading pages is 28%, deltas 9% and the tail's map 8%. So a queue that builds in 10 ms takes about 30 to drain. A promotion, every 1.4 s, builds one:

| Cause | Size | Change |
| --- | --- | --- |
| Eight threads compress the tail | 2 to 2.5 cores for 200 ms, in which steps got about half of the CPU time that they needed | Two threads, until the tail is overdue. Imports, clones and staged commits keep eight |
| `find_live_pages` removed scattered pages from a bitmap of runs, and yielded only after 128 packs | Held a worker for 35 to 45 ms. A queue that has yielded on that worker cannot be stolen | It collects the seen pages instead, and yields after each large pack. No series of 3 ms remains |
| The edit filters the tail under the session's mutex | 7 to 9 ms | None. It needs the difference of two versions of the map |
| The warm set's scoring, and insertions into the cache | 5 to 15 ms of a worker | None |

| Build | p50, ms | p99 |
| --- | --- | --- |
| `99929255` | 9.9, 7.0, 16.6 | 108, 87, 221 |
| The new search for live pages alone | 9.4, 16.5, 6.6 | 83, 120, 90 |
| **With two threads** | 7.4, 7.3, 7.1 | **60, 47, 58**; 78 under `perf` |
| With one thread, one run | 5.1 | 38 |

On 400 MiB with sequential keys at 3,000 a second, which was not tuned to, the p99 was 13 and 16 ms with eight threads, and 19 and 14 with two.
The search's gain shows in the trace, but not in the p99. One thread was not chosen, because it cannot overlap the reading of pages with their compression, and all promotions and offloads share the setting.
The threads matter only where cores are scarce. The published 87 ms are from 20 cores and ten minutes, which was not repeated, so how much of that remains is unknown.
The floor's own p99 was 7 to 12 ms in these runs, and the best seconds had 17 to 23. The target needs a step that holds the lock for half as long.
