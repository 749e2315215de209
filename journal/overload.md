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

## A saturated store

When the store is the bottleneck, the serving CPU is idle and nothing was refused. With the disk capped at 15 MiB/s, one
run had 6,531 errors other than `overloaded`. The benchmark now lists such errors. In every later run all of them were
`unavailable`, "no credit within 2s", `not_committed`: the request for hot tier credit queues behind the commits. No client
saw an error from fencing, and every ledger matched.

`pages/src/session/backlog.rs` limits a shard's pending commits to what it acknowledges in 200 ms. A fixed limit was not
built, because it would also refuse during an election. The limit starts after slow rounds that do not get shorter.

| Variant; capacity 3,200-3,900 steps/s | Goodput at twice the capacity | p50 | p99 | `unavailable` | Refused at half the capacity |
| --- | --- | --- | --- | --- | --- |
| No limit, 6 s | 18% | 2.1 s | 11 s | 372 | 0 |
| No limit, 15 s | 17, 15, 11% | 5.9-7.0 s | 22-27 s | 1,278, 288, 415 | 0 |
| After three slow rounds (88fc712), 6 s | 48% | 0.7 s | 5.2 s | 354 | 10-14% |
| The same, 10 s | 46% | 0.6 s | 7.5 s | 120 | 0 |
| **Also 2 s of them, checked in mid-round, 6 s** | 66% | 0.5 s | 5.6 s | 0 | 0 |
| **The same, 15 s** | 28, 21, 21% | 1.1-1.8 s | 12-14 s | 267, 195, 242 | 0 |

- The capped disk stalls for up to a second at half its capacity, which the first variant mistook for overload.
- The 6 s run of the chosen variant was misleading: longer runs are far worse. The two variants were not compared at 15 s.
- The backlog drains in 3-6 s instead of 16-17 s. Beside a flood on one ledger, the others' goodput rose from 69-83% to 86-94%.
- `post-invoice` had no retry at any rate up to saturation (two machines, at most 512 connections), nor in three runs that
  killed a store node.

## The cost of a refusal

At twice the CPU capacity both workers are busy, and the profile is flat: a third is the kernel, and no function has 5%.
Two cores did 10,000 steps and 30,000 refusals per second, so a refusal costs about 35 us against 100 us for a step. If
their ratio is r, goodput is (1 - 2r) / (1 - r), so 85% needs r = 0.13. No threshold can give that, and none was changed.

| Variant, 5 s | Goodput at twice the capacity | Others' goodput beside a flood of steps |
| --- | --- | --- |
| Unchanged | 43, 50, 49, 58, 64, 60% | 80, 87, 89, 100, 78, 98% |
| A flooded slot's refusals delayed by 250 ms (8640cd8) | 89, 72% | 86, 100% |
| That, with a 100 ms interval and 30 ms rounds | 79% | 95% |
| 30 ms rounds | 28% (capacity measured at 26,800) | 46% |
| 100 ms interval | 68% | 100% |

- The share falls as the measured capacity rises, and that varied from 16,000 to 27,000 steps/s, so these rank poorly.
- The delay was rejected. It works by occupying the flood's connections, so it depends on the generator's limit, and it
  fills the process's own: 10,700 connections were reset in one run.
- The shorter interval was not tested below capacity, where it would refuse after a short stall.
- Part of the p99 of 1 s beside a flood was the generator's. With 16,384 ephemeral ports it was 0.8-1.1 s, and with 48,600
  it was 0.2-0.7 s. The likely cause is the kernel's search for a free port.

Endless queries were already bounded: four blocking threads for a session, and four for its snapshots. A test now sends
64 of them, and fails without that bound.

## Not solved

- Steps that wait for credit are not counted in the backlog. While credit is missing, the queue of commits can drain,
  which probably ends the congestion just before all those steps run at once. That would explain the long tail and the
  remaining `unavailable`. Next: count them, and send credit requests ahead of the commits.
- Refusals need a cheaper path than one HTTP/1.1 request on each of thousands of connections.
