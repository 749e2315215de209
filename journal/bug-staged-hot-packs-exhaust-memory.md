# Steps of 1 to 8 MiB were packed outside every memory budget

**Found by** an independent model tester of tiers and disk faults.

**How it showed.** 1,800 concurrent steps of 7 MiB took 5.3 to 6.3 GiB, against budgets of 4.3 GiB in all.

**Cause.** Only staged commits to bulk storage [reserved memory](bug-staged-uploads-exhaust-memory.md). One to the hot tier holds every page and blob until its edit.

**Fix.** It reserves twice its pages from a quarter of `--tail-memory`, until its edit. The others wait with their pages in a temporary file.

**Test.** `staged_commits_to_the_hot_tier_stay_within_the_tail_memory` in `crates/pages/tests/owner/memory_limits.rs`.

**Cost.** A step that waits for 15 s gets `overloaded` and is not committed. On a loaded machine the same case peaked at 505 MiB, and 1,315 of its steps were refused. All shards share the pool, so the large steps of a stalled shard delay those of the others.
