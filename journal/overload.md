# Refusing work under overload

## Problem

Every queue had a bound in bytes or entries, and `quirelog-bench overload` showed that none of them mattered. At twice the
capacity, 1-2% of the capacity was acknowledged within 500 ms, the median took 7-11 s, and almost nobody got `overloaded`.
Steps run on the async workers, so the backlog sat in the runtime's run queues and in sockets, before any handler counted it.

All figures: 8-core virtual machines (AMD EPYC), one serving process with 2 threads and three store nodes together on 3
cores, the generator on the other 5. Capacity varied from 16,000 to 30,000 steps/s between runs, so shares are compared.

## Options

| Option | Result |
| --- | --- |
| A smaller fixed limit on requests in progress | Not built. It cannot tell saturation from a failover or cold pages, when waiting is right |
| Timer lag as the signal | Not built. A timer's task can skip the shared queue, where the backlog is |
| A probe task through the shared and the local queue | Chosen |

A round lasts until the probe has run. After 250 ms of slow rounds, each round admits for 20 ms and refuses the rest. That
needs no estimate of the capacity, and ends as soon as rounds are short again.

| Variant, one run each unless several are listed | Goodput at twice the capacity | Acknowledged p50 |
| --- | --- | --- |
| No admission control, 10 s | 1%, 2%, 1% | 10.6, 6.7, 6.7 s |
| **20 ms rounds, 250 ms interval, 10 s** | 56%, 75%, 58%; 48% under a profiler | 126, 105, 130; 142 ms |
| 40 ms rounds, 10 s | 27%, 50%, 57% | 405, 292, 300 ms |
| 20 ms rounds, 5 s | 88%, 66% | 94, 118 ms |
| 10 ms rounds, 5 s | 47% | 73 ms |
| 100 ms interval, 5 s | 47% | 150 ms |
| 10 ms rounds and 100 ms interval, 5 s | 43% | 70 ms |
| Accepting connections without yielding, 5 s | 54% | 127 ms |

The runs are noisy, and only the first row differs from the second beyond doubt. Goodput stays well below the capacity.
The likely causes are that a refusal still pays for a read, HTTP parsing and a write (the kernel had 32% of the serving
process's samples), and that the generator holds 8,000 connections instead of 256. They were not separated.

## One abusive ledger

Ordinary ledgers offer a quarter of the capacity. Each cell has three runs of 10 s, on three machines.

| Abuse | Before: within 500 ms; p50; p99 | After |
| --- | --- | --- |
| Steps at twice the capacity | 22, 87, 88%; 777, 182, 42 ms; 2.1, 1.0, 0.9 s | 83, 88, 89%; 23, 18, 21 ms; 1.2, 1.0, 1.2 s |
| 1,000 slow queries/s | 87, 93, 93%; 143, 76, 40 ms; 1.3, 1.0, 0.9 s | over 99%; 16, 26, 31 ms; 188, 88, 177 ms |
| 100 requests/s of 4 MiB | over 99%; 8, 11, 8 ms; 77, 66, 60 ms | over 99%; 5, 8, 8 ms; 75, 153, 182 ms |

- A slot with 16 requests in a round is refused after 2 ms of it. At first, the time spent refusing a flood filled the round
  and got ordinary steps refused (10% of them in 5 s). A round is now charged only their share of its requests.
- In the one run whose timeline was read, every loss beside the flood of steps fell in its first 3 s. After that no ordinary
  step was refused, at a p99 of 47-78 ms. The flood opens 8,000 connections in that time, and ordinary clients' new
  connections probably wait behind them. Neither a shorter interval nor faster accepts helped.
- Each slow query used 5 ms of a worker before it moved to a blocking thread. That budget is now a tenth while the session's
  blocking threads are all busy. Refusals of ordinary steps fell from 5,605 to 0 and 376 in 5 s, in two runs that each
  also had one of the variants above.
- Fewer blocking threads per session also helped: a p99 of 56 ms with two and 17 ms with one. Four stayed, because two
  reports would otherwise hold up every query of their ledger that takes over 5 ms.
- Large requests were already bounded by the slot's share of `--request-memory`. Their higher p99 is not explained.

## Not solved

When the store is the bottleneck, the serving CPU is idle and nothing is refused. With the machine's disk capped at
15 MiB/s, the capacity was 4,074 steps/s, and goodput at twice that was 672/s, with a p50 of 2.9 s and 6,531 errors other
than `overloaded`, whose cause was not recorded. The next thing to try is a limit per shard on steps that await their commit,
set to what the shard acknowledged in the last half second, and suspended while it has no leader.
