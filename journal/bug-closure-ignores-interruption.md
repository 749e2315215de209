# A closure that ignores every SQL error never sees its interruption

**Found by** an independent model tester of an application that embeds the engine.

**Symptom.** A closure tried invoice numbers until `db.execute(..).is_ok()`. With 2,000 numbers taken it never returned, and its workflow was paused as hung after 45 s. The thread spins until the process ends.

**Cause.** After a page miss or at the end of the inline budget, every statement failed until the closure returned, and only then did the step run again. The closure took those errors for conflicts.

**Fix.** The run is discarded whatever the closure does, so its statements need not keep failing. After 100 failed ones, the next 100 run on the pages that are in memory. In the 100 after those the authorizer
turns each write into one that needs no page of its table. Then the cycle repeats, so a loop that ends only at an error also ends. The closure returns, and the step runs again or reports its limit.

Rejected without being run:

- Panicking in a callback. That would unwind through SQLite's C frames. Between statements the closure calls only rusqlite.
- Holding a borrow of rusqlite's `RefCell`, so that its next call panics. A destructor that runs SQL would panic again and abort the process.
- Running every closure on a blocking thread. Every step would pay for the switch, and the step timeout would still start the same loop.

**Tests.** `closure_that_ignores_every_error_stops_after_an_interruption` and `loop_that_ends_at_an_error_still_ends_after_a_retry_loop` in `crates/sqlite/tests/sqlite/retry_loops.rs`.

**Cost.** The connection of such a run is closed. Its closure may see successes that are never committed.

**Open.** A loop that needs a returned or changed row still hangs if the statement needs a missing page, takes over 1,000 instructions, or exceeds the memory limit. No result can be made up for it, and an async worker
cannot wait for the page. Made-up rows would end only a loop that accepts their types and values. Abandoning the closure's stack would leak its locks, and free what its scoped threads still borrow.
`known_issue_closure_that_retries_until_it_reads_a_row_stops_after_a_page_miss` is expected to fail.

**Untried.** For a missing page, the worker could leave the runtime. At the 100th failed statement, the page source would wait in `block_in_place`, as a blocking run does. Only looping closures would pay for that.
It needs a blocking thread's permit and a runtime that can block, and does not help with an exceeded limit.
