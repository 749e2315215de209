# A retry delayed a deadline that had not passed (partly open)

**Found by** an independent model tester of the [delay of past deadlines](bug-retry-misses-conditional-deadline.md).

**Symptom.** `try_join` combined a reminder after 2 s with a `race` of a call and a deadline of 9 s. The call failed and was retried after 3 s. It ended after 18 s and won the race. In acb5a70 the deadline won.

**Cause.** One past deadline delayed all timers of the workflow.

**Fix.** The first deadline after the retry ends the delay, whether its timer began before or after the retry. The timers then expire in order.

**Still open.** An unrelated timer ends the delay too. A retried call that is still running then loses against a past deadline that applies under a condition, as in acb5a70, although its callee continues.
Only real results show whether a timer is unrelated. Expiring the later timer alone would run its branch before that of the earlier deadline.

**Tests.** In `retry.rs`: `deadline_after_a_retry_expires_on_time_beside_a_past_one`. `past_deadline_waits_for_a_retried_call_beyond_an_unrelated_timer` is expected to fail; it passes if all timers are delayed.

**Cost.** One more lookup in the queue of timers for each wait.
