**Status.** Ended by [retry as crash recovery](retry-as-crash-recovery.md).

# A sleep for the time until a missed deadline causes no pause

**Found by** an independent model reviewer of the [pause for a missed deadline](bug-retry-misses-absolute-deadline.md).

**Symptom.** A retried workflow raced a call with `sleep(due - now)`, saturated at zero. It refunded and the callee credited, as in acb5a70.
`wait_for_signal_with_timeout` takes only a duration, so an absolute deadline needs this form there.

**Cause.** The timer's deadline is the current time, which is just after the interval that `missed_deadlines.rs` checked.

**Failed attempt.** After a retry, a timer of zero duration counted as missed, also in the next three generations of callees. A reviewer then retried a correct program at once, with no deadline missed.
Its callee credited and paused at a constant `sleep(Duration::ZERO)`, and the caller's ordinary timeout refunded (3 of 3 runs). A batch that polled with a zero timeout needed one `resume` for each item.
That was worse than this bug, and was undone. A duration does not show whether it came from a deadline, so the manual says to use `sleep_until`.

**Tests.** In `retry_deadlines.rs`: `retried_workflow_pauses_for_a_sleep_of_the_time_until_a_missed_deadline` is expected to fail, as is its variant for `wait_for_signal_with_timeout`. `constant_zero_duration_pauses_neither_a_retried_workflow_nor_its_callee` guards against the attempt.
