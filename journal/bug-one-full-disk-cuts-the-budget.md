**Status.** Fixed from cluster version 6.

# One full disk of three made healthy shards refuse steps

**Found by** an independent model tester of the store.

**Symptom.** Another file filled one node's disk. The automatic hot budget fell from 19 GiB to 1 GiB within 10 s, and steps got `hot_tier_full` although two replicas had room.

**Cause.** The budget was the minimum over all nodes, and other files count against a node's capacity.

| Option | Verdict |
| --- | --- |
| The leader withholds a report that would lower the budget | Needs no cluster version, but the placement would then move replicas to the full disk, and none away |
| The budget falls only for a majority of a shard's disks | A node that takes over a lost node's replicas could then be filled by the cluster's own writes |
| That, or for a node whose replica count has just risen | Built. The property test refuted it: a shrinking disk swaps one large replica for several small ones |
| **That, unless the command is a disk report** | Chosen. A repair, a drain, a removal and the switch to the automatic budget still respect every disk |

An independent model tester then added a small disk through the route, before its node ran. It got its replicas at its first report, and the budget stayed. A node's first report now counts as a change of the nodes.
A smaller disk under the same node id reports exactly what a disk with other files does, so the operator supplies that fact by asking for the automatic budget again.

**Cost.** The control group's replicas derive the budget themselves, so two releases would store different maps. The rule therefore waits for `cluster set-version 6`.
A disk that other files fill gradually now fills up, where the budget used to shrink around it. It then stalls like any full disk, and the others commit without it.

**Tests.** `automatic_budget_falls_for_most_disks_of_a_shard_and_not_for_one` and the property `other_files_on_one_disk_never_lower_the_automatic_budget`.
An earlier test had asserted the fall for one disk of six, and now shrinks all six.
