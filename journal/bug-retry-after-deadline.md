# A retry after a race's deadline committed the callee and failed the caller

**Found by** an independent model tester of workflows.

**Symptom.** A `call` won `race(call, sleep)` with an error. After the deadline, a retry continued the called workflow, which committed. The caller took the timeout branch at once, and could not be retried again.

**Cause.** Removing the failure revives the timer that had lost. It is overdue, so it expires before the retried step can finish.

**Fix.** The dry run expires the overdue timers. The retry is refused if that drops a retried step, or if both are inside a `race`, where the timer's side may take further steps before it wins.
A timer that is only joined with the step does not prevent a retry. Neither does the timeout of a wait for a signal, which starts nothing.

Rejected: moving the deadline by the time spent failed. The deadline of `sleep_until` is absolute, and the journal does not tell it from that of `sleep`.

**Test.** `retry::retry_is_refused_if_the_failed_step_would_lose_against_a_past_deadline`.

**Cost.** Such a workflow stays failed, and needs a new one.
