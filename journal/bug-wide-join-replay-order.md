# A join of over 2,048 streams replayed in another order than it ran

**Found by** an independent model tester who reviewed the fix in `bug-wake-order-swaps-steps.md`, which caused it. It was never released.

**Symptom.** With 3,000 branches that each had a stream, a replay paused, or gave a step the result of another.

**Cause.** Such a join yields after two branches, so the limit of 1,024 polls was reached before the code was idle. The live run then polled twice as often
for each entry as a replay did.

**Fix.** Polling continues after a batch of 1,024 for as long as the batch registered a step or took a result. If a known value waits to be recorded, polling
instead stops until the next delivery, however often the executor asks. Polling to the end in that case too was rejected: acb5a70 recorded such a value after
one batch, and its journals depend on that.

**Test.** `replay_order::join_of_thousands_of_streams_replays_in_its_first_order`.

**Cost.** No format changes. Speed was not measured.
