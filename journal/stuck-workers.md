# Code that holds its thread

[isolation-latency.md](isolation-latency.md) has what later replaced the confinement, and the treatment of `json_patch` and `snippet`.

## The problem

| Input | Result before | Cause |
| --- | --- | --- |
| One `LIKE` of 40 KB on 1 MB of text | The process froze for 35 to 50 s, past the step timeout | SQLite checks for an interrupt only between instructions |
| A workflow that loops, or a closure that blocks | The process froze for good, and then the next owner | Nothing bounded application code |
| 70 cold reports whose clients had left | A 30 ms step of a small ledger took 52 s | 64 permits for blocking threads were held during bulk reads, and nothing cancelled a query |

One blocked worker was enough. It can be the last one that polled the I/O driver, and then the others stay parked. The task in
its LIFO slot and the tasks that yielded on it cannot be stolen either.

The tests missed it because every slow query in them was a recursive CTE, which reaches the progress handler every 20 us, and every
workflow was well behaved. The simulator runs on one thread, where no code can be slow. The test of the blocking permits used one
abusive ledger, which the limit of four for each session contained.

## Options

| Option | Verdict |
| --- | --- |
| Spare workers, woken by a watchdog | Not built. They cannot take the LIFO slot or the yielded tasks, which may be the store client's. They also run out |
| `block_in_place` around every transaction ("handover") | Built. It wakes a thread and often moves the worker for each step |
| Requests and workflows on executor threads, in a pool that grows when it is stuck ("threads") | Built. Two more thread switches for each step |
| Inline, with a watchdog that takes the worker from the stuck thread | Chosen |

Commit `5d98d90` has all of them behind `QUIRELOG_EXECUTION`, and the next commit removes the losers.

tokio has no call that takes a worker from its thread, and at first that seemed to rule the watchdog out. But `block_in_place` does
two separate things. It empties the LIFO slot and puts the worker where any thread can take it, which is cheap. Then it spawns a thread
to take it, on the pool of the *current* handle. With another runtime's handle entered, the first spawn creates a thread that stays parked
in `on_thread_start`, and later spawns go to a pool that was shut down. The watchdog only has to unpark that thread. This uses public
calls, but relies on where tokio spawns. If that changes, the result is the handover option, and a test fails.

## Measurements on a busy machine

The machine had 32 cores and a load average of 75 to 130, so latencies are mostly noise. One serving process with 2 workers took 5,000
post-invoice steps/s on 2,000 ledgers, and the variants alternated. The figures are the serving process's CPU time per step, in us.

| Variant | First series, with a tick of 1 ms | Second series | Median p99 of the second, ms |
| --- | --- | --- | --- |
| Release 0.1.0 | 110, 116, 114 | 114, 110, 85, 108, 95 | 25 |
| Inline, unwatched | 117, 125, 104 | 126, 111, 125, 107, 123 | 22 |
| Watchdog | 125, 128, 127 | 126, 126, 122, 101, 128 | 39 |
| Threads | 138, 146, 131 | 134, 157, 134, 139, 174 | 25 |
| Handover | 212, 209, 179 | | |

In `quirelog-bench overload`, beside a long function or a stuck workflow, the other ledgers' p99 was 0.7 to 7.6 s with unwatched inline
execution, and thousands of steps were refused in each phase of 3 s. It was 14 to 343 ms with the watchdog and 22 to 512 ms with
threads, against 14 to 74 ms with nothing beside. Threads mostly had the lower p99 and fewer refusals, above all beside cold reports.
That comparison is uneven: their pool grows when the machine preempts it, and admission does not see its queue.

## The watchdog's tick

The first version ticked every millisecond. On a virtual machine at load 100, a tick took 40 us, so the thread used 3% of a core, and it
replaced about 70 workers a second that had merely been preempted. It now ticks every 5 ms, which is the inline budget that ordinary SQL has
anyway, and every millisecond for 10 s after a section was stuck for 50 ms. It sleeps while no section runs.

## CPU for stuck threads

A replaced thread still competes with the workers. The first idea was `nice`, but an unprivileged thread cannot raise its priority
again, and a thread that leaves `block_in_place` may take the worker back from its successor. CPU affinity can be restored, so long
sections are confined to half of the CPUs. Permits for CPU time would need the code's cooperation, which stuck code does not give.

## Hung workflows

The watchdog reads the thread's state and CPU time from `/proc` every 50 ms. CPU time and sleep count. Waiting for a CPU, a disk or a page
does not, and a pause of the process is one tick. So no fault of the engine or the machine pauses a workflow. The timeout is half as long
again as the step timeout, so that slow SQL fails its step first although page waits are only sampled. A hang is never a step's result.

The hung thread may hold the session's lock, and may return at any time. Ending the epoch solves both with the existing fencing. The first
design wrote the pause after reopening, but an open wakes the due workflows, which would hang again. The process therefore remembers the
workflow until the pause is durable. If the slot moves before that, the next owner waits one more timeout and pauses it. Counting starts
in the database would close that gap, at the cost of a durable write before every replay.

`run` closures may borrow from their workflow, so they cannot be spawned elsewhere without breaking applications. The workflow's task
polls them under the watchdog, with a separate runtime entered for what they spawn.

## SQLite's functions

| Function | Growth | Treatment |
| --- | --- | --- |
| `instr`, `replace` | Product of the sizes | Replaced, with `memchr`'s linear search |
| `trim`, `ltrim`, `rtrim`, `unhex` with two arguments | Product of the sizes | Replaced by the same loops with a check for interrupts |
| `LIKE`, `GLOB` | Product of the sizes | SQLite's own up to 256 bytes of pattern, else a rerun with replacements |
| `json_patch` | 0.14 s for 5,000 keys, 2.1 s for 20,000 | None |
| FTS5 `snippet`, `highlight` | 0.3 s and 4 ms for 5,000 matches in a row, 4.8 s and 52 ms for 20,000 | None |
| `printf`, `json_tree`, `json_set`, `json_pretty`, `bm25`, FTS4 `snippet` and `offsets` | Linear in the same test | None needed |

Overriding `like` disables the index optimization, and the flag that enables it is not public. The first version therefore only limited
patterns to 1,000 bytes. That refused SQL that had worked, so now the built-in's limit triggers a rerun. A closure can swallow that error,
so it is detected in SQLite's log callback.

A built-in cannot be wrapped, only reimplemented, which for `json_patch` and `snippet` would be a large copy of SQLite. They can
overrun the timeout, on a confined thread. The comparison with SQLite's own functions found one mistake: `sqlite3Utf8Read` was
written from memory of an older release, which mapped U+FFFF to U+FFFD.

## Threads that wait for storage

SQLite's VFS is synchronous, so a cold scan needs a thread. What was scarce was the permit, and the 8 MiB of private memory behind it.
Releasing the permit during a wait would not release that memory, and 64 spinning queries would still hold all permits. Steps and queries now
have 512 threads each, and beyond the first 32 of each a transaction borrows all its memory from `--sql-memory`, so the bound is unchanged.

hyper notices a closed connection only while its task is polled, and a blocking query suspended that task. A query now moves to its own
task before it blocks, and a short one pays no spawn. Steps are not cancelled: a client that times out and retries a long
`CREATE INDEX` under its key would never see it finish. The 30 ms step beside 70 abandoned reports now takes 58 to 114 ms, against
41 to 58 ms alone (test profile, load 56 to 96).

## What remains

- A hung thread runs until the process exits.
- Each stuck section costs its worker up to 2 ms, so thousands of closures that block at the same moment delay others, and take a thread each.
- A task that a closure spawns and that blocks can delay other workflows' external calls.
