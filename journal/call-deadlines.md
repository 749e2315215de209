# Calls with a deadline

## Problem

`race(call, sleep)` was the only way to limit a call. When the timer wins, the caller cannot know whether the callee ran, so a refund can accompany a credit. Release 0.3.0 tried to prevent
that with a pause, but only after a retry, and only before the call had left. No order of local steps helps afterwards: a lost call and a lost reply look the same.

## Options

| Option | Result |
| --- | --- |
| Cancel the callee when the call's future is dropped | The caller has already taken the timeout by then |
| Put the deadline in the message, and let the callee's clock decide | The callee's executor needs a timer of its own, and a paused callee or one without code has no executor |
| A timer in the caller's executor sends the cancellation | Every SDK and both journal versions need it, and a paused or failed caller sends nothing |
| **The check of the call's row sends the cancellation** | Chosen. That row is already checked on a schedule, so the deadline only bounds its next check |

The cancellation follows the call in one ordered outbox, so it never arrives first. The caller waits for the reply as any caller does.

## What the reply says

The first idea was to return the usual error of a cancelled callee, after which the example refunds. That is unsafe. A callee that credits and then waits is cancelled in the wait, and returns that error
through `?` with the credit committed. Its author never chose to be cancelled. So the callee's session reads the journal, in the transaction that ends the callee:

- Without a committed transaction, a message or the key of a `run` step, nothing has happened. The callee ends at once and the reply is `is_not_run()`. This also covers a callee that is queued, paused or without code.
- Otherwise the cancellation is the ordinary one. If the callee returns its error, the reply is `is_outcome_unknown()`. A callee that undoes its work says so with an error of its own.

This depends on one fact: a `run` step has a journal entry before its first attempt. An attempt that loses a race leaves no other trace, and a test covers that case.
A transaction that only reads counts as an effect, and so does `continue_as_new`, whose earlier journal may be gone. Both errors are on the safe side.

A retry of a failed call keeps the deadline. If that has passed, the cancellation follows the retry's message, and the same rule decides.

## What an independent test found

A model that had not written the design read it for ways to refund and credit, or to do neither.

| Find | Cause | Change |
| --- | --- | --- |
| A callee that had credited was cancelled at the deadline, and its caller got the plain error after which one refunds | The call had failed as a plain `call`, and the code for its retry added a deadline. The callee still had the caller of the first start, without one | A retry replaces the stored caller |
| A transfer to an empty or overlong session id was debited and never refunded | The error of an invalid message was a plain one, which says that the callee has returned it | It is `is_not_run()`. No journal has that error, so runs of journal version 1 keep the old one |
| A `send` that may create its target succeeded for a deleted one, and was dropped | Only messages that may not create their target were checked before their step | Every message of journal version 2 is checked. Consecutive messages that create sessions now need one lookup each, as all others do |
| The manual's transfer kept the debit after a cancellation, and after an error of the callee | It deferred no cancellation, and refunded only for `is_not_run()` | The example does both. The advice to prefer `try_join_all` now excludes branches that compensate |

Giving every cancelled callee the reply that depends on its journal would also have ended the first, without the stored deadline. It was rejected because a caller of 0.3.0 compensates after
the plain error of a callee that an operator cancelled, and would silently stop doing so.

The tester then ran transfers with deadlines near the callee's effect on three serving processes, under kills, pauses, partitions, outages and clocks that were off by up to 90 s. The callees were queued, paused,
without code, deleted, continued as new or retried. No result disagreed with its callee's effects in 23,051 transfers under 131 faults. With `race` in place of `call_with_deadline`, and no fault, the same check found 176 of 672 transfers both refunded and credited.

## Limits

The deadline does not bound the wait, because only the target can answer. The cancellation is as late as the poll for due sessions. That delay was not measured.
