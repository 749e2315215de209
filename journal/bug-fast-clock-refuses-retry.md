# One fast clock refused the retry of a workflow that had just failed

**Found by** an independent model tester of the request record.

**How it showed.** With the owner's clock 60 days fast, `retry` answered that the retention had ended, and that answer was final for its key.

**Cause.** The retry counted a workflow as expired by the later of two clocks, and the pruner by the earlier.

**Fix.** Both use the earlier. A retry still never sees part of a journal, because the pruner, since 0.2.0, sets the expiry of a partly pruned workflow to 0.

**Test.** `fast_clock_refuses_no_retry_of_a_caller_or_its_callee`.

**Cost.** Under a slow clock, a workflow can be retried for as long as it is kept.
