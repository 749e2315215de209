# Eight legal worker transactions waited for each other's memory

**Found by** an independent model tester, from a lead of a code review.

**How it showed.** Eight workflows of one session each inserted 60 parameters of 1 MiB. All stopped at 26 to 28 statements, also after their worker was replaced and they were cancelled.

**Cause.** A transaction whose permit could not grow kept what it had and retried without end.

**Fix.** It rolls back, and the next run of its function first waits for twice the refused size, while it holds none. See [waits-and-budgets.md](waits-and-budgets.md).

**Test.** `workers::waiters::transactions_that_together_exceed_their_sessions_memory_all_commit_once`, and the seeded `random_waiters_delay_no_hot_workflow_without_bound`.

**Cost.** A refused function runs again, once for each doubling.
