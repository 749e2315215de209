**Status.** Ended by [retry as crash recovery](retry-as-crash-recovery.md).

# A retry missed a past deadline that applied under a condition

**Found by** an independent model tester who reviewed the retry's check for past deadlines.

**Symptom.** `select` raced a call with a timer. After the timer, a transaction decided whether to give up or to keep waiting. The call failed, and was retried after the deadline.
The retry was accepted, the workflow gave up and refunded, and the retried callee credited.

**Cause.** The overdue timer expired before the retried step could end. The dry run that should refuse such a retry follows only the path that its placeholders select.

**Fix.** [The retry is refused](bug-retry-abandons-next-call.md) if a past deadline would start or end a step, whatever the step returns. That entry has the tests, the cost, and the attempts to delay the timer instead.
`random_programs.rs` has the shape as `ConditionalDeadline`.
