# A retry changes a variable that a committed step had captured (open)

**Found by** a model developer who looked for a sound check of retries.

**Symptom.** The consumer of a `FuturesUnordered` numbers the items in their order of completion, and posts the number of each successful one. The first item fails, and the second is posted as number 1.
After a retry the second item is number 0 and gets the recorded result for 1. The retried item is then posted as 1 too.

**Cause.** A retried step ends after the steps that followed its failure. The dry run compares the kind, name and origin of each step, but cannot see what a closure captures.

**Why no check can find it.** A consumer that posts a property of the item instead makes the same registrations, polls and wake-ups, and its retry is right. Telling them apart takes running the closure of a committed
step again, which for `run` is an external call. Refusing both would refuse every stream whose consumer continues after an error.

**Workaround.** Derive a step's arguments from its item, or put them in its name.

**Test.** `replay_order::retry_exchanges_no_results_of_steps_that_capture_the_order_of_completion` is expected to fail.
