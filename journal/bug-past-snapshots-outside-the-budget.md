# Queries of past snapshots held their images outside every memory budget

**Found by** an independent model tester of tiers and disk faults.

**How it showed.** 1,200 concurrent queries, each of another past snapshot of a 7 MiB ledger, took a serving process to 4.6 GiB, and none was refused. Snapshots of current states took 495 MiB.

**Cause.** The fix of [the same mistake in current snapshots](bug-snapshot-queries-copy-the-tail.md) did not cover past ones. Their permit was held only during the load.

**Fix.** Both kinds now open through one path: the readers of a snapshot share a view, which reserves its blobs and records from `--tail-memory`.
The same case now peaks at 677 MiB, and most of its queries get `overloaded`, as those of current snapshots do.

**Rejected.** Reserving from the pool of loads too: a slow bucket would then hold up current snapshots. The four permits for searches already bound these loads.

**Test.** `open_past_snapshots_are_shared_and_stay_within_the_tail_memory` in `crates/pages/tests/owner/memory_limits.rs`.

**Cost.** A query of a past snapshot can get `overloaded` after 15 s. The views of exports and clones are still bounded only by the number of admitted requests.
