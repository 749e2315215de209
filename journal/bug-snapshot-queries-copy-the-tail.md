# Each snapshot query loaded its own copy of the tail

**Found by** an independent model tester of pages and tiers.

**How it showed.** 300 concurrent one-row queries of a snapshot with a tail of 12 MiB took 4.2 GiB.

**Cause.** Every request opened the pin anew, outside all budgets.

**Fix.** The readers of a pin share one view, loaded once. Each still renews the pin, which detects a release. Views are charged to `--tail-memory`, and reserve from half of it before they load, which bounds many different snapshots too. A release checks the list of pins instead of loading the state. The same case now peaks at 192 MiB.

**Test.** `readers_of_one_snapshot_share_its_tail` and `tails_of_open_snapshots_stay_within_the_tail_memory` in `crates/pages/tests/owner/memory_limits.rs`.

**Cost.** The renewal and the load no longer overlap, which adds a round trip to a query that finds no open view. A query can get `overloaded` after 15 s.
