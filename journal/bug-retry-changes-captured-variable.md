# A retry changes a variable that a committed step had captured (partly open)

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

**Still open.** Branches that share a counter, and a consumer that overlaps with its stream, keep polling the failed step. The former make the same registrations, polls and wake-ups as independent branches. Telling them apart
takes running the closure of a committed step again, which for `run` is an external call. Refusing both would refuse every `join_all` of branches with two steps, whose retry acb5a70 documents.
`retry_exchanges_no_results_of_branches_that_share_a_counter` is expected to fail. Derive a step's arguments from its item, or put them in its name.
