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

**Loops that need a true result** still hung if the statement needed a missing page or over 1,000 instructions, since no row can be made up. The first fix assumed that an inline run cannot wait. It can: it runs in a section whose worker
the watchdog replaces. So from the 9,000th failed statement on, the cycle has a fourth mode, in which a statement waits for its pages and is not interrupted. All such statements share one further execution timeout, and a failed fetch ends the mode.
A lower threshold would make a finite loop that ignores its errors wait for pages, with the session's lock, in a run that is discarded.

The tests are `closure_that_retries_until_it_reads_a_row_stops_after_a_page_miss`, `closure_that_retries_a_long_query_stops_after_an_interruption`, and on the engine `closure_that_retries_until_it_reads_a_row_completes_on_a_cold_session`.

That wait takes no permit of the threads for steps, like any inline run that holds its worker.

**Limits.** A loop that retries a statement that exceeds a limit in every run cannot succeed, as on SQLite itself, so the hang timeout pauses its workflow. A current-thread runtime, which only tests use, cannot wait for a page.
