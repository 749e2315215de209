# Lost nodes acknowledged changes of the cluster

Found by an independent model tester of the forced recovery.

**Symptom.** After a forced recovery, the lost nodes and a new serving process started during an outage of the bucket. Queries were refused, but a longer retention, a new hot budget and the release of workflows were
acknowledged. The recovered cluster kept the old retention. With a healthy bucket, the hot budget was still acknowledged.

**Cause.** [The check of the history](bug-lost-nodes-during-an-outage.md) covered only requests for sessions. The control group has no receipt, so nothing refused its replaced nodes.

**Fix.** An operator's change first passes that check for every shard. It is also refused while a shard is rolled back whose marker records a forced recovery.

**Test.** `nodes_that_a_forced_recovery_declared_lost_acknowledge_no_change_of_the_cluster`.

**Cost.** Changes wait in the same case as an open: the bucket and a store node are down, and no running process has read the marker. If a shard that was once recovered is rolled back later, they wait for its next recovery.
