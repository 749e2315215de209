# A retry missed a past deadline that applied under a condition

**Found by** an independent model tester who reviewed the retry's check for past deadlines.

**Symptom.** `select` raced a call with a timer. After the timer, a transaction decided whether to give up or to keep waiting. The call failed, and was retried after the deadline.
The retry was accepted, the workflow gave up and refunded, and the retried callee credited.

**Cause.** The overdue timer expired before the retried step could end. The dry run that should refuse such a retry follows only the path that its placeholders select.

**Fix.** The failure preceded the timer, so the result that replaces it does too. If any deadline has passed, a retry stores the retried steps and a time (`timer_delay.rs`). Until then, or [until the next deadline](bug-retry-delays-later-deadline.md), no timer expires
while the code awaits one of those steps or [their successors](bug-retry-abandons-next-call.md). That does not depend on what the timer's branch does.

The delay is the time from the start of the first retried step to the last past deadline, and at least a minute. It is finite because a callee may wait for the timer's branch.
A step that takes longer loses against the timer, as it would have without a failure.

**Failed attempt.** Refusing the retry if the code stops polling a retried step after the timer. That also refuses every stream whose consumer takes a step after a past timer, and misses a branch that awaits
`pending()` under the condition.

**Tests.** In `retry.rs`: `retry_does_not_abandon_a_call_whose_past_deadline_applies_under_a_condition`, `past_deadline_expires_once_the_retried_call_has_had_its_original_time` and
`past_deadline_waits_for_a_retried_transaction_and_for_further_attempts`. `random_programs.rs` has the shape as `ConditionalDeadline`.

**Cost.** After such a retry all overdue timers of the workflow wait, also those that are only joined with the step, and so are the signals that arrived after a past deadline. One more row for the journal, and one more lookup
for each replay. Release acb5a70 ignores the row, so a session that it owns has no delay.
