# From fifteen serving machines to sixty

## Problem

Version 0.1.0 served 2.4 times as much on sixty machines as on fifteen, against a target of 3.5 (T7). [sixty-machines.md](sixty-machines.md)
named two suspects: one slow machine that collapses, and commit batches that shrink. Direct commits send each batch to three store nodes,
so they could only make the second worse.

## Method

Sixty serving machines of 2 cores and twelve store machines of 4 ran either as one cluster of twelve shards, or as four clusters of three.
Each generator machine ran `post-invoice --clients 1 --start-at TIME` on ledgers of its own, 50,000 in all, with the Rust client's defaults.
Each rate ran for 3 s of warm-up and 7 s, once. Every machine logged its CPU time and TCP segments each second.

Traffic passes through a tunnel that costs each machine about as much CPU time as Quirelog does. A packet is therefore far more
expensive here than on a real network, and the ratios below overstate what batching is worth.

## The generators were the first limit

With twelve generators, the same one had the worst p99 at every rate of every run on sixty machines, although all send to all
processes. A generator with sixty connections batches less than one with fifteen, and it ran out of CPU first. The figures of 0.1.0 came
from twelve generators too. The runs below have 24.

## What binds

Each cell has the generators' median p50 and the worst generator's p99, in ms. The rate is for all sixty machines.

| Steps/s | Four clusters, p99 of each | One cluster | One shard for each process | Rebalancing after 3 s |
| --- | --- | --- | --- | --- |
| 108,000 | 10.9; 31, 27, 29, 31 | 22.1; 83 | 11.3; 57 | 21.0; 92 |
| 132,000 | 12.3; 40, 36, 38, 39 | 25.9; 108 | 14.5; 92 | 27.4; 102 |
| 156,000 | 15.8; 59, 41, 57, 51 | 34.5; 154 | 18.7; 113 | 36.0; 2,218 |
| 180,000 | 19.5; 68, 54, 94, 63 | 51.7; 2,884 | 25.7; 217 | 46.1; 3,615 |
| 204,000 | 31.7; 141, 71, 225, 127 | 73.1; 3,817 | 32.7; 1,765 | 55.1; 2,484 |
| Most steps/s completed | 220,000 | 162,000 | 196,000 | 176,000 |

Only the first column had every ledger checked. The script's timeout ended the other runs in their overloaded periods, before 21, 1 and 24 of
the generators had done their check, so they serve only to compare the options. No check that ran failed.

| At 132,000 steps/s, median machine | Four clusters | One cluster | One shard for each process |
| --- | --- | --- | --- |
| Store: TCP segments a second, tunnel included | 91,000 | 114,000 | 87,000 |
| Store: cores of the machine, and of Quirelog | 2.6, 1.1 | 2.6, 1.1 | 2.5, 1.1 |
| Serving: segments a second | 37,000 | 47,000 | 40,000 |
| Serving: cores of the machine, and of Quirelog | 1.3, 0.6 | 1.4, 0.6 | 1.4, 0.6 |
| Serving: cores stolen by the host | 0.05 | 0.18 | 0.09 |

A store machine uses 2.5 to 2.7 cores at every rate from 84,000 up, and its segments stop rising near 115,000 a second. The tunnel then seems
full: more load only makes batches larger, by making them wait. Quirelog's own CPU time per step is the same in all three layouts. So
packets bind, first on the store machines and then, with sixty connections, on the generators.

## Options

| Option | Result | Decision |
| --- | --- | --- |
| Three shards for each process | With twelve generators: p50 13.8 against 14.7 ms at 84,000 steps/s, and 35 against 42 at 156,000 | `--shards-per-server 3` |
| One shard for each process | The median of a small cluster, and a fifth more throughput. The p99 stays twice as high, since every generator still depends on the slowest of sixty machines | `--shards-per-server 1` |
| Rebalancing a saturated process after three rounds instead of ten (`f88c131`) | No gain. The cluster's mean is near saturation by then, so no process is 20% above it | Reverted |
| Fewer Raft messages, fewer store threads and paced flushes | No gain by default: 19.2 and 78 ms at 108,000 steps/s, and 29.8 and 151 at 132,000. With one shard for each process, p99 147 ms at 180,000 instead of 217. Every ledger was checked | The default, for other reasons |

Alignment is a soft preference. Two processes exchange only idle slots, so a new cluster aligns in a few seconds and a busy ledger never
moves for it. A dead process's slots still go to all survivors, and return when it does.

It is off by default for two reasons. At the fleet's 20,000 steps/s a process sends one record per round trip whatever its shards, so there
is nothing to batch. And the sessions of a failed process would all open on one shard's leader instead of twelve. That cost was not measured.

The first design aligned slots as each process joined. That changes how a logged command applies, and a process that joins alone must take a
few slots from everybody, so it ends up with every shard anyway.

At a p99 of 100 ms, one cluster passes 108,000 steps/s and the median of the four 45,000, so **the ratio is still 2.4**. The four clusters were not run again on the last build.

## Pacing by the nodes written

A flush each millisecond is three writes in a cluster of three store nodes, and up to twelve of one record each in a cluster of twelve. A flush now costs in proportion to the nodes that it writes to, unless its writes hold four records.
In a simulated second of 3,000 commits, a process then makes at most 1.1 times as many writes to twelve nodes as to three, and a commit waits at most 4 ms instead of 1. At 500 a second none waits. It had not run on separate machines when this was written.

Giving each process the shards of one set of store nodes by default was rejected on paper. A takeover costs the store about 1.7 ms a ledger, so the fleet's 887 would take 1.5 s of CPU time on three nodes instead of twelve.

## 1,020 serving processes

Seventeen idle processes on each serving machine, started at once. **They did not settle in 85 s.** Version 0.1.0's joined within 40 s, on machines that stayed half busy.

| Machine | Cores | TCP segments a second, tunnel included |
| --- | --- | --- |
| Serving, four sampled | 1.6 used and 0.4 stolen, of 2 | 43,000 to 52,000 |
| Store, in the control group | 2.2 to 2.3 | 87,000 to 149,000 |
| Store, the other nine | 1.1 to 1.5 | 45,000 to 63,000 |

The serving machines were saturated, so the processes' workers stalled for over a second, and the control group removed them: 377 removals of 136 sampled processes. Each removal
changes the map for everybody. So this run shows the limit of the machines, and that the cost of a process without load has grown, by an amount and for a cause that were not separated from that churn.
Among the store nodes, the control group's are again the first limit. A test with one process on each machine was not run.

## Three times the fleet's rate

No `timers` run at 60,000 steps/s gave a figure.

| Run | What happened |
| --- | --- |
| First | Small ledgers' p50 was 40 ms, and 59,000 requests failed, none of a small ledger. This build still scanned the key index to prune |
| Second | The timers were not all created within 30 s |
| Third | The store nodes' disks filled, because the hot budget was 1 TiB on disks of 18 GB. The nodes exited, as documented, and the cluster was not repaired |

A commit takes 1.2 ms of a serving process's CPU time on these machines, so 69,000 commits a second need 83 of the 120 cores before the tunnel takes its share. A profile at 20,000 steps/s
is flat: a third in the kernel, about a tenth in page faults, and no function of Quirelog or SQLite above 2.2%.
