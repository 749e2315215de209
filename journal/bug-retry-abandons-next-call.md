# A past deadline abandoned the call after a retried step (partly open)

**Found by** an independent model tester of the [delay of past deadlines](bug-retry-misses-conditional-deadline.md).

**Symptom.** `select` raced a debit and a following call with a timer, after which a transaction decided to refund. The debit failed and was retried after the deadline. The workflow refunded, and the callee credited.
Release acb5a70 only refunded. Both effects also followed if the call itself was retried, and another step then failed and was retried before the reply.

**Cause.** The timer waited only for the steps of the last retry. The call was sent as soon as the debit ended, and the timer expired next. A second retry replaced the stored steps.

**Fix.** The timer also waits for the steps that a retried step's result starts, and for theirs, except waits for signals and timers. A retry adds its steps to the stored ones.

**Tests.** In `retry.rs`: `past_deadline_waits_for_the_call_that_follows_a_retried_step` and `past_deadline_waits_for_the_call_of_an_earlier_retry`.

**Cost.** An overdue timer that is only joined with the retried branch waits for more of its steps, within the same time limit.

## A wait before the call

**Found by** an independent model tester of that fix.

**Symptom.** The workflow still refunded while the callee credited, if a buffered signal or a timer with an earlier deadline ended between the debit and the call. Release acb5a70 only refunded.

**Cause.** The successors ended at the first wait, although such a wait ends before the overdue timer.

**Fix.** Once a retried step has ended, the timer also waits for every call that begins later. Following the successors through their waits would miss a timer that is joined with the debit.

**Test.** `past_deadline_waits_for_the_call_after_a_buffered_signal_or_an_earlier_timer`.

**Cost.** An overdue timer also waits for the calls of other branches, within the same time limit. After a second such retry that includes the calls that began between the two, so one of them can win against
a deadline that passed while the workflow was failed.

**Still open.** If the debit is followed by a `send` and a wait for a confirming signal, the message is sent and the timer expires next, so both effects follow (`past_deadline_does_not_expire_right_after_a_send`).
Release acb5a70 only refunded. No fix was tried: the engine cannot tell a confirmation from a signal that has missed its deadline.
