# Queries of one ledger's snapshots stalled its shard

**Found by** an independent model tester of the tiers and the hot budget.

**How it showed.** A ledger had 900 snapshots, 100 small steps apart, which retained a fifth of their limit. With no fault, eight clients completed 31 queries of them in 20 s. Other ledgers
of the shard took 7 s for a step and a query, against 7 ms in another shard, and got `unavailable`. 300 snapshots and 32 clients did the same.

**Cause.** Each query renews its pin. After every such command, each replica trims the session's records and recounts its pinned bytes. Both compared every record with every pin,
on the thread that applies the log. The recount came with [the limit on a shard's snapshots](bug-snapshots-of-many-sessions-fill-shard.md); before that, the other ledgers took 85 ms.

**Fix.** The pins' LSN ranges are sorted and merged first, and the records are visited once. The charge for a manifest edit and the list of snapshots had the same loop. The results are
unchanged, so replicas of different releases agree. The eight clients now complete 3,340 queries, and the other ledgers take 23 ms.

**Tests.** `renewal_does_not_compare_every_record_with_every_pin` in `crates/state/tests/state/pinned_bytes.rs`. `sums_and_trimming_match_a_comparison_with_each_range` in
`crates/state/src/shard/tail.rs` compares the results with the earlier rule.

**Cost.** None. A renewal still takes time in proportion to the retained records plus the packs of all pins' manifests.
