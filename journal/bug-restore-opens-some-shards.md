# An interrupted restore opened some shards, and then could not finish

**Found by** an independent model tester who followed earlier leads.

**How it showed.** One shard lost its quorum during a restore, and the command was killed. A write to another shard got 200 in the state `restoring`. `release_workflows`
then failed but released that shard, and every later restore was refused with "the cluster has had sessions".

**Cause.** Each shard's `Finish` and `ReleaseWorkflows` were independent commands, and a released shard forgets its restore point.

**Fix.** The restore first gets `Prepare` acknowledged by every shard, which checks that it is complete. The first `Finish` is then the commit point: the process that
creates cuts finishes the other shards as soon as it sees one finished, and the status no longer says `restoring`. `release_workflows` reads all shards first, and sends nothing while one is incomplete.
A repeated command copies nothing after the commit point, because a shard could be finished in the middle of a session.

**Rejected.** A completion record in the control group: the shards would still have to learn it one by one, and a finished shard already is such a record.

**Tests.** `restore_that_has_opened_one_shard_opens_all`, `cluster_that_awaits_a_restore_takes_no_write_until_it_has_finished`.

**Cost.** One new logged command, from cluster version 4. `release_workflows` needs all shards to be up.
