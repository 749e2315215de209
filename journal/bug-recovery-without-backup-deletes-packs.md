# A recovery that leaves the backup off deletes packs that the lost backup names

**Found by** an independent model tester of the backup after a forced recovery. It is open.

**How it shows.** The backup was turned on while a store node was down, and was off again after a forced recovery from that node. After a vacuum of a session with an older bulk pack,
`backup verify --at` reported that pack as missing from a state of the lost history.

**Cause.** With a retention of 0, the shard retains no dead pack. The survivor does not know that the bucket has a backup.

**Fix.** None was tried, for lack of time. Retaining every pack of an earlier generation would keep deleted data for good in a cluster that never had a backup. As for
[the expiry of that history](bug-recovery-expires-lost-history.md), the archiver would have to report the lost bases to the shard, here before the first pack dies. Copy the bucket's prefix before such a recovery.

**Test.** The expected failure is `packs_of_a_lost_backup_stay_after_a_recovery_that_leaves_the_backup_off` in `crates/quirelog/tests/http/erasure.rs`.
