**Status.** Ended by [retry as crash recovery](retry-as-crash-recovery.md).

# A retry changes a variable that a committed step had captured

**Found by** a model developer who looked for a sound check of retries.

**Symptom.** The consumer of a `FuturesUnordered` numbers the items in their order of completion, and posts the number of each successful one. The first item fails, and the second is posted as number 1.
After a retry the second item is number 0 and gets the recorded result for 1. The retried item is then posted as 1 too.

**Cause.** A retried step ends after the steps that followed its failure. The dry run compares the kind, name and origin of each step, but cannot see what a closure captures.

**Fix.** A failure is not removed if a later step began while the code did not poll the failed step (`ConsumerProbe`). That holds for the steps of a consumer, whichever stream or `select_all` loop it reads.
The probe is one more replay, made only if a step began after a failure.

**Tests.** In `replay_order.rs`: `retry_exchanges_no_results_of_steps_that_capture_the_order_of_completion` and `retry_exchanges_no_results_of_a_select_all_loop_that_counts_its_items`.
`retry_is_accepted_for_joined_branches_that_continued_after_the_failure` is the control.

**Cost.** The retry is refused also if the consumer uses only its item. That includes `buffered`, if an item failed before an earlier one ended and the consumer took a step for the earlier one.
`retry_is_accepted_after_a_step_of_a_consumer_that_uses_only_its_item` is expected to fail.

An independent model reviewer found that this refuses `buffered(4)` with `item?`, which acb5a70 retried correctly (`retry_is_accepted_for_a_consumer_of_buffered_that_stops_at_the_first_error` is expected to fail).
That retry is safe because the error is still in the buffer when the consumer takes its step. But a result moves from a stream to its consumer without a registration, poll or wake-up. Two narrower rules were considered and not built:

| Rule | What it would accept wrongly |
| --- | --- |
| The error, delivered last, ends the workflow while steps are pending | A consumer that numbers the items of `take(n)` |
| The same error in the item that the consumer took ends the workflow at once | A consumer that numbers its items, and stops at the errors of some steps only |

The refusal stays, although the code that it refuses is more common than the code that it protects. It changes nothing and the operator sees it, whereas the wrong result posts one number twice and reports success.
Steps inside the items, under `join_all` or `try_collect`, avoid it.

**Still open.** Branches that share a counter, and a consumer that overlaps with its stream, keep polling the failed step. The former make the same registrations, polls and wake-ups as independent branches. Telling them apart
takes running the closure of a committed step again, which for `run` is an external call. Refusing both was tried: no failure was removed if a committed step began after it.
That ends the wrong result, but refuses the retry of a `join_all` of branches with two steps, which acb5a70 documents. Seven tests of accepted retries failed, among them `retries_of_sequences_and_joins_of_any_width_are_accepted` at its first program.
`retry_exchanges_no_results_of_branches_that_share_a_counter` is expected to fail. Derive a step's arguments from its item, or put them in its name.
