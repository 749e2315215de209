# A restore could not be repeated if a forced recovery had undone it in one shard (partly open)

**Found by** an independent model tester of the restore, as a lead. An independent model tester of the operator's procedures reproduced it with five store nodes.

**How it showed.** A restore finished, and a forced recovery then returned one shard to its state before the restore. That shard refused all sessions. The manual says to run the restore again,
which was refused with "the cluster has had sessions".

**Cause.** The command took its cut only from a shard with an unfinished restore, and filled only such shards.

**Fix.** If a recovered shard awaits a restore, the command takes the cut of the finished shards and fills that one. Its `Begin` enters the stage `Recovered`. In the stage `Restoring`,
a serving process would have finished the shard while it was still empty.

**Still open.** After `release-workflows` no shard records the cut, and the other shards have run workflows from it, so a shard that is filled from another cut could lose or repeat messages. Keeping the cut
needs a new stored stage, which was not built. The command changes nothing, and names the remedy: a restore of the cluster's own backup.
`known_issue_shard_that_was_recovered_to_its_state_before_a_restore_is_filled_again_after_the_release` is expected to fail.

**Tests.** `shard_that_was_recovered_to_its_state_before_a_restore_is_filled_again`. A related lead was no bug: `interrupted_restore_whose_cut_has_expired_is_refused` needed no change.

**Cost.** None.
