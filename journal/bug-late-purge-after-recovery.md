**Status.** Ended by [the upgrade](../docs/upgrades.md), since nothing serves at cluster version 3 any more.

# A purge of a lost history deleted packs that the new backup named

**Found by** an independent model tester of the backup after a forced recovery.

**How it showed.** A session was deleted and purged while a store node was down, and the serving process was paused during the purge. A forced recovery from that node brought the session back, and it was vacuumed.
When the process resumed, a state from after the recovery became `corrupt_data`, and `backup verify --at` failed.

**Cause.** `FinishPurge` released the retained packs of the incarnations that it named, whether or not the shard knew their delete.

**Fix.** From cluster version 4, the shard ignores a `FinishPurge` with a position of an earlier generation, unless the purge is pending or names the session's tombstone.

**What remains.** Below cluster version 4 the shard still obeys the command, because replicas of the previous release do. Restart the serving processes before the survivors there.
A check of the generation in the archiver was not built: the process can also pause after it. The expected failure is `late_purge_of_a_lost_history_keeps_retained_packs_before_set_version`.

**Test.** `late_purge_of_a_lost_history_keeps_retained_packs` in `crates/quirelog/tests/http/erasure.rs`.

**Cost.** If a session is deleted again during the purge of an expired delete from before a recovery, the earlier packs stay until their period expires.
