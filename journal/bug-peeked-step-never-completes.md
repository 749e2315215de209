**Status.** Ended by [engine-owned branches](engine-owned-branches.md). What a run of journal version 1 can still meet is in `docs/upgrades.md`.

# A step that the code polled between its other steps never completed

**Found by** an independent model tester of workflows and clients. It was a regression from acb5a70, caused by the fix in `bug-wake-order-swaps-steps.md`.

**Symptom.** A batch job checked a stop signal or a cutoff timer before each batch, with `select_biased!` and a `default` arm, `poll!` or `now_or_never`. It posted all 8 batches
and completed, where acb5a70 had stopped after 1 or 4. A `run` step that was checked in that way never made its call.

## Cause

A step was completed only if a trial poll reached it. A trial poll happens while the code waits, and this code always waits for another step.

## Fix

`peeks.rs` classifies a step whose trial poll has failed. The code peeks at it if no trial poll reached it just before its last poll, and if one of these holds:

- Its waker is the function's, a no-op waker, or that of a branch which the trial poll did reach.
- The code has polled it since it was suspended, and no step that needs a trial poll has completed since. That is a stream which is itself peeked at.

A peeked timer, signal or reply is completed while the code holds it. A peeked attempt advances in the code's next poll. Replay is unchanged, since it always delivered such entries.
A peeked `transact` does not run until it is awaited, as in acb5a70.

| Rejected | Why |
| --- | --- |
| Complete every held step that has the function's waker | The held loser of a `select` would consume a signal that a later wait expects |
| Complete a step only after its second failed trial poll | The job would post one more batch after its stop signal |

## Limits

A step in a peeked `FuturesUnordered` is seen one peek later than in acb5a70. So is a step whose first peek directly follows a `select` that it lost.

A peeked result can be visible together with another one. Under `stream::select` their order then depends on the number of polls, which is recorded only
[from cluster version 4](bug-poll-count-swaps-steps.md). Before that, such code replays as it did in acb5a70. No test covers that case.
The replay of such an entry lacks its own trial poll too, so a held loser of a `select` can count as peeked and complete, as in acb5a70.

## Tests

The `peeked` tests in `held_steps.rs`, and `random_programs::peeked_steps_keep_their_results_and_keys`. `held_loser_of_a_select_leaves_its_signal_buffered` guards the other side.
The tester's three jobs now stop on real processes, also if they began on acb5a70.

## Cost

A few stores for each poll, not timed. A peeked wait consumes its signal even if the code never polls it again, as in acb5a70.

**Still open.** An independent model reviewer showed that those limits can cost a payment, in 3 of 3 runs, where acb5a70 stopped. The first peek after the wait has lost a race misses its event, however old that is, and
so does a peek through `Shared`. With a single check before a payment, the workflow pays and completes. Before the peek, the executor cannot tell such a wait from a held loser or a stream's item. Completing all
of them would let the items of a `select_all` complete beside a busy consumer, which the check of retries does not expect. No fix was built. `known_issue_first_peek_after_a_race_sees_the_signal` and
`known_issue_peek_through_shared_sees_the_signal` are expected to fail. `race_with_a_zero_sleep_sees_the_signal_that_a_peek_misses` tests the form that the manual recommends.
