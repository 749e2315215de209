**Status.** Ended by [the upgrade](../docs/upgrades.md), since nothing serves at cluster version 3 any more.

# A forced recovery let fresh history expire

**Found by** an independent model tester of the operator's tools.

**How it showed.** With a retention of 90 s, one store node was down for 90 s, and the shard was then recovered from it. A step that was 25 s old, and that only the bucket had, could no longer be read or restored.

**Cause.** A span before a gap expired one retention after its last cut. The survivor's last span ends at the last cut that it saw, but its expiry deletes every position below the new generation, and so the whole lost history.

**Fix.** From cluster version 4, the last span of a generation expires one retention after the first cut of the next.

That span can now outlast the cutoff of a shortened retention, which purges the sessions that were deleted before it. The purge of a delete that the recovery undid would release packs that the new generation's
backup names. So a delete of an earlier generation is purged only if it is still the session's tombstone in the shard.

A survivor that lacks the backup's start or its first complete cut has no span, so the lost history expired as soon as the recovered shard had one. The recovery now gives such a shard a placeholder span
(`lost_backup.rs`), which expires by the same rule. The first base after it writes no expiry record, which would make a verification skip the lost history.

A pack that died before the first cut of the new generation was retained only up to the survivor's position. A snapshot of a lost state has a later base, and so did not keep that pack. It is now retained up to the start of the generation.

**What remains.** At cluster version 3 a shard must expire as the previous release does. The expected failure is `lost_history_stays_after_a_recovery_before_set_version`.

**Tests.** `lost_history_stays_for_the_retention_after_a_recovery_from_a_lagging_survivor`, `lost_history_stays_after_a_recovery_from_a_survivor_without_a_backup` and
`shorter_retention_purges_no_session_whose_delete_a_recovery_undid` in `crates/quirelog/tests/http/erasure.rs`, and
`snapshot_of_a_lost_state_keeps_a_pack_that_died_before_the_first_cut_after_the_recovery` in `crates/state/tests/state/history.rs`.

**Cost.** The survivor's last period and the lost history, with their deleted sessions, stay for one retention after the recovery. After a shortened retention, one query for each expired delete of an earlier generation.
