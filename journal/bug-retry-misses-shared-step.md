# A retry still exchanged results after some shared steps

**Found by** an independent model tester of the [refusal of such a retry](bug-retry-reorders-shared-branches.md).

**Symptom.** A step failed while two other branches awaited one `Shared` future. After a retry, each branch had the other's result, and the workflow completed.
It took either a `FuturesUnordered` or a `join_all` of over 30 steps inside the `Shared`, or one consumer that took a step of one name for each branch in turn. So did 3 of 12,000 random programs.

**Cause.** A step counted as shared only if one poll of the function polled it twice, which a `FuturesUnordered` prevents. Steps of one name counted only while they were pending at once.

**Fix.** A step is also shared if its result wakes the function more than once. A retry removes no failure that precedes a shared step after which two unshared steps of one kind and name have completed.
None of the 12,000 programs then exchanged a result.

**Still open.** With one `FuturesUnordered` inside the `Shared` and another around all its branches, neither the polls nor the wake-ups repeat, so the engine cannot tell it from a single branch.
Refusing whenever a step's successors get other wakers would cover it, but also refuses the retry of any `buffer_unordered` whose items each join steps of one name.

**Tests.** `replay_order::retry_exchanges_no_results_after_a_shared_stream` and `retry_exchanges_no_results_of_sequential_steps_after_a_shared_step`.
`retry_exchanges_no_results_after_a_shared_stream_within_another` is the expected failure.

**Cost.** Of the 8,941 random programs that had a `Shared`, 29% are refused instead of 20%. Of the 3,059 others, 11 are refused instead of none, because a loop of `select_all` within a `FuturesUnordered` polls a step twice too.
