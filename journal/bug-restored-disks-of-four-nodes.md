# The restored disks of more than three nodes could not be recovered

**Found by** an independent model tester of the operator's procedures.

**How it showed.** With four restored disks, no choice of `--lost-nodes` left exactly one survivor in each group, so 2 of 8 shards stayed down. With five nodes, the command
also failed on a survivor that had no group to recover, although the manual says to run it on each.

**Cause.** A rollback could be accepted only by declaring all other members lost.

**Fix.** Without `--lost-nodes`, the [common plan](bug-two-sole-voters.md) recovers every group from its longest log. With it, a shard that has recorded a rollback is recovered too.
The other restored replicas are deleted, because two of them could elect a leader of the old generation. Every survivor takes part, so the command succeeds on each.

A first version of the plan left a sole voter unchanged when `--lost-nodes` named only former members, although its disk may be a backup. Such a group is recovered too.

**Tests.** `restored_backups_of_four_nodes_resume_with_every_shard`, `restored_backup_of_a_sole_survivor_is_recovered_with_the_same_lost_nodes`, `survivor_without_an_affected_group_takes_part_and_one_that_was_left_out_is_awaited`.

**Cost.** Each group has one copy until the others have received a snapshot.
