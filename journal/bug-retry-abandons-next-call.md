# A past deadline abandoned the call after a retried step

**Found by** an independent model tester of the [delay of past deadlines](bug-retry-misses-conditional-deadline.md).

**Symptom.** `select` raced a debit and a following call with a timer, after which a transaction decided to refund. The debit failed and was retried after the deadline. The workflow refunded, and the callee credited.
Release acb5a70 only refunded. Both effects also followed if the call itself was retried, and another step then failed and was retried before the reply.

**Cause.** The timer waited only for the steps of the last retry. The call was sent as soon as the debit ended, and the timer expired next. A second retry replaced the stored steps.

**Fix.** The timer also waits for the steps that a retried step's result starts, and for theirs, except waits for signals and timers. A retry adds its steps to the stored ones.

**Tests.** In `retry.rs`: `past_deadline_waits_for_the_call_that_follows_a_retried_step` and `past_deadline_waits_for_the_call_of_an_earlier_retry`.

**Cost.** An overdue timer that is only joined with the retried branch waits for more of its steps, within the same time limit.
