# A batch whose deferrals overlapped was never cancelled

**Found by** an independent model tester of the Rust SDK.

**How it showed.** `try_map_concurrent` over 400 items, each with an ordinary step and a payment in `defer_cancellation`, was cancelled after 56 payments. It made the other 344 and completed. Python and TypeScript had the same flaw.

**Cause.** The core knew only whether any branch was inside a deferral. The other branches kept taking steps and began new deferrals, so at no time was none open.

**Fix, in Rust.** While a cancellation waits, `map_concurrent` and `try_map_concurrent` [run fewer items](cancellation-and-branches.md#a-lower-limit), so the open scopes end and the cancellation interrupts the next items at their first step.
Two earlier fixes changed the results of correct programs, and were removed ([the options](cancellation-and-branches.md)).

**Still open** in Python and TypeScript, whose SDKs own no combinator with a limit, and in Rust for long-lived branches and for scopes that may be polling. The manual says to divide such a batch into groups.

**Test.** `cancellation::cancellation_ends_a_batch_whose_deferrals_overlap` and `cancellation_ends_a_batch_after_any_crash`. `known_issue_cancellation_ends_branches_whose_deferrals_overlap` is the expected failure.
