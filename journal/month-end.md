# Month end on a million ledgers

## Problem

Month end failed 2.2% of its requests, with timers 62 s late at p99. A commit took 1 ms of CPU time, against 0.15 ms in post invoice, and that had not been profiled.

Three questions needed separate machines. Why are the slowest timers a minute late, when one saturated process had them 1.2 s late? Does overload end worse than at `f00a4736`? And what do M1, M3 to M6 and F1 to F4 measure now?
[where-the-time-goes.md](where-the-time-goes.md#sixty-machines-three-builds) has the tables.

## The profile is flat

One process with its share of month end on one machine, at `544f3115`: 1,000 steps and 170 timers a second, 0.7 ms a commit under the profiler.

| Share | What |
| --- | --- |
| 15% | The store's connections |
| 14% | The application's SQL |
| 13% | Workflows and their tables |
| 12% | SQLite's commits, checks and connection pool |
| 9% | The clients' streams |
| 7% | Compiling statements and parsing schemas |
| 4%, 3%, 3% | The journal; receipts; deltas |
| 2% | Maintenance |
| Under 1% | Opens and listings of due sessions |

**The guesses were wrong.** Opens are cheap. Retries are too: a client makes most of them against its own throttle, so 56,000 a second were 6,000 refusals at the servers. A fleet step costs more than post invoice's because each ledger has its own
connection, which has left the CPU's caches, and because batches hold one record. Saturated and warm, the same process needed 0.25 to 0.44 ms. **No large cost was removed, because none was found.**

The benchmark added to it: the ledgers were idle until the peak, so it began with 80,000 opens, and on one machine with empty caches, where throughput tripled within 40 s. It now applies the daily load until the peak.

## Changes

No build had only one of these. The first three have a run before and after that shows their own mechanism. The others ran together, on other machines than the first month end, so their gains are not shown.

| Change | Evidence |
| --- | --- |
| `is_backup_behind` takes constant time | Every grant of credit walked all queued images on every replica, and each offload queues one. On a quarter of the cluster that took half of a store node's CPU time, offloads fell to 170 a second, and the backup was 3 minutes behind. The slow store slowed the archiver, so it did not end. Afterwards the whole cluster made 6,400 a second with the backup on. The archiver also loads up to 32 small images at once, instead of 4 |
| Owners offload open sessions only until they free the excess | Above 70% use each owner offloaded 64 a round, whatever the excess. `f3` at 1.1 times the hot bytes took both shards to **0%**, and now to 59%. The p99 during the fault was 5 ms both ways, since `90f7059e` and the local copies covered the offloaded ledgers; at 1.5 times it was 4.8 ms. The 2 to 19 s did not recur |
| A forwarded clone waits 10 s for its removed owner, whose answer allows a retry | The failure recurred on machines with 28% steal time, and not with the fix. **A clone of 300 or 600 MiB that outlasted the 10 s failed once since** |
| Up to 60 slow seconds during imports do not count towards a removal | A test only. An import fills its own link, and would do so at the next owner |
| A shard lists 16 returning sessions for each slot, instead of 256 in all | A test only. Listings of different owners no longer share one count of the free room, so running returns can exceed it |
| Closed sessions open at their wake time | The timers of each 250 ms opened together, and raised the p99 of steps from 10 to 25 ms. Month end's median lateness is still 0.26 s, on saturated machines |
| Workflow transactions that have waited 400 ms get four times their share | They had a third of the starts and needed over half. A burst of timers can now get requests refused that it only delayed before |
| A congested shard's refusal is retried after 200 ms, without a growing delay | The logs had workflows at the maximum of 5 s, beside clients that retry after 1 s |
| `LIMIT ?1 + 0` in the dispatcher's queries | SQLite compiled them on every run: 2.5% of the profile |

## What stands in the way

- **CPU time on the busiest machines.** [The last run at full size](where-the-time-goes.md#a-million-ledgers-after-the-speed-work) had no failure, and a p99 of 0.2 s.
- **Repeated dispatches, late opens, the archivers' lag and the watchdog's replacements** are fixed on one machine: [month-end-waste.md](month-end-waste.md). That did not lower the peak's CPU time, and [alone did not end the collapse](where-the-time-goes.md#a-million-ledgers-at-d70ffc8e).
- **Retries starved** while a process stayed overloaded, because a client gave first attempts priority. The failures were those that waited 60 s. Clients now [queue their calls](../docs/clients.md#overload), the oldest first.
