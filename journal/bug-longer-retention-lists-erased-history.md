# After a shorter and then a longer retention, the status listed erased history

**Found by** an independent model tester of the backup.

**How it showed.** After `backup retention 8s` and `backup retention 1day`, `earliest_at` moved back to a time that `restore --at` refused as expired.

**Cause.** The cutoff follows the current retention, but the purges that an earlier cutoff caused are permanent.

**Fix.** From cluster version 4, a shard whose retention is raised moves the start of its oldest range to the cutoff that it had reached, if that range dates from before a shortening.
Older states of sessions that live on can be read again until their base expires. They are intact.

**Test.** `longer_retention_does_not_list_the_history_that_a_shorter_one_has_ended` in `crates/quirelog/tests/http/backup_verification.rs`.

**Cost.** None.
