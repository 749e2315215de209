# One `resume` disables the deadline pause for later timers (open)

**Found by** an independent model reviewer of the [pause for a missed deadline](bug-retry-misses-absolute-deadline.md).

**Symptom.** A retried workflow paused for a harmless timer. After `resume`, its next race with a missed deadline refunded and credited without a pause, as in acb5a70.
So did a second transfer after the operator had deployed a later deadline for the first and resumed.

**Cause.** The pause names one timer, but `accept_missed_deadlines` in `tables/ordering.rs` deletes the whole interval of the failure.

**Proposed fix.** Store the accepted timer's `StepId`, and keep the interval. No fix has been tried yet.

**Test.** `retry::resume_for_one_missed_deadline_keeps_the_pause_for_the_next` is expected to fail.
