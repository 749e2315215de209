**Status.** Ended by [retry as crash recovery](retry-as-crash-recovery.md).

# A retry delayed a deadline that had not passed

**Found by** an independent model tester of the [delay of past deadlines](bug-retry-misses-conditional-deadline.md).

**Symptom.** `try_join` combined a reminder after 2 s with a `race` of a call and a deadline of 9 s. The call failed and was retried after 3 s. It ended after 18 s and won the race. In acb5a70 the deadline won.

**Cause.** One past deadline delayed all timers of the workflow.

**Failed attempt.** The first deadline after the retry ended the delay. An unrelated timer then ended it too, and the retried call lost against a past deadline while its callee continued.

**Fix.** No timer is delayed. [The retry is refused](bug-retry-abandons-next-call.md) if a past deadline would start or end a step.

**Tests.** In `retry.rs`: `deadline_after_a_retry_expires_on_time`, and the shape `conditional_with_later_timer` of `retry_is_refused_if_a_past_deadline_would_start_or_end_a_step`.

**Cost.** That of the refusal.
