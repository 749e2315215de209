# A transaction function waited for over 100 s behind unrelated ones

**Found by** an independent model tester, as a regression of [the turns of contended functions](contended-transactions.md). No release had it.

**How it showed.** A function of 60 ms waited for 30 to 104 s behind slow functions' extended locks. A paused client with 40 calls delayed the session's other functions by 44 s.
A workflow that wrote another table waited for 51 s behind 60 contended ones.

**Cause.** Each turn and each extended lock had a timeout, but the wait in their queues had none, so it grew with the number of functions ahead.

**Fix.** A run waits for both for at most 2 s, or 5 s for the longest lock, and then runs without them. See [the invariant and the measurements](contended-transactions.md#the-bound-on-the-wait).

**Test.** The unit tests of `turn_wait` in the engine, in simulated time: one for each of the three cases, and `random_functions_all_commit_and_wait_for_at_most_the_timeout_in_total`.

**Cost.** Functions with a backlog of over 2 s on one row conflict and run again. The bound was later [made a total over all runs](contended-transactions.md#fast-functions-beside-slow-ones).

**The queue for the lock.** Another model tester found that a function then still queued for the write lock, behind every rerun: 23 s behind 600, as in 0.4.0. A first run now gives that up within the same 2 s, and the tester's script shows 2.0 s.
A rerun keeps its position, because with a timeout it could lose each round and fail where it commits today. The test is `first_run_on_a_contended_session_does_not_wait_for_every_transaction_that_queues_for_the_lock`.
