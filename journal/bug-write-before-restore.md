**Status.** What remains is a [stated assumption](../docs/guarantees.md#a-cluster-that-is-meant-for-a-restore-says-so).

# A write before the restore blocked it

**Found by** an independent model tester who reproduced the manual's limits.

**How it showed.** A client repeated a keyed step on the new cluster before `backup restore` started. The step ran again on an empty ledger, and the restore was refused.
A kill between two shards' `Begin` left the same opening.

**Cause.** Nothing told a new cluster that it was meant for a restore.

**Fix.** `init-store --await-restore`, and the same flag of `dev`, creates the shards in a stage in which they open no session. The manual's procedure uses it. Without the flag such a write is still accepted.

**Why the default cannot be safe.** Take two runs in which a cluster is created without the flag, on a prefix that holds the backup of a stopped cluster, and gets a write to a session that the backup has too.

1. The cluster is meant to be new. Clusters may share a prefix, and ids of sessions are the user's, so the write must commit, also while the bucket is down.
2. The operator will run `backup restore` later. The write must wait.

Up to the reply the options, the disks, the bucket and every message are the same, so the second run acknowledges the write too. The session then has two histories from LSN 1. A restore could only erase the
acknowledged write or omit the session's backup, so it refuses and changes nothing. The backup stays intact, and restores into another new cluster.

Inferring the intent from the backup in the bucket, or awaiting a restore by default, stops the first run, which the previous release's manual allows.

**Test.** `cluster_that_awaits_a_restore_takes_no_write_until_it_has_finished`. The expected failure is `write_to_a_cluster_without_await_restore_does_not_block_the_restore`.

**Cost.** A new variant of the stored restore stage, only in clusters that this release creates.
