# Store tail latency

Figures are from `quirelog-bench post-invoice` ([docs/benchmarks.md](../docs/benchmarks.md)) on an idle 32-core virtual
machine: 20 cores, 3 to 4 s per rate, three runs. The baseline is commit `044e039`.

## Problem

The baseline completed nearly 100,000 steps/s, but its p99 passed 10 ms at 20,000, with a p50 of 2.5 ms. With the data
on tmpfs the p99 stays near or under 10 ms up to 60,000, so most of the tail is the disk. The suspect, not confirmed by a trace: a log
append's fdatasync needs an ext4 journal commit, which waits behind a 16 MiB flush of the applied state.

## Options

| Variant | p50 at 20,000/s, ms | p99 at 20,000/s | p99 at 40,000/s | p99 at 60,000/s |
| --- | --- | --- | --- | --- |
| Baseline | 2.2-2.7 | 11.4, 10.4, 11.3 | 14.0, 11.8, 15.0 | 47, 37, 55 |
| A: random flush thresholds (`a3655df`) | 2.6-2.7 | 8.6, 9.8, 9.3 | 9.2, 11.3, 10.0 | 49, 49, 14 |
| A and `--flush-size 2MiB` | 2.8-3.1 | 6.2, 6.0, 6.2 | 12.0, 13.9, 12.5 | 44, 33, 41 |
| A and a preallocated log | 1.9-2.1 | 7.7, 7.5, 7.5 | 9.5, 9.1, 7.1 | 39, 14, 13 |
| A and both | 2.0-2.2 | 5.6, 5.2, 4.7 | 9.8, 11.3, 9.8 | 42, 32, 37 |
| A on tmpfs (not durable; the floor) | 1.1-1.3 | 3.9, 2.7, 3.1 | 6.1, 4.9, 4.7 | 10.3, 9.6, 7.9 |

The last five rows alternated on one machine. The baseline ran on another instance and lacks other commits too, so the
gain of A alone, about 2 ms, is uncertain.

At the baseline, 3 shards with 2 Raft threads were no better than 4 shards with one (p99 11-18 ms at 20,000/s).

## Choice

- Keep the random thresholds.
- Add `--log-preallocation`: 0.7 ms off the p50 and about 1.7 ms off the p99 at 20,000/s. It costs about 20 us of store
  CPU per step there, probably because faster fsyncs make smaller batches. It is off by default: it writes that much at
  each start, and a log that has passed 1 GiB recycles its own files anyway.
- Keep the flush size at 16 MiB. 2 MiB wins at 20,000/s and loses from 40,000/s.

Still open: the stall of 50 ms or more that most runs show at 60,000/s. It never appeared on tmpfs; the first
compaction of the applied state is the next thing to check.

## A wrong comparison

The first runs gave PostgreSQL a p99 of 16-42 ms from 6,000 steps/s with 64 connections, and a highest rate of 4,000.
A new cluster zero-fills each WAL segment in the commit path. With recycled segments its highest rate is 15,000-17,000,
so the benchmark now preallocates both systems' logs. With 32 connections it saturated at 12,400-14,200; more than 64
were not tried.
