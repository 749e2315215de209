# A sleep for the time until a missed deadline causes no pause

**Found by** an independent model reviewer of the [pause for a missed deadline](bug-retry-misses-absolute-deadline.md).

**Symptom.** A retried workflow raced a call with `sleep(due - now)`, saturated at zero. It refunded and the callee credited, as in acb5a70.
`wait_for_signal_with_timeout` takes only a duration, so an absolute deadline needs this form there.

**Cause.** The timer's deadline is the current time, which is just after the interval that `missed_deadlines.rs` checked.

**Fix.** After a retry, a timer of zero duration counts as missed. So that polling for a signal does not pause, [a wait counts only if it can end first](bug-needless-deadline-pause.md),
and the signal of `wait_for_signal_with_timeout` never counts against its own timer.

**Test.** `retry_deadlines::retried_workflow_pauses_for_a_sleep_of_the_time_until_a_missed_deadline`. The control is `timer_that_no_other_step_can_precede_causes_no_pause`.

**Cost.** After a retry, a duration that is always zero needs a `resume` if another step is in progress. The rule ends after three messages or `continue_as_new` calls, so that it does not affect an endless loop for good.
A remaining time with a positive minimum is an ordinary timeout, and is not checked.
