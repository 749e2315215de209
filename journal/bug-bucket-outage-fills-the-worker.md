# In a bucket outage, a large ledger's workflows stopped those of hot sessions

**Found by** an independent model tester of the workers.

**How it showed.** 1,100 workflows waited for cold pages, and a small session's workflow did not run for the whole outage.

**Cause.** A run kept its worker's permit while the serving process retried its statement without end, and permits had no share for each session.

**Fix.** Permits have a share, and a run for which the worker has had no work for 2 s is preempted if another session is starved. Its retries then end. See [waits-and-budgets.md](waits-and-budgets.md).

**Test.** `workers::waiters::workflows_that_wait_for_bulk_storage_leave_a_full_worker_and_complete_later`.

**Cost.** A preempted workflow is replayed, and its transaction function runs again.
