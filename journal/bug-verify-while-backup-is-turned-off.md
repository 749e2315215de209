# `verify` reports missing objects if the backup is turned off during it

**Found by** an independent model tester of the [wait for an earlier backup's deletion](bug-verify-after-backup-is-turned-on.md). It is open.

**How it showed.** A verification that overlapped the deletion of the backup, after the retention was set to 0, listed segments and catalogs as missing. It should fail with the reason that its cut has expired.

**Cause.** A position counts as expired only if a later catalog is retained. A shard has none until the backup is turned on again and has written one.

**Failed attempt.** Letting the expiry record decide if there is no catalog. That helped only if the backup was on again before the deletion, because a backup that is off keeps no record.

**Rejected.** Taking the absence of all catalogs for an expiry: their loss looks the same.

**Test.** The expected failure `cut_of_a_backup_that_is_turned_off_during_its_verification_is_refused` in `crates/quirelog/tests/http/backup_verification.rs`.
