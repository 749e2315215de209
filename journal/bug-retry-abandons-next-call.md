**Status.** Ended by [retry as crash recovery](retry-as-crash-recovery.md).

# A past deadline abandoned the call after a retried step

**Found by** independent model testers of the [delay of past deadlines](bug-retry-misses-conditional-deadline.md), in three variants.

**Symptom.** `select` raced a debit and a following `call` or `send` with a timer, after which a transaction decided to refund. The debit failed and was retried after the deadline. The workflow refunded, and the
callee credited. Release acb5a70 only refunded.

**Cause.** The retry let the retried steps run ahead of an overdue timer, and had to guess when they had ended.

## Fix

The dry run expires the overdue timers, and the retry is refused if that starts or ends a step, leaves one unpolled, or shows nothing because the timer is not polled (`find_interfering_timer`). It uses recorded results only.
The check applies while any work is pending, so also to a call that fixed code is about to send. A workflow that waits only for timers and for signals that have not arrived may time out.

No timer is delayed any more. The delay, the placeholder results and the paths of races are deleted. A stored delay is ignored.

[Replies that arrived in time](bug-retry-refuses-timely-reply.md) are delivered first. No finer rule for the timer is sound. Under `try_join`, a branch that sleeps and then takes a transaction is a reminder or a timeout, depending on that transaction's result (the shape `joined_timeout`).

| Failed attempt | What it missed |
| --- | --- |
| Run the timer's branch on placeholder results | A timeout that applies under a condition |
| Delay the timer until the retried steps end | The call that follows them |
| Delay it for their successors too | A wait before the call |
| Delay it for every later call | A `send` with a confirming signal, and [later deadlines](bug-retry-delays-later-deadline.md) |

## Tests

In `retry.rs`: `retry_is_refused_if_a_past_deadline_would_start_or_end_a_step` has nine shapes, and `retry_before_the_deadline_continues_the_transfer` is its control.
Also `retry_of_fixed_code_is_refused_if_its_next_call_races_with_a_past_deadline`, `wait_for_a_signal_ends_with_its_past_deadline_unless_a_signal_is_buffered` and
`refused_retry_is_accepted_once_the_deployed_code_ignores_the_deadline`. They replace the tests of the delay.

## Cost

A retry after the deadline of a harmless reminder is refused, which acb5a70 accepted (`retry_is_accepted_after_the_deadline_of_a_reminder` is expected to fail). It needs a deployment that ignores the timer.

Retries in `random_programs.rs`, one run each, with the fixes for [consumers](bug-retry-changes-captured-variable.md) and [shared steps](bug-retry-misses-shared-step.md).

| | Accepted | Refused for a deadline | Refused otherwise | Refused |
| --- | --- | --- | --- | --- |
| Before | 314 | 19 | 387 | 56% |
| After | 284 | 37 | 390 | 60% |
