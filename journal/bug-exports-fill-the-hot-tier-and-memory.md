# Slow exports filled a shard's hot tier, and memory that no budget counted

**Found by** an independent model tester of the storage tiers.

**How it showed.** Six slow exports of a busy ledger retained 49 MiB of a share of 64 MiB, and another ledger's steps got `hot_tier_full`. 120 exports took 1.4 GiB with `--memory 1GiB`.

**Cause.** An export used the pin of a clone, which has neither the limits nor the memory budget of a snapshot. A clone ends soon, but an export lasts as long as its client reads.

**Fix.** An export creates a snapshot, and charges its tail to a pool for exports. Beyond the limits, a process runs one export for each of a few sessions with the former pin. See [waits-and-budgets.md](waits-and-budgets.md).

**Test.** `snapshots::unread_exports_have_the_limit_of_snapshots_except_for_one`, and `unread_exports_are_charged_for_their_tails`.

**Cost.** One more request to the shard for each export. Concurrent exports can get `overloaded`.
