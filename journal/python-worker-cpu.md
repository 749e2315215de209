# The CPU time of a Python worker

**Problem.** W1 asks for 20,000 workflows a second, with the workers inside the 20 cores, and W4 for a replay of 10,000 entries in 0.5 s. The workflow here has one step, with a dataclass argument, a read, a decision and seven deferred writes.

All timings are from a shared 32-core machine with a load average of 30 to 75, on a CPython 3.11 without profile-guided optimization, against a development build. Repeats differed by up to 70%, so the changes were judged by
callgrind's instruction counts and by `strace`.

## The floor

Instructions for each workflow, with the messages passed in memory, 16 at a time:

| | Thousands |
| --- | --- |
| Straight-line code that only decodes the three messages and encodes the four | 78 |
| The same with two asyncio tasks, the workflow's and its function's | 148 |
| The first version | 506 |
| Now | 451 |
| A replayed entry, at first and now | 84 and 76 |

So the worker takes three times its floor, and **that gap is open**. The profile is flat: at first there were 430 calls, and no function had more than 4% of the time. Framing adds about 60 thousand instructions for each pair of WebSocket messages, which a busy worker shares among its workflows.

| Change | Gain by itself |
| --- | --- |
| Statements: one test of the parameters' types, and no generator as a context manager | 24 thousand instructions |
| Messages joined as bytes, not through a dictionary | 10 thousand |
| One flag instead of `inspect`, and no comparison walk for a scalar result | About 9 thousand, by difference |
| `Result` as a msgspec struct, which came with the client's work | About 10 thousand, by difference |
| A reused read buffer. asyncio allocates 256 KiB for each read | 9 system calls: 3 each of `mmap`, `mremap` and `munmap` |
| The flush waits for the tasks that a read has woken | 1 write of 4, and 2 polls of 8 |
| A thread id instead of `_get_running_loop`, which calls `getpid` | 6 system calls of 14 |
| Not done: a higher threshold for the collector | 31 thousand. It would change the application's whole process |

Together the three changes of system calls took a lone workflow from 44 calls to 25. The message of their commit says 35 and 22, which was miscounted.

## A short run

Thousands of instructions for the invoice of `benchmark_invoice.py`, as a [short run](one-record-workflows.md#in-a-worker) with framing, over a socket pair. So these are not comparable with the figures above.

| | 2 in a frame | 16 in a frame |
| --- | --- | --- |
| The argument, a dataclass of six integers, copied twice by `deepcopy` | 809 | 729 |
| Copied once, since no run calls a transaction function twice, and without `deepcopy` if all fields are immutable | 577 | 500 |
| Not done: no garbage collection | 576 | 471 |

The rest is flat, with no function above 4%.

## Real processes

CPU time of the worker for each workflow, in microseconds, from the functions of `clients/python/benchmark_worker.py`. The versions alternated three times, at a load average of 41 to 45. "Before" lacks the three changes of system calls.

| | Before | After | After, pinned to one core |
| --- | --- | --- | --- |
| `async def`, one at a time | 1,589, 1,288, 1,482 | 1,238, 1,309, 1,164 | 919, 954, 1,205 |
| `async def`, 64 at once | 301, 319, 283 | 299, 272, 294 | 359, 246, 254 |
| `def`, 64 at once | 493, 489, 533 | 459, 521, 547 | 427, 326, 301 |

In memory the same workflow takes about 90 us, so on this machine most of the time goes to framing, wake-ups and cold caches. At 290 us, 20,000 a second would take six cores of workers. That rate was not run.

A replay of 10,000 entries takes 0.14 s in memory at best. One run on real processes, before the last changes and at a load average of 75, took 0.52 s of the worker's CPU time, of which about 0.1 s were the 15 idle seconds around it.

## Threads or greenlets for `def` functions

| In memory, us | Three runs |
| --- | --- |
| `async def` | 108, 89, 107 |
| `def` on a thread | 160, 162, 425 |
| `def` on a greenlet, as a ten-line prototype | 109, 124, 108 |

With idle cores the threads took up to 560 us, and pinned to one core 150 beside 120 for `async def`. So their cost is the handover between cores, and not the lock itself.

Threads stay. Greenlets share one thread's locals, so two interleaved steps would share a `scoped_session` or a Django connection, and write into each other's transactions. A function that computes for 2 s would also lose the worker's streams.
Whoever needs the difference can write `async def`, or pin the worker.
