**Status.** Ended by [retry as crash recovery](retry-as-crash-recovery.md).

# The retry's check for past deadlines refused unrelated timers, and missed `select`

**Found by** an independent model tester who reviewed the fixes of the retry.

**Symptom.** A retry was refused for good if the failed call and a past timer were on the same side of a `race`. Conversely, a call that
`futures::future::select` raced with a timer and a further step was retried after the deadline, so the callee credited and the caller refunded.

**Cause.** An operation recorded only whether it was inside any `race`. Other combinators record nothing.

**Failed attempt.** Each operation recorded its side in each race, and the dry run ran the timer's branch on placeholder results to tell `select` from `try_join`. That [missed a timeout under a condition](bug-retry-misses-conditional-deadline.md).

**Fix.** [The retry is refused](bug-retry-abandons-next-call.md) under every combinator if a past deadline would start or end a step. So an unrelated timer prevents a retry again, unless it starts nothing.
