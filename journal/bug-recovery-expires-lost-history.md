# A forced recovery let fresh history expire

**Found by** an independent model tester of the operator's tools.

**How it showed.** With a retention of 90 s, one store node was down for 90 s, and the shard was then recovered from it. A step that was 25 s old, and that only the bucket had, could no longer be read or restored.

**Cause.** A span before a gap expired one retention after its last cut. The survivor's last span ends at the last cut that it saw, but its expiry deletes every position below the new generation, and so the whole lost history.

**Fix.** From cluster version 4, the last span of a generation expires one retention after the first cut of the next.

That span can now outlast the cutoff of a shortened retention, which purges the sessions that were deleted before it. The purge of a delete that the recovery undid would release packs that the new generation's
backup names. So a delete of an earlier generation is purged only if it is still the session's tombstone in the shard.

**What remains.** A survivor that has no span, because it lacks the backup's start or its first complete cut, does not know that the bucket has a history. That history expires once the recovered shard starts its own backup.
The expected failure is `lost_history_stays_after_a_recovery_from_a_survivor_without_a_backup`. No fix was tried, for lack of time. The archiver would have to report the lost bases to the shard before it writes its first expiry record.

**Tests.** `lost_history_stays_for_the_retention_after_a_recovery_from_a_lagging_survivor` and `shorter_retention_purges_no_session_whose_delete_a_recovery_undid` in `crates/quirelog/tests/http/erasure.rs`.

**Cost.** The survivor's last period and the lost history, with their deleted sessions, stay for one retention after the recovery. After a shortened retention, one query for each expired delete of an earlier generation.
