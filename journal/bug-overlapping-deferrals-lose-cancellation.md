# A batch whose deferrals overlapped was never cancelled

**Found by** an independent model tester of the Rust SDK.

**How it showed.** `try_map_concurrent` over 400 items, each with an ordinary step and a payment in `defer_cancellation`, was cancelled after 56 payments. It made the other 344 and completed. Python and TypeScript had the same flaw.

**Cause.** The core knew only whether any branch was inside a deferral. The other branches kept taking steps and began new deferrals, so at no time was none open.

**Open.** Three fixes hung correct programs or changed their results, and were removed ([the options](cancellation-and-branches.md)). The manual says to divide a long batch into groups.

**Test.** `cancellation::known_issue_cancellation_ends_a_batch_whose_deferrals_overlap`, an expected failure.
