# A missing log file was not counted as a loss

**Found by** an independent model tester of the store.

**How it showed.** With one node down, another lost the log file before its newest. It reported no loss and elected a leader with the stale node. That leader replaced
the only intact copy of ten acknowledged steps, in three runs of three.

**Cause.** A start checked only the ends of the log's two queues. raft-engine ignores all files before a gap, which uncovered an older record of an idle shard in a `.rewrite` file.

**Fix.** Every write stores a checksum of the current records of all groups. A start that recovers other records counts the replicas as lost. The records describe the entries,
so missing entries were noticed already. The checksum follows the write's mark, where release 0.2.0 ignores it and drops it with its first write, so a rollback leaves no stale one.

**Test.** `missing_older_file_is_a_loss_if_it_held_a_current_record` in `crates/store/tests/disk/log_damage.rs`.

**Cost.** 8 bytes for each log write, and one hash for each record in it.
