# Less work for a ledger that has left the CPU's caches

**Problem.** At [month end](month-end.md) one process serves about 1,300 ledgers of 50 tables. Their root pages differ, so each has its own SQLite connection. The aim was to halve a commit's CPU time, whose limit is about 45 us.

**Result.** **The aim is missed.** A saturated process needs about 11% less CPU time for a commit on those ledgers, and 7 to 19% in single pairs of runs. At month end's fixed rate, with timers, and in post invoice, the difference is within the noise.
The ledgers' own connections turned out to be about an eighth of the cost.

## Where the time went at `99929255`

One serving process with one worker, on a 32-core AMD EPYC virtual machine without hardware counters. **Other work kept its load average at 15 to 130.** The builds were incremental, with frame pointers and without LTO.

```sh
quirelog-bench steady --servers 1 --server-threads 1 --shards 1 --small-ledgers 1300 --max-small-size 256KiB \
    --large-ledgers 16 --large-sizes 32MiB --rate 2000 --warm-up 25s --duration 15s
```

A commit took 458 us there, under the profiler and on four cores that it shared with the store nodes. Saturated on its own core it takes about 300, and the rest of this entry measures that, with `--rate 4000` or `6000` and `--max-in-flight 100`.

| Share | What |
| --- | --- |
| 17% | The statements of transactions, with their page reads |
| 6% | Their key's lookup and journal rows |
| 5% | Their `BEGIN`, `COMMIT`, write set and clean-up |
| 2.5% | Taking their connection from the pool and returning it |
| 4% | Their deltas and the tail's update |
| 20% | Workflows, with their SQL, and with the DDL and the open that follow a ledger's first one |
| 3% | Queries |
| 15% | The store client, its sockets and the receipts |
| 6% | The client's stream |
| 20% | The rest: sessions, admission, routing, maintenance, the runtime and page faults |

**The first guess was wrong.** With 12 ledgers instead of 1,316, side by side at 1,500 steps/s, a commit took 468 us against 464. SQL was 41% of it against 47%, and parsing explains most of that difference. On a core that other processes use between two steps,
everything is cold, including the code. The 12 ledgers grew much faster, so this is no exact bound.

## What each change gains

Runs of one build differ by more than these changes. So a temporary switch cycled through the variants in one process every 75 ms, in random order, and read its CPU time and commit count. Each row includes those above it.
Cells are the change from the first row, as a trimmed mean of 105 and 198 periods. The standard errors are 3 to 7% and 2 to 4%, so **only the total is well established**.

| Variant | Run 1 | Run 2 |
| --- | --- | --- |
| All switches off | 300 us | 274 us |
| The check for a running statement reads SQLite's counter. It walked every statement of the connection, with a cache miss for each | -9.1% | -4.5% |
| SQLite preallocates no block of 32 pages | -9.8% | -4.6% |
| A connection frees its pages when its transaction ends. They were freed 16 transactions later, so 2 MiB of buffers rotated through a 1 MiB L2 cache. This needs the previous row, and the allocator below | Not run | -9.2% |
| The working set's prefetch, which was rejected | -13.3% | -10.4% |
| Whether an engine table exists is kept in the connection. The scan of `sqlite_schema` was 1.6% of the profile, and the journal's version 0.6 to 1% | -13.4% | -11.5% |

The committed rule differs from the measured one in that a connection which is used twice in a row keeps its pages, as one busy ledger needs. Keeping them whenever it was among its thread's last 16, at the same state, cost 2 to 6% in three saturated runs.

These had no switch in those runs:

| Change | Evidence |
| --- | --- |
| SQLite allocates from the thread's stacks of freed blocks | With a switch in an earlier build, together with the first two rows above: -2.7 and -2.8%. `mi_usable_size` then took 2% of the profile, so a header now holds the size |
| A prefetch's runs reuse the session's schema fingerprint | Hashing the schema was 2.7% of the profile while ledgers were waking, and half of each speculative run |
| A connection's VFS is registered only during its open and a vacuum | Scanning the list of all of them was 0.7% of the profile |
| A clock read searches the statements only under a profile callback | It was the same walk as the first change's, and newer than the runs |

## Before and after

`99929255` ran side by side with the new build, each serving process on its own core, and the cores were swapped in the second pair. Post invoice alternated instead. Every ledger matched in every run. Cells are the serving process's CPU time in us a commit.

| Workload | Before | After | The new build |
| --- | --- | --- | --- |
| `steady`, saturated | 307, 290, 277 | 248, 262, 258 | `99929255` with the switches of these changes on, and no connection keeping its pages |
| The same, commits a second | 3,200, 3,333, 3,469 | 3,879, 3,657, 3,693 | |
| `million` at 2,000 steps/s, in the 5 s before the timers | 486, 694, 454 | 396, 495, 451 | As committed. It also has the dispatcher's changes of the same day, so these gains are not all this entry's |
| The same while 150 timers a second are due | 354, 327, 368 | 344, 343, 360 | The same |
| The small ledgers' p99 then, ms | 150, 12,403, 108 | 124, 147, 105 | The same |
| Post invoice on 3,000 ledgers at 7,000 steps/s | 102, 110, 106 | 99, 106, 106 | The same |
| Post invoice on one ledger at 6,000 steps/s, not tuned to | 98, 96 | 93, 102 | The same |

A further pair of `steady` runs was lost, because another run overwrote its logs. In the `million` runs both builds used about 90% of their core: a process that has time to spare sends smaller batches. In the second pair the old build had a backlog, and so larger batches.

## What failed

- **Prefetching a connection's working set**, in the commit "Prefetch the working set of a cold SQLite connection", which the next one reverts. Each connection listed the cache lines of its structures and frequent statements. In profiles side by side,
  the prefetch cost 2.2% and saved about as much, at 264 us against 260. With the switch it gained 0.7 to 2.9% in five saturated runs and lost 0.6% in one. The lines are scattered over many pages, so nested page walks probably bound it, and not the loads.
- **A radix tree for a tail's older pages**, in the commit "Keep a tail's older pages in a radix tree", which is reverted too. In profiles side by side, lookups fell from 2.1 to 1.5% and updates from 1.6 to 1.5%. That does not justify a data structure of our own.
- **No lookaside memory** changed nothing on these ledgers, and cost post invoice 0.6 to 4.5%.
- **Non-temporal prefetches of pages** gained 0.6 to 3%, which is within the noise. They depend more on the CPU model, so they were left out. No prefetch of pages at all cost 4% in one run.
- **Huge pages for all of the heap** (`MIMALLOC_ALLOW_THP=1`, 88% instead of 67%) gained 2 to 6% in one pair. They stay off because of [their stalls](step-path.md).

## What stands in the way

Shares of a saturated profile after these changes:

| Share | What | What would remove it |
| --- | --- | --- |
| About 13% | Cache misses in the connection: the interpreter, binding, the page cache's table, and rusqlite's statement cache (3.5%). This is an estimate from the functions' own times | Sharing connections |
| 10% | Finding, prefetching and copying the pages that SQLite reads | Smaller pages. SQLite's `xFetch` lends no page to a write cursor |
| 11% | `COMMIT`, hashes, deltas and the tail's update | Fewer pages for each step |
| 22% | The rest of SQL | |
| 44% | Outside SQL: workflows, the store client, streams and maintenance | |

So **only free SQL would halve the commit**, and perfect sharing of connections would save about an eighth.

Sharing connections was not built. Root pages could be patched in the compiled statements, but the plans depend on each ledger's statistics. Using another ledger's would change the order of rows, and let one tenant choose another's plans.
Compiling them again at each switch would probably cost more than the misses. Keying statements by the statistics of their tables would help this benchmark, whose ledgers are clones of 22 files, and no real fleet that runs `ANALYZE`.

Fat LTO, one codegen unit and other C options were not measured. [A profile-guided build](profile-guided-build.md) gains a quarter, which fits the finding that the code is as cold as the data.
