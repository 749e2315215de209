# A repeated restore deleted the backup's only copy of lost sessions

**Status.** Fixed.

**Found by** an independent model reviewer of the restore, with real processes.

**How it showed.** Clients created sessions with bulk packs in a restored cluster. A forced recovery returned its shards to the state before the restore, so the operator repeated the restore, as the manual says.
That deleted all 12 packs of those sessions, which the cluster's own backup still named. Their past states were then `corrupt_data`.

**Cause.** A restore deletes the copies that an interrupted run made of a session that has been purged since. It took every uid that its plan lacked for such a session.

**Fix.** A run copies only sessions that exist at the cut, so it deletes no pack of a later uid.

**Test.** `repeated_restore_keeps_the_packs_of_a_session_that_a_forced_recovery_lost` in `crates/quirelog/tests/http/backup_verification.rs`.

**Cost.** Those packs stay in the bucket, like [the others of a lost history](bug-purge-keeps-packs-of-a-lost-history.md).
