# Concurrent verifications of sessions had no memory limit

**Found by** an independent model tester of tiers and disk faults, from the code.

**How it showed.** In a test, all 200 concurrent calls ran at once and were charged to no budget. It was not measured on a real process.

**Cause.** Each loads its own copy of the tail and the indexes, and a scan may always hold a few requests beyond the read-ahead budget.

**Fix.** Each reserves an estimate of those from a quarter of `--tail-memory`.

**Test.** `concurrent_verifications_stay_within_the_tail_memory` in `crates/pages/tests/owner/memory_limits.rs`.

**Cost.** With the default, about 20 large sessions are verified at once. A call that waits for 15 s gets `overloaded`.
