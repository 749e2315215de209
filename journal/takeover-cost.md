# What a takeover waits for

## Problem

[The timeline of a failover](failover-timeline.md) left two limits: the survivors' pace of 600 opens a second, and a large ledger's six to eight bulk reads in turn. The goal is 0.3 s after a kill and 1 s after silence (F1).

## Method

`quirelog-bench f2` at 1,000 steps/s on one shared machine, with its data in memory and a load average of 60 to 120. Large ledgers had 48 MiB. Each cell is **one noisy run**, and every audit passed. The later builds have no
link-time optimization, and the last two rows also have other work on the step's path. Cells are the p50 and p99 in ms from the kill to each moved ledger's next commit.

| Cumulative change | 3 processes, about 430 ledgers moved | 10 processes, about 110 moved | Their large ledgers' p50 |
| --- | --- | --- | --- |
| `f00a4736` | 309, 578 | 64, 509 | 307 |
| 1,000 opens a second for each worker, and a prefetch past missing index pages | 316, 546; 260, 440; 294, 512 | | |
| One layout of foreign keys for each schema text | 193, 392 | 88, 406 | 325 |
| The schema and the statistics in the warm set | 170, 293 | 65, 252 | 160 |

After SIGSTOP of one of three, the p99 was 1,304 ms before, and 891 ms without the last change. The timeout accounts for 200 ms of that.

**The other ledgers pay with few survivors.** With three processes their p99 in the next 10 s was 1.7 times the baseline's before and 2.15 times after, and 1.2 and 1.6 times after silence. With ten it was 1.3 and 0.8. `--max-open-rate` trades one for the other.

## Two wrong guesses

**The pace was not the limit.** Without it the survivors were busy on four of five threads, at about 8 ms a ledger. A quarter of the samples with call stacks were in `Layout::read`, which ran five pragmas for each of a ledger's 46 foreign keys on every new connection.
It depends only on the schema's text, so connections now share it. The survivors' CPU time in the first 0.6 s fell from 4.05 to 2.67 s. What remains is flat: parsing the schema is about a seventh, and the kernel a sixth, mostly page faults.

**The indexes were not the longest chain.** The prefetch now answers a missing index page with a placeholder leaf, so one insert's indexes are read in parallel. That did not move the large ledgers' median.
A trace of their misses showed why: each first read two leaves of `sqlite_schema` and one of `sqlite_stat1`, in turn, for 60 to 210 ms, before any prefetch could start. No step of an open session reads those pages, so they had no use count.

| Way to find them | Verdict |
| --- | --- |
| Walk the schema's B-tree | An import is a stream, which can reach a leaf before the page that names it |
| Have each open report the pages that it read | Misses the ledgers that were imported and never promoted again |
| **Recognize a leaf by its first row** | Only a hint. A user's table that looks like statistics displaces at most 16 pages |

The measured build lacked the rule for `sqlite_stat4`, which a test then found missing. An empty root of that table is still not recognized. Existing warm sets gain those pages only at a promotion that follows a miss on them.

## What stands in the way

A large ledger's first step still waits for the slowest of about eight parallel reads, at 30 ms in the median and 200 ms at p99, and for a second round if an interior page is cold. Ledgers of several GiB have more of those, and were not measured.
Only a second local copy of each large ledger removes that, at twice the disk. With two survivors the limit is about 5 ms of CPU time for each ledger.

## A silent store node (F2)

On sixty machines, the p99 rose ninefold from 5 s after a store node's SIGSTOP. **That did not recur on one machine**, with up to 60 processes, with or without the node's return. One mechanism fits it. Every link to the silent node asked the
node's three successors to relay, every 2 s and in all processes at the same moment. Two of those are usually the other replicas, whose votes are then both needed. With 60 processes they accepted 422 connections each in 8 s. A link now asks one random node, and they accepted 61 and 84.
On a tunnel with TLS that may be the cause, but no run shows it.

Single steps of open ledgers still wait for the election: the slowest took 276 ms before and 802 ms after, in one run each. That is no regression. Credit is renewed only on use, and expires after 5 s in a pair of a process and a shard with few steps.
In three trials each, one session's slowest step after the leader's SIGSTOP took 5 ms before and 3 to 5 ms after at ten steps a second, but 808 to 837 and 777 to 852 ms after 6 s without a step.
Renewing it in the background would cost a log entry for each pair every 2.5 s.
