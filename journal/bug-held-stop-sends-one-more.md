**Status.** Ended by [engine-owned branches](engine-owned-branches.md). What a run of journal version 1 can still meet is in `docs/upgrades.md`.

# A held stop signal let one more message go out

**Found by** an independent model tester of workflows and clients. It was a regression from acb5a70, caused by the fix in `bug-wake-order-swaps-steps.md`.

**Symptom.** A payment run raced each payment with one pinned stop signal or cutoff timer, and slept between payments. The stop came during a sleep.
With `call`, the workflow reported that it had stopped, but made one more payment. With `send`, it never stopped, which the fix for peeked steps had already ended.

## Cause

The stop was suspended during the sleep. The next race polled it without a result, and then registered the message. The executor records known values before it looks at events.

## Fix

A timer or receiver that the code polls after its suspension is a resumed wait. Before the executor records a `send` or a `call`, it gives each resumed wait a trial poll and
completes it, in the order of arrivals and deadlines. The race then drops the message. The trial polls are stored as all others are, so the format and the replay are unchanged.
A `run` step needs nothing, because events and timers precede its first attempt.

Rejected: completing every held step that has the function's waker. It misses a loop inside a stream, and a held loser would consume a signal that a later wait expects.

## Limits

A signal that arrives after the deadline of the sleep, but before a delayed workflow wakes, is ordered after the message that follows that sleep.

**Open.** A held `wait_for_signal_with_timeout` can return a signal that arrived after its timeout, if it has raced only with a `send`. By the code, no trial poll reaches it in such a race, so
it counts as [peeked](bug-peeked-step-never-completes.md). Its timer and its signal then both complete while it is held, as in acb5a70, and the signal is polled first.
The tests of this fix found it, and no repair was attempted. With `race` it has since ended (`held_steps::late_signal_loses_against_a_timeout_that_is_held_between_sends`).

A run of journal version 1 that uses `futures::select` has three expected failures in `held_steps.rs`: `known_issue_late_signal_loses_against_a_timeout_that_has_lost_a_select`,
`known_issue_held_loser_of_a_select_with_a_send_leaves_its_signal_for_the_next_run` and `known_issue_held_messages_that_lost_against_a_ready_future_are_not_sent`.

## Tests

`held_steps::stop_that_became_due_while_it_was_held_wins_the_next_race`, `held_stop_prevents_the_next_call_after_a_crash_at_any_commit`, and the `held_stop` tests in `random_programs.rs`.

## Cost

One more write and one trial poll for each resumed wait, only before a message. It was not timed.

A reviewer saw one more limit, which acb5a70 has too. In `join(race(signal, &mut deadline), send)`, a held deadline that is due wins against a signal that was buffered before it, because only the waits that were
suspended precede the message. No fix was tried. [Delivering every due wait before a message](retry-as-crash-recovery.md) has since ended that.
