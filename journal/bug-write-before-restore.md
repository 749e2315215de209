# A write before the restore blocked it

**Found by** an independent model tester who reproduced the manual's limits.

**How it showed.** A client repeated a keyed step on the new cluster before `backup restore` started. The step ran again on an empty ledger, and the restore was refused.
A kill between two shards' `Begin` left the same opening.

**Cause.** Nothing told a new cluster that it was meant for a restore.

**Fix.** `init-store --await-restore`, and the same flag of `dev`, creates the shards in a stage in which they open no session. The manual's procedure uses it. Without the flag such a write is still accepted.

**Rejected.** Inferring the intent from another cluster's backup in the bucket: a new cluster may share a prefix without being a restore, and would need the bucket before its first step.

**Test.** `cluster_that_awaits_a_restore_takes_no_write_until_it_has_finished`.

**Cost.** A new variant of the stored restore stage, only in clusters that this release creates.
