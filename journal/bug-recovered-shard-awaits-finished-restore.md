# A restore could not be repeated if a forced recovery had undone it in one shard

**Found by** an independent model tester of the restore, as a lead. An independent model tester of the operator's procedures reproduced it with five store nodes.

**How it showed.** A restore finished, and a forced recovery then returned one shard to its state before the restore. That shard refused all sessions. The manual says to run the restore again,
which was refused with "the cluster has had sessions".

**Cause.** The command took its cut only from a shard with an unfinished restore, and filled only such shards.

**Fix.** If a recovered shard awaits a restore, the command takes the cut of the finished shards and fills that one. Its `Begin` enters the stage `Recovered`. In the stage `Restoring`,
a serving process would have finished the shard while it was still empty.

**After the release** no shard records the cut, and the other shards have run workflows from it, so a shard that is filled from the source could lose or repeat messages. `backup restore` changes nothing then.
[`backup restore-shard`](shard-restore.md) fills the shard from the cluster's own backup, and settles its messages.

**Tests.** `shard_that_was_recovered_to_its_state_before_a_restore_is_filled_again` and `shard_that_was_recovered_to_its_state_before_a_released_restore_is_restored_from_its_own_backup`. A related lead was no bug: `interrupted_restore_whose_cut_has_expired_is_refused` needed no change.

**Cost.** None.
