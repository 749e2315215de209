# A purge completes and leaves rows that a restore has copied

**Found by** an independent model tester of the operator's tools.

**Symptom.** A shard was lost and restored a second time before its release. After the release and the purges of a sender and its target, the first restore's `meta/restored-*`
object still had the inputs of their messages. In another run, a cluster restore left out a session that lacked one bulk object. Its other objects stayed under the new cluster's id
after a complete purge.

**Cause.** `settle_shard` (`crates/engine/src/backup/shard_restore.rs`) overwrites only the last generation's record. `prepare_shard` (`crates/backup/src/restore.rs`)
keeps the copied objects of an omitted session, whose uid no purge knows.

**Fix.** The release removes the messages from the records of all earlier generations. A cluster restore deletes its copies of an omitted session's objects before it finishes.

**Test.** ledger `shard_restore::records::purge_leaves_no_message_of_a_shard_that_was_restored_twice`, and `restore_plans::restore_keeps_no_copy_of_a_session_that_it_leaves_out`.

**Cost.** One GET for each earlier generation at a release. What earlier releases have left stays.
