# Contended transaction functions

## Problem

A tester posted gapless invoice numbers through SQLAlchemy, with ten workflows at once on each ledger, and each commit took 4.6 runs of the function. Another showed that a worker's function that pauses
for over 750 ms, or a client's for over 40 ms, never commits while batches change what it reads.

`clients/python/benchmark_contention.py` has these loads, and checks each ledger's numbers. The figures are from optimized builds on five cores of a machine with a load average of 20 to 100.

Three causes, from the code and the counts:

1. A session locks only after two conflicts. In a burst of ten, all ten have read by then, so nine run again: 1.9 runs for each commit at best.
2. A rerun keeps the lock for 10 to 40 ms of silence. A Python worker with hundreds of threads pauses for longer, so the next function gets the lock, and one of the two conflicts. The reruns then add to the worker's load.
3. One lock did two jobs. It kept other functions out, which costs nothing if they would conflict anyway, and it kept all other steps out, which is why its timeout must be short.

## Options

| Option | Verdict |
| --- | --- |
| A longer `--rerun-lock-timeout` | Not built: it leaves the first cause, and every batch and workflow start waits for a slow function |
| Wait at a statement that an open transaction has run with the same parameters | Not built: it misses inserts that return a rowid, which every ORM makes, and serializes on a row that all only read |
| All functions of a session one at a time | Not built: 100 independent functions of 100 ms would fall from 600 a second to 10 |
| **A queue of functions with an adaptive limit** | Chosen |

`FunctionQueue` admits one function at first. After four commits with others waiting it admits one more, and each further rise needs half as many. A conflict halves the limit and doubles that number, up to 256.
So a burst of ten on one row costs one rerun, and a long series under 1%. A turn delays no other kind of step. It expires, so a holder that waits for a client, the bucket or memory cannot block the queue, and no cycle of waits lasts.

A worker's function always takes a turn, because its rerun costs a replay. A client's takes one only when it takes the lock: programs that open two transactions on one ledger from one thread would otherwise wait for a timeout.
A client's turn is as short as its lock at first, since [a long one makes every stall a delay for all](interactive-transactions.md). It doubles when a function conflicts after its turn has expired, and shrinks by a sixteenth at each commit.

## Starvation

A function that is silent for T, while batches change what it reads, either delays them by T or does not commit. So the choice is only the bound, and who pays how often.

The earlier grant of 750 ms was for workers alone, and went to whoever asked at the right moment. A stream of functions of 100 ms could take every grant from one of 700 ms. Now functions of clients and workers wait for
it in order, after four conflicts. The second grant allows 5 s, which was already the bound for a client that keeps sending statements. Grants take at most a sixth of a session's time. A function that outlasts 5 s gets that
again only after 7, 11, 19 and 35 conflicts, so it soon costs the others what it did before.

**This raises the longest wait of a step for a silent transaction from 750 ms to 5 s**, after five conflicts of one function. Holding back only the steps whose pages the function has read would spare the others. It was not built:
SQLite's cache hides reads, and a step that is discarded after its run costs a Rust workflow a replay.

## Result

Runs of the function for each commit, and commits a second, in three alternating runs with two Python workers. "Before" is `99929255`.

| Scenario | Runs before | After | Commits/s before | After |
| --- | --- | --- | --- | --- |
| `orm`: 10 workflows at once on each of 100 new ledgers | 2.45, 2.60, 4.56 | **1.11, 1.10, 1.10** | 123, 97, 76 | 216, 247, 245 |
| `orm-awaited`: the same, with `wait_ms` in the start | 4.42, 2.80, 4.43 | **1.84, 1.82, 1.95** | 68, 143, 86 | 206, 203, 151 |
| `orm-steady`: 100 invoices on each of 10 ledgers, 10 at once | 1.10, 1.13, 1.11 | 1.04, 1.04, 1.04 | 228, 200, 235 | 221, 208, 157 |
| `orm-steady-awaited`, two runs | 1.10, 1.12 | 1.04, 1.04 | 181, 225 | 221, 179 |
| `worker-100ms`: 10 functions of 100 ms on one row | 3.52, 3.50, 3.53 | 1.06, 1.06, 1.06 | 31, 31, 32 | 38, 39, 38 |
| `client-100ms`: the same from a client, 50 on each ledger | 3.08, 3.08, 3.08 | 1.45, 1.44, 1.45 | 31, 31, 31 | 32, 32, 32 |
| `worker-independent`: 100 functions of 100 ms on different rows | 1.00 | 1.00 | 610, 689, 772 | **413, 397, 410** |

- The cost is the last row. A session that was just opened needs about a dozen durations of a function to raise its limit to 100, so the slowest of those took 1.3 s instead of 0.2.
- `orm-awaited` misses the target of 1.5. An awaited start [runs before it commits](one-record-workflows.md), for at most 1 s, and the workers need 4 s for that burst. So most functions begin, are discarded while they wait for
  their first statement, and run again on the ordinary path. Taking the turn before the code starts would avoid that, but doubles the time for which a busy row is held. It was not built.

With a batch every 50 ms, one run each:

| Scenario | Before | After | The slowest batch |
| --- | --- | --- | --- |
| A worker's function of 2 s | No commit in 20 runs | Commits in run 6, after 14.5 s | 1.97 s |
| Three clients' functions of 200 ms | No commit in 584 runs | Each commits in run 5, within 3.8 s | 0.20 s |

## The bound on the wait

Each turn and each grant expired, but the wait for all those ahead had no bound, and [a tester made it last for over 100 s](bug-function-waits-for-all-turns.md).

**Invariant:** before each run, a function waits for other functions' turns and grants for at most 5 s in total, the longest transaction, however many are ahead. It then runs without what it has not got, and its commit is validated as always.

The timeout is 2 s, and 5 s only for a grant of 5 s. A waiter that sees that the next grant is after its deadline gives up at once.

| Option | Verdict |
| --- | --- |
| 2 s for the grant of 5 s too | Not built: the function's own grant of 750 ms delays the next by 3.75 s, so it could miss each grant of 5 s |
| 5 s for all waits | Not built: a fast function would wait that long before each rerun |
| A queue for each row | Not built: the rows are not known before the function runs |

Debug builds on a machine with a load average of 30 to 75. "Unbounded" in the first table is the tester's measurement.

| Case | `99929255` | Unbounded | Bounded |
| --- | --- | --- | --- |
| An unrelated workflow behind a paused client with 40 calls | 0.2 s | 44 s | 2.0 s |
| The same behind 60 workflows of 1 s on one row | 0.7 s | 51 s | 2.1 s |
| A function of 60 ms on a busy row beside 3 of 2 s on another: calls in 120 s, slowest | 763, 1.4 s | 113, 33 s | 139, 8.5 s |
| Beside 10 of 2 s | 1,073 in 220 s, 1.1 s | 37 in 220 s, 104 s | 76, 15.5 s |
| Beside 3 of 6 s | 751, 0.75 s | 176, over 70 s | 322, 6.3 s |

| Runs for each commit | Unbounded | Bounded |
| --- | --- | --- |
| `orm`, three alternating runs | 1.10, 1.10, 1.10 | 1.23, 1.10, 1.26 |
| `orm`, one more run beside a build | Not run | 3.70 |
| `orm-awaited`, three alternating runs | 1.80, 1.74, 1.77 | 1.76, 1.92, 1.81 |
| `orm-steady`, `worker-100ms`, `client-100ms` | 1.04, 1.06, 1.44 | 1.04, 1.06, 1.45 |
| With batches: a function of 2 s; three of 200 ms | 6.00; 5.00 | 6.00; 5.33 |

What remains:

- The bound is for each run. A fast function that conflicts several times beside slow ones waits before each rerun, so it is still much slower than in `99929255`, where the slow ones never committed.
- A backlog of over 2 s on one row runs optimistically again, and wastes runs as it did before there were turns.
- Grants are no longer strictly in order, so one of many slow functions on busy rows can miss all of its grants.

## Fast functions beside slow ones

The first and the last of those were a regression against 0.4.0. Both had one cause: the session knew a run only by its `conflict_count`, so a fast function and a slow one waited in the same queues, and lost their position at each run.

`RerunTable` now carries three facts from a conflict to the next run: the time between the run's requests, the total wait so far, and a ticket. A function has no id, so a run continues the latest entry with its count. A wrong match changes only the scheduling, until the next conflict.
An id in the request would be exact, but the clients of 0.4.0 send none.

**Invariant:** over all its runs a function waits for turns for at most 2 s, and it never waits for a grant.

- A grant goes to the earliest ticket that needs its length. The others run optimistically meanwhile, as in 0.4.0.
- The locks of 750 ms and of 5 s have separate budgets, and a function asks for the one that its last run needed. One that took over 5 s gets none.
- A function whose last run took over 750 ms takes no turn. Nobody waits for a turn once only such slow turns have been in progress for 750 ms. A threshold of 250 ms was rejected, because the turns of `orm` take about 400 ms on loaded workers.

A client's function of 60 ms ran in a loop beside slow ones on another row, while a batch changed both rows every 50 ms. One run of 60 s for each debug build, at the same time, with a load average of about 100:

| Beside | Fast calls before | Now | The slowest before | Now | Slow commits before | Now |
| --- | --- | --- | --- | --- | --- | --- |
| 3 functions of 2 s | 25 | 100 | 6.2 s | 2.7 s | 4 | 4 |
| 10 of 2 s | 13 | 95 | 7.5 s | 3.1 s | 3 | 4 |
| 3 of 6 s | 50 | 114 | 16.9 s | 1.0 s | 0 | 0 |

Two seconds of the slowest calls are one slow function's lock, without which that could not commit. The tests are in `turn_wait.rs`, in simulated time.

**Cost.** Extended locks can take a third of a session's time instead of a sixth. Functions that wait for a grant waste runs meanwhile: in one run each, `client-200ms-batches` took 9.3 runs for each commit instead of 5.3, and `worker-100ms` 1.10 instead of 1.06. `worker-2s-batches` took 5 instead of 6.

**Limit.** A function that is silent for T beside conflicting batches either delays them by T or does not commit, so some bound must exclude the slowest. It is 5 s.
Each earlier slow function delays the next by six times its pause: a model tester measured up to 83 s beside three of 4.5 s, which exceeds a client's retry timeout.
The expected failure is `known_issue_function_of_over_five_seconds_commits_beside_conflicting_batches`.
