# The backup's pins got steps refused

**Found by** two independent model testers, of the backup and of pages and tiers.

**How it showed.** A ledger of 3 MB that was rewritten 8 times a second in a share of 64 MiB got `hot_tier_full` for about 30% of its steps, with a healthy bucket. Other sessions were throttled and refused too.

**Cause.** The backup pins the packs of each staged commit until its next upload, and those bytes counted as use.

**Fix.** The shard sums the bytes that only the backup's pins keep. They count against no limit, threshold or throttle, like the queue. The check after each command already stops the recording when all stored bytes, credit and the queue exceed the budget, so the budget holds. The rule that stopped it after 15 cuts above 70% is no longer needed. To keep a healthy bucket from getting a gap instead, the archiver shortens its interval until a segment takes an eighth of the free room. The same load now has no refusal and no gap, at a peak of 60 MiB.

**Rejected or failed.** Stopping the recording just before a refusal still lets the pins lower the thresholds and throttle steps, and gives up the last fifth of the budget.

**Test.** `packs_that_only_the_backup_keeps_neither_refuse_nor_throttle_steps` in `crates/state/tests/state/pinned_bytes.rs`; the test after it shows the refusal under the old rule. `archiver_polls_sooner_after_a_segment_that_would_soon_fill_the_shard` in `crates/quirelog/tests/http/hot_budget.rs`.

**Cost.** The rule applies from cluster version 4. A burst that fills the shard's free room within one backup interval [is delayed, or leaves a listed gap](bug-large-step-burst-causes-backup-gap.md) in the backup, where it used to get steps refused. A small, busy shard makes up to 16 times as many segment PUTs.
