# A batch whose deferrals overlapped was never cancelled

**Found by** an independent model tester of the Rust SDK.

**How it showed.** `try_map_concurrent` over 400 items, each with an ordinary step and a payment in `defer_cancellation`, was cancelled after 56 payments. It made the other 344 and completed. Python and TypeScript had the same flaw.

**Cause.** The core knew only whether any branch was inside a deferral. The other branches kept taking steps and began new deferrals, so at no time was none open.

**Fix.** An SDK marks the steps that begin inside a deferral. While a cancellation waits for such a step, the core withholds all others ([the options](cancellation-and-branches.md)).

**Test.** `cancellation::cancellation_ends_a_batch_whose_deferrals_overlap`, two cases of the workflow corpus in all three SDKs, and `workers::cancellation::function_of_a_withheld_transaction_gives_way_to_that_of_a_deferral`.

**Cost.** While a cancellation is pending, a worker's transaction takes one more round trip, and the workflow may be replayed once. Workers of 0.4.0 mark no steps and keep the old behaviour, as do runs of journal version 1.
