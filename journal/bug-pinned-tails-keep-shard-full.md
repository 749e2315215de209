# Tails that snapshots pinned kept a shard full

**Found by** an independent model tester of the [rewrite of short tails](bug-short-tails-keep-shard-full.md), which extended the bug to tails under 32 KiB.

**How it showed.** A shard had ten rewritten ledgers of 2 MiB, and 500 of 20 KB with a snapshot each. After its budget was lowered to 32 MiB, every step got `hot_tier_full`, with no fault.
Nine of the ten ledgers were not promoted. The previous release did the same with tails of 100 KB.

**Cause.** A shard promotes small sessions only if it would stay above 73% use after all rewrites. It expected to free the pinned tails too, whose rewrites only added bytes until it refused them.

**Fix.** What a rewrite would free no longer includes the bytes that clients' pins share with the session's current state.

**Test.** `tails_that_snapshots_pin_are_not_due_and_delay_no_promotion` in `crates/state/tests/state/due.rs`.

**Cost.** Above 73% use, snapshots that end soon can cause the promotion of a small session.
