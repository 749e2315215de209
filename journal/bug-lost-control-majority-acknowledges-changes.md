# Lost nodes with a majority of only the control group acknowledged changes

**Found by** a model developer, as a gap in [an earlier fix](bug-lost-nodes-acknowledge-cluster-changes.md).

**Symptom.** Of seven store nodes, two were declared lost that held the control group and shared no shard. They started again with a serving process, and acknowledged a new hot budget that the recovered cluster never got.

**Cause.** A change was refused only if a shard reported a rollback. No shard had been recovered here, so the marker had no trace of the recovery. A recovered shard that had not answered yet passed the check too.

**Fix.** Unless one shard has all nodes of the control group, a change first asks every store node for its map, and is refused if one has a later generation. It also needs an answer from a shard or from all
nodes of the control group, each of which takes a survivor. And it is refused if the marker has a later generation of a shard than both the map and that shard's last answer.

**Rejected.** The control group's generation in the marker: a second recovery of an older backup would then refuse changes for good.

**Test.** `lost_majority_of_only_the_control_group_acknowledges_no_change`.

**Cost.** In such a cluster a change downloads each node's map, and waits 1 s for a silent node. While every shard and a node of the control group are down, changes are refused.
