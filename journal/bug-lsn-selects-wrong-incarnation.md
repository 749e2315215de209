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

**A session that lived only in a gap.** A catalog has only an id's last tombstone, so the bucket cannot tell whether a successor came and went in the gap in which a session was deleted. From cluster
version 4 the shard remembers, for each id with an earlier tombstone, the last uid and the highest LSN of the deletes that it has not archived (`unarchived_deletes.rs`), until the history before them expires.
An LSN that such a successor reached is `not_found`. At that version, refusing every LSN of a session that was deleted in a gap was rejected: it loses history that is promised.

**A delete in a gap at cluster version 3** is not remembered, so there the LSNs of that session and of its predecessors are refused, and the error says to select the state by its time. That lasts beyond `set-version 4`:
the search asks the shard whether it has a [record of that delete's keys](bug-keyed-retry-after-delete.md), which only version 4 writes. A record of the id whose hashes have been displaced counts as one.
Several unarchived deletes of one id share an entry, so an LSN of one that the bucket has in part can be refused; its time selects it.

**Tests.** `lsn_in_a_gap_selects_no_older_incarnation`, `lsn_of_a_session_that_lived_only_in_a_gap_selects_no_older_one` and its variant `_before_set_version`, `session_that_is_replaced_during_a_search_is_still_found` and `restored_export_hides_no_earlier_lsn_and_has_no_earlier_time` in `crates/quirelog/tests/http/past_states.rs`.

**Cost.** Up to three more queries of the shard for each lookup, and an entry in the shard's header for each id that is deleted again in a gap.
