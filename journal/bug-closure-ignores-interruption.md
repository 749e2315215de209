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

**Open.** A loop that needs a returned or changed row still hangs if the statement needs a missing page, takes over 1,000 instructions, or exceeds the memory limit. No result can be made up for it.
Made-up rows would end only a loop that accepts their types and values. Abandoning the closure's stack would leak its locks, and free what its scoped threads still borrow.
`known_issue_closure_that_retries_until_it_reads_a_row_stops_after_a_page_miss` is expected to fail.

## A fix that was undone

From the 9,000th failed statement on, the cycle had a fourth mode, in which a statement waited for its pages and was not interrupted. Those statements shared one further execution timeout. That ended the loops
on a missing page or a long query. But a model tester found that it harmed finite closures that ignore errors, as with `unwrap_or(0)`. No release had it.

| Case | Without that fix | With it |
| --- | --- | --- |
| 20,000 lookups on a cold session of 60 MB, in an outage of the bucket | 201 small steps of that session, none over 1 s | A small step waited for the whole outage: 100.7 and 100.9 s |
| The same with 50 ms of latency, and no outage | The workflow took 3.6 s, and no small step over 1 s | 13.1 s, and a small step waited 9.9 s |
| 60,000 queries, beyond the default step timeout | `failed` after 34 s, with the timeout's error | `paused` as hung after 77 s |
| The same with `--step-timeout=6s` | `failed` after 8.1 s | `paused` after 16.6 s |

Each page had a new `BlockingSource`, so there was no read-ahead, the session's lock stayed held, and [a failed fetch was forgotten](bug-closure-waits-for-each-failed-fetch.md). A retry loop on one scan of 60 MB
held its session for 66 s. The further timeout was also granted if the failure was that timeout, and twice 30 s exceeds the hang timeout of 45 s.

**Untried.** The tester proposed these changes to that design:

- Keep one source for the run, and release the session's lock before the first wait, since the run is discarded.
- After a failed fetch, omit the fourth mode, or back off exponentially in statements.
- Omit it after a timeout or an exceeded limit, or give it only a quarter of the execution timeout.

None helps a statement that exceeds a limit in every run, which cannot succeed on SQLite itself either.
