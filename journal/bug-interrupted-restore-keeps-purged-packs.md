# An interrupted restore left copies of a purged session

**Found by** an independent model tester of the backup.

**How it showed.** A restore was killed after it had copied a session's bulk objects. The source purged the session, and the restore was repeated. The copies stayed, also after a purge in the new cluster.

**Cause.** The objects are copied before the shard learns of their session, and the sweeper skips the keys of earlier generations.

**Fix.** Before it finishes a shard, the restore lists the new cluster's objects, and deletes those that neither its plan nor the shard knows.

**Test.** `repeated_restore_deletes_its_copies_of_a_session_that_was_purged_since` in `crates/quirelog/tests/http/backup_verification.rs`.

**Cost.** One listing for each shard.
