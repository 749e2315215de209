# Short tails of many small ledgers kept a shard full

**Found by** an independent model tester of the tiers and the hot budget, whose load stopped a minute after the budget was lowered.

**How it showed.** 300 ledgers of 16 KiB, 4.7 MiB in all, overwrote one row each under a budget of 8 MiB. After seven rounds every step got `hot_tier_full`, with no fault, and nothing freed space. The same rows
in 30 ledgers never did.

**Cause.** A session was due for a rewrite only with over 32 KiB of tail and garbage, plus a sixteenth of its size. Many sessions just under that can fill a shard: 50,000 of them keep 1.5 GiB.

**Fix.** The 32 KiB became 2 KiB. The shard still lists the sessions that free the most first, and only enough to return to 66% use. No stored state depends on the value.

**Test.** `short_tails_are_due_when_they_fill_the_shard` in `crates/state/tests/state/due.rs`.

**Cost.** A shard that stays above 66% use rewrites its smallest sessions more often. During an upgrade, serving processes of the previous release [ignore the additional requests](bug-short-tails-block-promotions-during-upgrade.md).
