# A batch whose deferrals overlapped was never cancelled

**Found by** an independent model tester of the Rust SDK.

**How it showed.** `try_map_concurrent` over 400 items, each with an ordinary step and a payment in `defer_cancellation`, was cancelled after 56 payments. It made the other 344 and completed. Python and TypeScript had the same flaw.

**Cause.** The core knew only whether any branch was inside a deferral. The other branches kept taking steps and began new deferrals, so at no time was none open.

**Fix.** While a cancellation waits, transactions wait for the running attempts and then commit in order, so the deferrals end together ([the options](cancellation-and-branches.md)). It needs nothing of an SDK.

**Still open:** deferrals that overlap in timers, calls or signals, that have several attempts each and are out of phase, or whose attempts outlast the delay.

**Test.** `cancellation::cancellation_ends_a_batch_whose_deferrals_overlap`, and `known_issue_cancellation_ends_a_batch_whose_deferrals_overlap_in_timers` for the open case.

**Cost.** Up to 5 s of delay for each execution of a workflow whose cancellation is deferred.
