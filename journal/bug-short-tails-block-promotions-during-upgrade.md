# Short tails kept a shard full during an upgrade

**Found by** an independent model tester of the [rewrite of short tails](bug-short-tails-keep-shard-full.md), which caused it.

**How it showed.** The store nodes were upgraded, and the serving process was not. Under a budget of 32 MiB with ten ledgers of 2 MiB, every step got `hot_tier_full` after 440 new ledgers of 20 KB.
Nothing was promoted. The previous release accepted all 800.

**Cause.** A shard promotes small sessions only if it would stay above 73% use after all rewrites. It counted on the rewrites of short tails, which the previous release's serving processes skip.

**Fix.** Below cluster version 4, that calculation counts only the rewrites that both releases make. The shard still asks for the others.

**Test.** `short_tails_delay_promotions_only_once_every_serving_process_rewrites_them` in `crates/state/tests/state/due.rs`.

**Cost.** Until `cluster set-version 4`, a shard may promote a small session although rewrites would have made room, as the previous release does.
