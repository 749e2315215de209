**Status.** Ended by [retry as crash recovery](retry-as-crash-recovery.md).

# A retry after a race's deadline committed the callee and failed the caller

**Found by** an independent model tester of workflows.

**Symptom.** A `call` won `race(call, sleep)` with an error. After the deadline, a retry continued the called workflow, which committed. The caller took the timeout branch at once, and could not be retried again.

**Cause.** Removing the failure revives the timer that had lost. It is overdue, so it expires before the retried step can finish.

**Fix.** The dry run expires the overdue timers, and [the retry is refused](bug-retry-abandons-next-call.md) if that starts or ends a step.

Rejected: moving the deadline by the time spent failed. The deadline of `sleep_until` is absolute, and the journal does not tell it from that of `sleep`.

**Test.** `retry::retry_is_refused_if_a_past_deadline_would_start_or_end_a_step`.

**Cost.** Such a workflow stays failed, and needs a new one or a deployment that ignores the timer.
