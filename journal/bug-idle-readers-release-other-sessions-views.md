# Idle readers of five ledgers made another ledger's read-only transactions fail

**Found by** an independent model tester, in the unreleased fix of [another bug](bug-open-transactions-fill-the-hot-tier.md).

**How it showed.** Five rewritten ledgers of 3.5 MB had one idle reader each, with a share of 64 MiB. Every transaction of 3 s on a busy ledger of 400 KB got `transaction_lost`, although the shard was at most 51% full.

**Cause.** Once older views retained a third of the share, each newer view with a replaced pack was released, however small.

**Fix.** Beyond that third there is a reserve of 16%. A view must leave three times its session's bytes of it free, as in `Pool`. Releasing the largest views instead would end long reports that were admitted. The limit of 1% from a use of 75% on still applies.

**Test.** `retained_packs::tests::light_sessions_share_a_reserve_beyond_the_shard_limit`.

**Cost.** Views can retain 16% more. A session that needs over 4% of the share still loses its views while older ones hold the third.
