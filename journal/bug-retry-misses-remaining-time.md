# A sleep for the time until a missed deadline causes no pause (open)

**Found by** an independent model reviewer of the [pause for a missed deadline](bug-retry-misses-absolute-deadline.md).

**Symptom.** A retried workflow raced a call with `sleep(due - now)`, saturated at zero. It refunded and the callee credited, as in acb5a70.
`wait_for_signal_with_timeout` takes only a duration, so an absolute deadline needs this form there.

**Cause.** The timer's deadline is the current time, which is just after the interval that `announce_deadline` in `missed_deadlines.rs` checks.

**Proposed fix.** Treat a timer of zero duration in a retried journal as missed. That would also pause for timeouts that are always zero. No fix has been tried yet.

**Test.** `retry::retried_workflow_pauses_for_a_sleep_of_the_time_until_a_missed_deadline` is expected to fail.
