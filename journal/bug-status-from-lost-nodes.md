# Lost nodes answered listings and status requests during an outage

**Found by** the author of the fix for [lost nodes](bug-lost-nodes-during-an-outage.md), as a gap in it.

**How it showed.** A process that started during an outage of the bucket refused to open sessions on nodes that a forced recovery had declared lost, but returned their stale
list of sessions, status and snapshots.

**Cause.** Only an open waited for proof that no recovery had replaced the shard.

**Fix.** These queries wait for the same proof.

**Test.** `nodes_that_a_forced_recovery_declared_lost_report_no_status_during_an_outage`.

**Cost.** They are refused in the same cases as opens: with the bucket and a store node down, and no running process that has read the marker.
