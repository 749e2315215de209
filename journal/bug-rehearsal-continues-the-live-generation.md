# A rehearsal with `--lost-nodes` deleted a pack of the live cluster

**Found by** an independent model tester of the forced recovery's fixes.

**How it showed.** The backup was off and the live cluster idle. Copies of three disks were recovered with a fourth node, which held no replica, named as lost, and were given the live prefix by mistake.
The rehearsal became ready and acknowledged steps. A delete there removed a pack of the live cluster, whose shards then reported a rollback.

**Cause.** The plan left a shard unchanged if all its voters had survived, even on disks without a witness. The copy then had the generation of its original, and only a
[new generation](bug-rehearsal-on-the-live-prefix.md) makes a process check whether the original still runs. A [removed refusal](bug-recovery-refused-beside-an-old-disk.md) had hidden the case with one lost node.

**Fix.** A replica without a witness never counts as intact, so a shard is recovered unless a majority of its voters has one.

**Tests.** `rehearsal_on_the_live_prefix_is_refused_although_its_lost_node_has_no_replica` and `disks_without_a_witness_are_recovered_although_no_voter_is_lost`.
`majority_that_would_wait_for_a_lost_voter_is_recovered` asserted the old plan for such disks, and now asserts it for unverified replicas that have a witness.

**Cost.** A forced recovery after a reboot also recovers the shards that have lost no voter. They lose no step, but briefly have one copy, and their backup gets a gap.
