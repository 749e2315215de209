# A refused restore named a signal as lost that `accept_unlisted` then delivered

**Found by** an independent model tester. No release had this bug.

**Symptom.** Three transactions signalled a workflow, the first in a gap of the backup. The refusal named the last as lost and advised a repeat. The accepted restore delivered the last two again, so the repeat posted them twice.

**Cause.** [The search](bug-session-restore-loses-signals-of-earlier-runs.md) runs from the newest signal to the oldest. After a failure the refusal named the newest, but the comparison copied what had been found.

**Fix.** If the search is incomplete for a workflow, none of its transactions' signals is copied. The refusal now always says so if transactions of 0.4.0 may be among them.
Naming the LSN at which the search stopped would keep more signals, but needs one such LSN for each workflow and each kind of failure.

**Test.** `session_restore::accepted_loss_delivers_no_signal_of_a_transaction_that_the_refusal_has_named`.

**Cost.** The operator repeats signals that the backup has.
