# A second cancellation was lost at `continue_as_new`

**Found by** an independent model tester who followed a lead of the tester of workflows.

**Symptom.** A cancellation with a new key arrived while the workflow compensated for the first. It was acknowledged, and the next run never saw it.

**Cause.** The row had no state for it, and `continue_as_new` reset `Delivered` to `None`.

**Fix.** The state `RequestedAgain`, which `continue_as_new` turns into `Requested`. The current run is still interrupted only once, so that its compensation finishes.

**Test.** `cancellation::cancellation_that_follows_a_delivered_one_reaches_the_next_run`.

**Cost.** A new value in an existing column. acb5a70 reads it as `Delivered`, and behaves as before.
