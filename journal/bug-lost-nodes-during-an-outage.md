# Lost nodes served after a forced recovery while the bucket was down

**Found by** an independent model tester of the documented limits.

**How it showed.** One node was recovered alone and acknowledged a step. The other two and the serving process then started during an outage
of the bucket. They omitted that step, and acknowledged one that vanished.

**Cause.** Only the marker tells of a recovery, and a process that could not read it assumed that there was none. The lost nodes had their
witnesses, so they had no doubt either. For the same reason a recovered shard opened sessions before the marker named it.

**Fix.** A recovery always takes a voter away. So a process that has not read the marker opens sessions only if the leader hears all voters, or has
been checked by a process that has read it. A new generation needs a marker that names it. The process's [receipt file](bug-steps-behind-the-marker.md)
catches the reported case by itself; the rule covers a process on a new machine.

**What remains.** A process that has run since before the recovery, and has since reached neither the bucket nor the survivor, still serves the lost nodes. It has
the inputs of a process in an outage with one store node down, which must serve. Refusing both was rejected: every outage would then turn the loss of
one node into a stop of all sessions. Distrusting a shard only after a long silence would catch lost nodes that restart, but not a partition, in which they never fall silent; it was not built.
The expected failure `nodes_that_a_forced_recovery_declared_lost_serve_no_process_that_has_run_since_before_it` shows the case.

**Tests.** `nodes_that_a_forced_recovery_declared_lost_serve_no_process_that_starts_during_an_outage`, and for availability
`process_that_starts_during_an_outage_serves_beside_a_dead_store_if_a_peer_has_read_the_marker`.

**Cost.** With the bucket down, a store node down, and no running process that has read the marker, that node's shards open no session. A forced
recovery needs the bucket. Cluster version 3 keeps the old rule.
