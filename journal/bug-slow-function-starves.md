# A function that paused for over 750 ms, or a client's for over 40 ms, never committed on a busy row

**Found by** an independent model tester, from a known limit.

**How it showed.** While a client updated a row 20 times a second, a function that read it, paused and wrote it ran until its retry timeout, or in a worker for ever.

**Cause.** No number of conflicts gave a client's function the lock for more than 40 ms of silence, or a worker's for more than 750 ms. That grant was not fair either.

**Fix.** After four conflicts any function waits in order for a lock of 750 ms, and after five for one of 5 s. See [contended-transactions.md](contended-transactions.md).

**Test.** quirelog `interactive::function_that_pauses_for_a_second_commits_although_a_batch_arrives_in_every_pause`, `workers::waiters::function_that_outlasts_the_rerun_lock_timeout_commits_on_a_busy_row`, and the unit tests of `extended_lock`.

**Cost.** The session's other steps wait for as long as that function takes, up to 5 s, and for at most a sixth of the time. A function that always takes over 5 s still does not commit on such a row.
