# Memory that one client can take

Each limit held for one request, but nothing multiplied them by the concurrency. Writing a test that caps a real serving
process (`crates/cli/tests/end_to_end/resource_limits.rs`) turned up five gaps. The sizes are computed from the limits,
not measured.

| Gap | Worst case before | Now |
| --- | --- | --- |
| 512 MiB per transaction, 64 blocking transactions | 32 GiB; 2.5 GiB from one session | Past its first 8 MiB a transaction borrows from `--sql-memory` |
| A value was written as JSON before the result limit was checked | 384 MiB for 64 MiB of NUL characters | Its size is computed first, and the buffer is charged to the transaction |
| A parameter `1,` takes 32 bytes once parsed | 256 MiB for a body of 16 MiB | A body of 8 KiB or more is scanned, and charged for its parsed form |
| A reply stayed in memory until its client read it | 32 MiB per connection | Large replies have a budget of their own |
| Nothing interrupts one SQL function | `randomblob` of 20 MB ran on an async worker | A transaction that needs more than 8 MiB moves to a blocking thread |

The last one was seen, not reasoned: with 40 such queries on two workers, three failed with `unavailable`. That became
rare after the change, and starved workers were the guess. The guess was half right. With four copies of the test and eight busy
loops on a 4-core virtual machine, 19 of 25 runs failed with `no credit within 2s`, nearly all on the `randomblob` query.
SQLite holds one process-wide mutex while it fills a blob, and each write transaction takes that mutex for its journal
header, so the async workers queued behind 30 blocking threads. The engine now has its own `randomblob`, with a generator for
each thread: 0 of 77 runs failed under the same load.

SQLite's own heap limit was rejected without being built. It takes a global mutex on each allocation, and fails whichever
transaction allocates next, which is usually a small one. A small transaction now touches no shared counter. A
transaction that meets the shared limit gets `overloaded`, and workflows do not record that as the step's result.

With `--sql-memory 128MiB` and 40 concurrent runaway queries of four kinds, the process peaked at 547 MiB resident
(149 MiB with endless loops alone), and every step of another session succeeded. Development build, shared machine.

Still open: 64 endless queries on 16 sessions hold every blocking thread until `--step-timeout`. Steps that finish inline
go on, but other long transactions wait. The reply of a write is sent even past the budget.
