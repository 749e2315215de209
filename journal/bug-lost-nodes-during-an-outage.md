**Status.** What remains is a [stated assumption](../docs/guarantees.md#nodes-that-are-declared-lost-stay-off).

# Lost nodes served after a forced recovery while the bucket was down

**Found by** an independent model tester of the documented limits.

**How it showed.** One node was recovered alone and acknowledged a step. The other two and the serving process then started during an outage
of the bucket. They omitted that step, and acknowledged one that vanished.

**Cause.** Only the marker tells of a recovery, and a process that could not read it assumed that there was none. The lost nodes had their
witnesses, so they had no doubt either. For the same reason a recovered shard opened sessions before the marker named it.

**Fix.** A recovery always takes a voter away. So a process that has not read the marker opens sessions only if the leader hears all voters, or has
been checked by a process that has read it. A new generation needs a marker that names it. The process's [receipt file](bug-steps-behind-the-marker.md)
catches the reported case by itself; the rule covers a process on a new machine.

**What remains, and why no fix is possible.** A process P that has run since before the recovery, and has since reached neither the bucket nor the survivor, still serves the lost nodes. Take two runs with the nodes A, B and C.

1. A's machine dies, and the bucket is down. B, C and P must go on, for as long as both faults last: a shard needs only a majority, and small sessions need no bucket.
2. A partition separates B, C and P from A and the bucket. The operator takes them for lost and recovers A.

B, C and P get the same messages at the same times in both, so they serve in the second. A restart of B and C, as in the test, can be added to both. The other side cannot give way either: it has the inputs of a run in which
B, C and P were destroyed, and which must resume. A lease on the marker would end the first run's service when it expires. So only the operator can separate the two, which is step 1 of the procedure.
The expected failure is `nodes_that_a_forced_recovery_declared_lost_serve_no_process_that_has_run_since_before_it`.

At cluster version 3 the first case remains too. The store nodes may be of the previous release, whose replies say neither that a voter is absent nor that a peer has read the marker. A process that starts in an outage thus gets the same replies from lost nodes
as from a healthy shard, which it must serve. The expected failure is `lost_node_serves_no_process_that_starts_during_an_outage_before_set_version`.

A process that waits for the marker stays ready. It cannot tell lost nodes from one dead store node, and a 503 of every such process would also take the other shards out of service.

**Tests.** `nodes_that_a_forced_recovery_declared_lost_serve_no_process_that_starts_during_an_outage`, and for availability
`process_that_starts_during_an_outage_serves_beside_a_dead_store_if_a_peer_has_read_the_marker`.

**Cost.** With the bucket down, a store node down, and no running process that has read the marker, that node's shards open no session. A forced
recovery needs the bucket. Cluster version 3 keeps the old rule.
