# A worker's transaction function of 100 ms never committed on a busy row

**Found by** an independent model tester, from a known limit.

**How it showed.** The function had not committed after 384 runs in 40 s, with no error.

**Cause.** A rerun keeps the session's lock for 40 ms of silence, however often it has conflicted. That protects other steps from a function that always stalls (see [interactive-transactions.md](interactive-transactions.md)), but a workflow has no retry timeout.

**Fix.** After eight conflicts a worker's function gets the lock for 750 ms of silence. A session grants that to one function at a time, and for a sixth of the time, so one that always stalls cannot stop the others. A function that always pauses for longer still does not commit on such a row. [A later fix](bug-slow-function-starves.md) replaced this one.

**Test.** `workers::waiters::function_that_outlasts_the_rerun_lock_timeout_commits_on_a_busy_row`, and the unit test of what is now `extended_lock`.

**Cost.** The session's other steps wait for as long as that function pauses.
