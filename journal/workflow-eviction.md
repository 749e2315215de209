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

The rise in the last row did not recur on a virtual machine with no other jobs. Wrong guess: that the cause was the
random idempotency key of each signal. The same benchmark there, on later code and in the development profile:

| Signal key | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Time-ordered | 156 | 189 | 186 | 189 | 189 | 164 | 205 | 208 | 199 | 158 |
| Random | 195 | 194 | 204 | 210 | 222 | 236 | 177 | 193 | 137 | 186 |

Two runs of `quirelog-bench long-workflow` on real processes show no steady trend either: with random keys, 789 to 795 us
from the first tenth to the last in one, and 622 to 751 in the other, with tenths that differ by as much. The likely
cause of the rise was the other jobs, which would also explain why the timer row fell by a similar factor.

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

## Returning the memory of idle sessions

`quirelog-bench sleepers` repeats the million on an 8-core virtual machine, beside a control with the same sessions and
no workflow. The memory was the sessions' recent pages, which stayed for ten idle minutes, and then in the allocator.

| Resident MiB of each server | Control | After the starts | 70 s later |
| --- | --- | --- | --- |
| Before | 57-68 | 414-450 | 416-453 |
| Close after 60 s, drop the cached hot packs, `mi_collect` on one thread | 57-60 | 435-464 | 416-440 |
| Also no huge pages, and free the pages on a blocking thread | 34-35 | 417-442 | 91-119 |
| Also `mi_collect` on every worker | 36-39 | 401-446 | 75-91 |

Wrong guess: that one `mi_collect` returns what a process has freed. It covers the calling thread's pages, and mimalloc
hands a full page back to the thread that filled it as soon as that thread frees a block in it. Each change by itself,
in a smaller run with 115-136 MiB after the starts and 7 MiB when empty (19 with huge pages):

| | MiB after the sessions closed |
| --- | --- |
| Huge pages on | 130 |
| Huge pages off | 57 |
| And `MIMALLOC_PAGE_RECLAIM_ON_FREE=-1`, which would also change the step path | 23 |
| Or instead, freeing on a blocking thread | 22 |
| And `mi_collect` on every worker | 17 |

The remaining 45 MiB or so were not traced. Reopening every session brings back 206-234 MiB, probably because an open
preloads a small session's packs whole.

A later run added two controls. A million completed workflows left 64-72 MiB and a million sleeping ones 63-67, and after a
restart both left the 23 MiB of an empty cluster. So the remainder comes from the burst of starts, not from sleeping.

A shorter idle time was rejected by arithmetic. The least active small ledger of the fleet takes a step every 14 s, so
30 s would make one in nine of its steps pay for a new epoch, and 60 s one in seventy.

## 50,000 timers on a real disk

`quirelog-bench timers --large-sizes 300MiB --rate 3000`, with all seven processes and the load on those 8 cores. The
earlier 1.2 s was on 32 cores and tmpfs.

| | p99 lateness, s | p50 of small ledgers before the timers, ms |
| --- | --- | --- |
| First three runs, one binary | 3.9, 6.5, 6.3 | 2.4, 3.9, 5.2 |
| No huge pages, under the profiler | 6.6 | 5.3 |
| No epoch check for the dispatcher's and the loader's reads | 5.9, 6.1, 5.6 | 8.7, 9.6, 5.8 |
| The same beside 1,000 steps/s | 4.2, 3.7 | 3.2 in the first |
| At 3,000 steps/s on 20 cores of a machine with a load average of 100 | 8.5 | 23 |

The machine slowed between runs, so the gain of that change is not established. During the burst the cores are 1% idle
and the profile is flat: first touches of memory 9%, `memmove` 5%, SQLite's interpreter 4%. A timer costs a load, a
replay and two commits, the second for the workflow's end. Not tried: ending the workflow in its last transaction, and
not dispatching a session again at every poll while its executors wait for their turn.
