# Nested streams and shared futures replayed in another order than they ran

**Found by** an independent model tester who reviewed the fix in `bug-wake-order-swaps-steps.md`.

**Symptom.** A consumer that overlapped a step with the next item of a stream of streams paused with a replay mismatch. Branches that awaited `Shared`
steps inside a `FuturesUnordered` exchanged their idempotency keys, so one supplier was paid twice.

## Cause

The executor wakes a step's branch to poll its attempt, run its transaction, or learn whether it is polled. A stream that is not being polled keeps such a wake-up
in its ready queue, and `Shared` passes it to every clone. A replay had none of these trial polls, so a stream later polled its branches in another order, or yielded earlier.

## Fix

Each entry stores the steps that had a trial poll since the previous entry, and a replay repeats those before it delivers the entry (`tables/ordering.rs`).
Only a step's first trial poll is stored, since a branch is queued once. A last trial poll of the entry's own step is left out, because the delivery wakes the same
branches. So sequential steps store nothing. A retry passes the trial polls of a removed entry to the next one. Some combinators also count the polls: see
`bug-poll-count-swaps-steps.md`.

| Rejected | Why |
| --- | --- |
| Reload the workflow after a trial poll finds a step suspended | It repeats the attempts in progress, is quadratic for a stream, and misses `Shared`, whose step is polled |
| Poll without the branch's waker | `FuturesUnordered` polls only the branches that were woken |
| A new kind of entry, or a column | acb5a70 could not run the workflow during a rolling upgrade |

## Tests

`replay_order::nested_streams_with_an_overlapping_consumer_replay_in_their_first_order`, `branches_that_await_shared_steps_replay_in_their_first_order`, and
`random_programs::steps_of_nested_streams_and_shared_futures_keep_their_results_and_keys`.

## Cost

One more row for an entry that follows trial polls of other steps, as with concurrent `run` steps, and one lookup for each replayed entry. Neither was timed.
acb5a70 ignores the rows and replays as it always did, and it leaves them behind if it prunes the workflow.
