**Status.** Ended by [retry as crash recovery](retry-as-crash-recovery.md).

# A retry still exchanged results after some shared steps

**Found by** an independent model tester of the [refusal of such a retry](bug-retry-reorders-shared-branches.md).

**Symptom.** A step failed while two other branches awaited one `Shared` future. After a retry, each branch had the other's result, and the workflow completed.
It took either a `FuturesUnordered` or a `join_all` of over 30 steps inside the `Shared`, or a consumer that took a step for one branch at a time.

**Cause.** A step counted as shared only if it was polled twice or woke the function twice. A `FuturesUnordered` inside the `Shared` merges the polls, and one around it merges the wake-ups.

## Fix

A waiting branch continues only after a wake-up. A `Shared` that completes wakes all its branches, including the one that is polling it, and that reaches the function's waker through any nesting.
So an entry counts as shared if the code causes a wake-up while it takes the result (`sharing.rs`). Two cases are not counted:

| Case | Why |
| --- | --- |
| The step had the function's own waker | No `Shared` is around it |
| A step that is still pending was polled with the same waker | The result has not left the innermost `Shared` or stream item |

A `FuturesUnordered` yields once all its items wait, which is a wake-up too. A first version exempted those, but `flatten_unordered`, or a `Shared` that polls another `Shared` as it ends, makes the wake-up
of a `Shared` resemble a yield, and results were still exchanged. A retry now counts every wake-up that is not [proven to be a yield](bug-retry-refuses-wide-joins.md). Only the [replay of earlier journals](bug-poll-count-swaps-steps.md) still exempts yields.

A retry removes no failure that precedes a shared entry, if a step that started after that entry has a result. The exception is an entry that started several steps, after which no kind and name repeats:
the dry run compares their order. If one consumer took all of those, it is the case of [a captured variable](bug-retry-changes-captured-variable.md).

**Failed attempts.** Counting the wake-ups of the delivery missed a `FuturesUnordered` around the branches. Accepting a yield only after the start of a new step refused a fifth of the retries of wide programs without `Shared`.

## Tests

In `replay_order.rs`, the tests whose names begin with `retry_exchanges_no_result`, and `retry_is_accepted_for_buffered_streams_whose_items_join_steps_of_one_name`.
`random_programs.rs` has the shape as `FanOut`: seed 2,000,563 exchanged results before the fix, and none of 7,500 seeds did after it.

## Cost

For 1,200 random programs without `Shared`, 424 retries were accepted, against 423 before; the count varies by a few between runs. For 1,800 from the generators that use it, 415 were, against 452.
A `Shared` that only one branch awaits counts too, and so can streams that are nested in each other. Counting the yields has [a further cost](bug-retry-abandons-next-call.md#cost):
`retry_nesting::retry_is_accepted_beside_wide_joins_under_flatten_unordered` is expected to fail.
