# The offer of a snapshot deleted a map that was unreadable for a moment

**Found by** an independent model tester of the fix for unreadable sectors.

**How it showed.** Reads failed for 5 s on two nodes, and the third lost its disk while it sent them snapshots. Their next start deleted their intact maps, and every session was lost.

**Cause.** Staging first installed an empty map for a group that had none open. Its higher generation marked the unreadable one as replaced.

**Fix.** A group with an unreadable map gets no empty one. Staging skips that step and a write fails, so only a complete snapshot or the replica's removal replaces it.

**Test.** `unfinished_snapshot_does_not_replace_an_unreadable_map` in `crates/store/tests/disk/unreadable.rs`.

**Cost.** None.
