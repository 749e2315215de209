# An LSN selected an older session of the same id, or none

**Found by** an independent model tester of the backup, first through a random checker.

**How it showed.** An id had had two sessions, and the newer passed LSN 3 during a gap. A snapshot at LSN 3 returned the older session's rows. In the other direction, after an export of
LSN 6 was imported under its id with `engine_state=keep`, LSN 3 was `not_found`.

**Cause.** The search took the newest state that it met with that LSN, whichever incarnation it belonged to. To be safe for a live session, it looked only at that one whenever its LSN was
high enough, although an imported session does not start at 1.

**Fix.** `find_lsn` decides on the incarnation first, going back from the live session. It passes over one only if it is known to have started above the LSN or to have been deleted below it.
One that ended in a gap, or a tombstone that changed in a gap with no known session, ends the search.

**A mistake in the first version.** The random checker got `not_found` once in 68 lookups. The likely cause, which a test then reproduced: the session had been deleted and created again while
the request waited for the archiver, and the search stopped at an incarnation newer than the live one that it had been given.

**What remains.** A shard keeps only an id's last tombstone. If a session is deleted in a gap, the backup cannot tell whether a successor came and went in the same gap. Refusing all LSNs
of the known session for that reason would lose history that is promised, so it answers with the known one.

**Tests.** `lsn_in_a_gap_selects_no_older_incarnation`, `session_that_is_replaced_during_a_search_is_still_found` and `restored_export_hides_no_earlier_lsn_and_has_no_earlier_time` in `crates/quirelog/tests/http/past_states.rs`.

**Cost.** One more query of the shard for each lookup.
