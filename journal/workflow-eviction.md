# When a waiting workflow leaves memory

## Problem

Two goals conflict. A million sleeping workflows should cost a serving process nothing, which asks for eviction. The
cost of a step should not grow over a 100,000-step workflow, but an evicted workflow replays its whole journal at
1.3-1.9 us an entry (workflow-replay.md), so evicting it at each wait is quadratic.

## Options

The count is of loop iterations, replayed ones included, in a 600-step workflow that waits 20 ms after each step
(the test `replay_work_does_not_grow_with_the_journal`).

| Policy | Waiting for timers | Waiting for signals |
| --- | --- | --- |
| Evict at every wait | 180,900 | 180,900 |
| Stay 1 ms for each journal entry, and for deadlines within 2 s | 600 | 600 |

Not built: never evicting, whose memory grows with the sleepers; and a fixed delay, which is quadratic again for any
workflow whose waits are just longer, and keeps short workflows that would replay in microseconds.

## Choice

Residency proportional to the journal. A replay then follows a wait about 500 times as long as itself, so replay's
share of elapsed time is bounded, although one wake-up of a long and slow workflow still costs time in proportion to
its journal. `continue_as_new` is the remedy for that. The 2 s horizon exists because the shard is polled only every
250 ms, which is too coarse for a short timer. It is suspended while a session has more runnable workflows than its
2,048 executors.

## Measurements

Single runs on a shared 32-vCPU machine.

**Cost of a step**, in microseconds, for each 10,000 of 100,000 steps (`cargo bench -p quirelog --bench workflows`).
The last two rows include the test engine's own work for each step: its polls of the store, or a signal request.

| Wait after each step | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| None | 24 | 26 | 27 | 26 | 25 | 24 | 24 | 24 | 24 | 23 |
| 50 ms timer | 408 | 410 | 258 | 220 | 219 | 222 | 232 | 271 | 261 | 224 |
| Signal after 50 ms | 78 | 89 | 128 | 131 | 133 | 135 | 136 | 137 | 136 | 134 |

The rise in the last row levels off after 30,000 steps. Its cause was not isolated; each signal adds a random
idempotency key to the session's index, and other jobs were using the machine.

**A million sleepers**, with a throw-away client: 3 serving processes, 3 store nodes, release build, 1,000 `sql_script`
workflows in each of 1,000 sessions, started over HTTP in 26 s.

| | Resident memory of each serving process | Workflow tasks |
| --- | --- | --- |
| Empty cluster | 41-43 MiB | |
| 2 s after the last start, all sessions still open with their cached pages | 467-495 MiB | 0 |
| 8 s after restarting the serving processes | 43 MiB, no open session | |

A query then counted all 1,000,000 as `waiting`. How fast the middle figure falls without a restart was not measured.

**50,000 timers due in the same millisecond**, on the same cluster, one in each of 50,000 sessions, with no other load.
The workflows had left memory, but the sessions were still open. Each step ran once. From the deadline to the step's
transaction took at least 126 ms, 939 ms at the median, 2,170 ms at p99 and at most 2,219 ms.
