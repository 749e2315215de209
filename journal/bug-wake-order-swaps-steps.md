# Concurrent branches took each other's journal entries after a cancellation

**Found by** an independent model tester of workflows. The variant with a stream was a lead of that tester, which four of its runs did not reproduce.

**Symptom.** Sixty branches of a `join_all` each reserved an item, and released it when cancelled. After a cancellation and a replay, idempotency
keys were sent for two items. Some items were released twice and others never, and nothing paused.

## Cause

Steps of one name differ only by the order in which they are registered. Above 30 futures, `join_all` polls its branches in the order of their
wake-ups, as `FuturesUnordered` and `buffer_unordered` always do. A live run has wake-ups that a replay lacks: the sockets and timers of attempts.
They matter whenever two results are visible in one poll, which happened in two ways:

- A cancellation completes all pending steps at once.
- A stream is not polled while its consumer takes a step, but its steps were completed meanwhile.

## Fix

The replay is the definition, and the live run now conforms to it. So the journal's format and the meaning of old journals are unchanged.

1. An attempt gets its own waker (`wake.rs`). The executor passes its wake-up to the branch between two entries, one attempt at a time.
2. A timer, signal, reply, transaction or attempt is completed only if a trial poll shows that the code is polling its future. Otherwise it is suspended
   until the next poll. So each result is consumed at once, in journal order, whatever the combinator's own order is. A recorded value needs no
   trial, because it is delivered right after the poll that registered it, with no wake-up in between.
3. After a cancellation is written, the workflow is dropped and replayed.

The trial polls themselves proved visible to combinators: see `bug-trial-polls-change-replay-order.md`.

## Rejected options

| Option | Why not |
| --- | --- |
| An own `join_all` that polls by index | Leaves the other combinators, and changes the order under journals of released code |
| Identify a step by the path of its branch | Only our own combinators could extend the path. It needs a new format, and old journals keep the bug |
| Identify a step by the result that was consumed before it | `buffer_unordered` starts its next item after any result, so keys still move |
| Deliver a cancellation to one step at a time | Changes the order under old journals, and the winner of a race |
| Poll attempts outside the workflow's future | They borrow its variables, so it needs `unsafe` code that a leaked future makes unsound |

`futures::select!` draws a random number, which no engine can repeat. The manual now names it with `tokio::select!`.
If a released version had already run two branches in another order than its replay, the journal does not show it, and the replay is
[as before](bug-released-stream-replays-in-another-order.md).

## Tests

`step_identity::cancelled_branches_of_a_wide_join_replay_in_their_first_order`, `branches_of_a_stream_that_is_not_polled_replay_in_their_first_order`,
and the seeded programs in `random_programs.rs`. `released_workflows.rs` finishes workflows that acb5a70 wrote.

## Cost

One more poll for each timer, signal and reply, and one replay for each cancellation. With k finished steps in a stream whose consumer takes steps,
each item costs k trial polls. None of this was timed. A timer or a wait for a signal that the code holds without polling no longer completes meanwhile.
This caused `bug-peeked-step-never-completes.md`.
