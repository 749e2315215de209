# Freeing space in a full hot tier

## Problem

With a budget of 1.1 times the steady-state hot bytes, a shard starts at 91% use, above both limits for steps. Small
ledgers must still succeed 99.9% of the time through eleven minutes of slow or absent bulk storage, and large ones must
run again afterwards. Short runs had shown 93%, and large ledgers refused for good with no backlog.

All figures are from `quirelog-bench f3 --budget-factor 1.1` with 2,350 small and 150 large ledgers at 1,000 steps/s, the
whole cluster on one 8-core virtual machine, and disk caches of 1 GiB.

## The benchmark had no steady state

A clone has no tail and no garbage. The new fleet took 800 MiB, and 1,084 MiB after three minutes, still growing by 7% a
minute. A budget of 1.1 times that leaves almost nothing to free. At the fleet's rate the quietest large ledger needs
hours for one cycle of checkpoint and promotion, so a longer warm-up is no answer. Cloning aged templates is none either,
because a clone packs its source's tail.

Each ledger now first gets a uniformly random number of requests, up to 400 or 6,000, about 900,000 in all. That gives
about 1,620 MiB, growing by 2% a minute. It is still below the true steady state, which makes the budget tighter than the
target asks. The new fleet is kept as a harder case, since it is what a user has after a migration.

The needed bandwidth had also included prefetch, 10 to 17 MiB/s against 2 to 3 without, so "a tenth" was several times
too generous.

## Attempts

| Version | Fleet | Fault | Small ledgers: success, p99 against normal | Large ledgers after recovery |
| --- | --- | --- | --- | --- |
| 0. Before | New | 66 s | 22.5% | 0% |
| 0. Before | Aged | 6 min | 99.31%, 1.35x | 100% |
| 1. Single edits, small ledgers stay hot | Aged | 11 min | 100%, 1.13x | 100% |
| 1. | Aged, budget set as the fault begins | 4 min | 99.67%, 4.6x | 100% |
| 1. | New | 4 min | 99.977%, 0.55x | 0% |
| 2. Recompression, lower floor, two rewrites at a time | Aged | 11 min | 100%, 1.17x | 100% |
| 2. | Aged, budget set as the fault begins | 11 min | 100%, 2.3x | 100% |
| 2. | New | 11 min | 99.999%, 1.30x | 100% |
| 3. Paced promotions | Aged, two runs | 11 min | 100%, 1.32x and 2.36x | 100% |
| 3. | Aged, budget set as the fault begins | 11 min | 99.998%, 1.14x | 100% |

Version 0 is commit 25db3e4, and the others are, or are close to, 4c8af4f, 6e56250 and bb79eaf.
Each version bundles several changes, and a run takes 25 minutes, so the gain of each by itself was not measured.

**Version 0** had two faults that the code shows. The lowered threshold also promoted the busiest small ledgers, those of
2 to 8 MiB, whose steps then needed bulk storage. And a listed session was first checkpointed to the hot tier, at about
three times the size of its tail, and only then promoted, so slow bulk storage made the remedy fill the tier.

**Version 1** replaces tail and packs in one edit: in bulk storage for a large session, in the hot tier for a small one.
An upload of a tail blocks the session's checkpoints, so it is abandoned when one becomes urgent. Small sessions are
listed by the bytes that they free, and only as many as bring use back to 66%. They are promoted only when the bytes that
nothing else can free approach the limit. The first rule for that counted every tail as free space, even one too short to
be listed, and the simulator found a shard that then made no progress. The rule now counts only listed bytes.

In the new fleet, 954 MiB remained of a 1,190 MiB budget: 652 of small ledgers, mostly LZ4 packs with nothing to merge, and
110 of large ledgers' tails under the floor of 2 MiB.

**Version 2** records each pack's compression in the manifest, so that a shard can list an idle session whose packs
Zstandard would shrink, by an assumed 30%. The promotion threshold falls to 512 KiB. The new fleet ended at 835 MiB, after
a run twice as long. Its six failed steps were `hot_tier_full` at under 87% use. Five ledgers outgrew the
promotion threshold during that run, and the benchmark notices that only once a second, which is the likely cause.

**Version 3** starts at most five promotions a second in a process, because the whole backlog had started at once and
raised the median of all steps to 70 to 150 ms for two seconds. Over the minute after the budget was lowered, the p99 of
small ledgers went from 72 to 17 ms at 1.5x and from 40 to 36 ms at 1.1x. It did nothing measurable for the 150 s after the
outage: 2.5 to 6.3 times normal, against 3.2 to 8.3. The guess that promotions cause that peak was therefore incomplete.
The large ledgers' steps that waited for pages also resume then, and that was not tried.

Two of the six full runs at 1.1x on an aged fleet missed the limit of 2x on the p99, with 2.3x and 2.4x. In both it was
still 1.6x and 2.2x at the end of the recovery, and in another run it fell from 15 to 1.5 ms with no change in the load.
The machines' noise is as large as the limit, and a control run on the same host at the same time would be needed to
separate it.

Later runs did separate it. A process beside the cluster sampled `/proc/stat` and timed an fsync every 50 ms, and the
benchmark now prints each minute's p99 with the CPU time that the hypervisor stole. Within one slowdown, with the same load
and no burst of maintenance:

| Cores stolen, of 8 | 0.02 to 0.03 | 0.05 to 0.07 | 0.17 to 0.26 | 0.40 | 0.72 |
| --- | --- | --- | --- | --- | --- |
| Small ledgers' p99 in such a minute, ms | 4.1, 4.4 | 4.9 to 5.5 | 6.3, 6.9 | 8.6 | 10.7 |

That is a factor of 2.6 from the machine alone. Two simultaneous runs of one binary both lost about 0.35 cores during the
baseline. During the fault one lost 0.3 and had a p99 of 0.88 times normal, and the other lost 0.75 and had 1.91. The
run that gave 2.36 has no such samples, so for it this cause is an inference.

The guess that the machine explains everything was wrong. Two costs recur in the three runs that were examined per 10 s:

- About ten minutes after the budget is set, the probe's fsync takes 60 to 80 ms for a few seconds, and that minute's p99 is
  41 to 53 ms even with nothing stolen. The three store nodes share that disk, so a compaction that they start together is
  the suspect. It was not confirmed.
- During the outage, the retries of failed reads raise the serving processes' CPU time by 60 to 80%. A shared pause after
  consecutive failures would remove that, and was not built.

On a quiet machine those two minutes alone bring the ratio close to 2, because they hold most of the slowest 1% of eleven.

| Full runs on an aged fleet, in order | 1.1x | 1.1x, set with the fault | 1.5x |
| --- | --- | --- | --- |
| Before the changes in [serving-memory.md](serving-memory.md) | 0.88, 1.91 | | |
| After them | 1.54, 0.86, 1.10 | 1.99 | |
| `d2e088b` | 3.64, with up to 1.76 cores stolen | | 1.91 |

No step of a small ledger failed in any of them.

With a minute to settle, the fault only grazes the throttle, at 66 to 69% use. Half of the large ledgers' steps fail on
cold pages and add nothing, and the rewrites absorb the rest. `--settle 0s` is the run that exercises throttling and
refusal.

## Not done

- **Shares that follow each shard's use.** The fullest shard held about 10% more than the mean, and drained like the
  others.
- **Smaller reserves.** Raising the limit of large sessions from 78% would have hidden the new fleet's problem for a few
  minutes, at the cost of the room that small ledgers need during an outage.
- **Zstandard for every hot pack.** It would cost CPU at every checkpoint and reload of a cluster that has room.

## Rebuilding a store node

Bulk bytes grow tenfold because the same 150 ledgers are ten times larger, 600 MiB against 6,000 MiB. Ten times as many
ledgers would grow the hot tier too, through their tails and warm sets, and so would not isolate bulk bytes. Only the pack
indexes grow with a ledger, and aging left the larger fleet with about 4% fewer hot bytes, not more.

| Machine | 600 MiB, seconds | 6,000 MiB, seconds |
| --- | --- | --- |
| A | 5.01, 4.71, 5.22 | 13.22, 9.93, 5.12 |
| B, larger first | 4.61, 3.81, 3.00 | 4.41, 3.51, 5.31 |
| C | 4.66, 4.88, 4.80 | 4.61, 4.32, 4.21 |
| A again, larger first | 6.41, 4.60, 4.61 | 4.83, 5.82, 6.42 |

The fourth pair was added because of the first one's outliers, whose cause was not found. The ratio is 1.06 for the medians
and 1.27 for the means.
