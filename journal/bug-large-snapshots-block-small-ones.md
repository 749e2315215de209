# Long queries of large snapshots got a small snapshot's queries refused

**Found by** an independent model tester of the fix of [snapshot queries' memory](bug-snapshot-queries-copy-the-tail.md), which had caused it.

**How it showed.** Eight ledgers with tails of 7 MiB ran long queries on four snapshots each. The snapshot query of a ledger with one row got 429 after 15 s.

**Cause.** Every load reserved the size of a long tail, in the one pool that the running queries held.

**Fix.** A load in flight reserves its estimate from a pool that no query holds. Once its size is known, a small snapshot reserves from a pool of its own. One that finds no room is dropped, waits, and is loaded again.

Rejected: asking the shard for the size first, which takes a new query and a round trip for every open.

**Test.** `small_snapshot_opens_while_large_ones_fill_their_pool` in `crates/pages/tests/owner/memory_limits.rs`, which fails without the fix.

**Cost.** A snapshot that has to wait is loaded twice. Loads in flight can briefly take up to half of `--tail-memory` beside the open snapshots.
