# Polling workflows of one session stopped all others

**Found by** an independent model tester of the promises.

**How it showed.** With 1,000 workflows that waited 1.9 s in a loop, a workflow of another session had not begun after 60 s, while the worker was nearly idle.

**Cause.** A run with a near deadline kept its worker's permit whether or not others waited for it. With a long journal, the same held for a session's 2,048 executors.

**Fix.** While others wait, a run leaves at any wait that outlasts its time slice, and a session leaves a quarter of a worker free. See [waits-and-budgets.md](waits-and-budgets.md).

**Test.** `workers::waiters::polling_workflows_leave_a_full_worker_to_their_own_and_other_sessions`, and the unit tests of `residency` and `run_permits`.

**Cost.** One session has at most 750 of a worker's 1,000 runs. On a full worker, short timers are up to one poll of the shard (250 ms) late.
