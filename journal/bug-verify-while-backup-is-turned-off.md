# `verify` reported missing objects if the backup was turned off during it

**Found by** an independent model tester of the [wait for an earlier backup's deletion](bug-verify-after-backup-is-turned-on.md).

**How it showed.** A verification that overlapped the deletion of the backup, after the retention was set to 0, listed segments and catalogs as missing. It should fail with the reason that its cut has expired.

**Cause.** A position counted as expired only if a later catalog was retained. A shard has none until the backup is turned on again and has written one.

**Fix.** The deletion now starts with an [expiry record](bug-verify-reports-expired-objects-as-missing.md) too, and removes it last. After that, a position counts as expired if the shard has no catalog and no
segment up to it. The loss of all those objects during a verification gives the same error, so the command fails in both cases.

The garbage collector can delete packs before that record exists, so a missing pack of the verified cut waits up to 10 s for it. A plan that meets a missing object is made once more.

**Failed attempt.** Letting the expiry record alone decide if there is no catalog: a backup that is off keeps none.

**Tests.** `cut_of_a_backup_that_is_turned_off_during_its_verification_is_refused` and `packs_that_are_deleted_before_the_rest_of_a_disabled_backup_are_not_missing` in `crates/quirelog/tests/http/backup_verification.rs`.

**Cost.** A PUT and a DELETE per shard when the backup is turned off, and 10 s for each shard that has lost a pack.
