# A drain put two replicas into one zone

**Found by** a model tester of [placement by capacity](repair-within-capacity.md).

**Symptom.** If the other nodes of a draining node's zone had no room, its replicas moved to zones that already had one, and the drain succeeded. The loss of such a zone would then have stopped those shards.

**Cause.** Placement treated a draining node like a dead one, for which any disk with room is better than none.

**Fix.** From cluster version 6, a live draining node keeps a replica while a healthy node in a better zone lacks only the room. `drain --wait` says so. The replica still moves to any zone if the node dies or is removed, or if no such node exists.

**Cost.** Such a drain waits for a new node or a larger disk.

**Test.** `draining_node_keeps_a_replica_for_which_only_a_zone_with_another_one_has_room` in `crates/state/tests/state/control_disk_usage.rs`.
