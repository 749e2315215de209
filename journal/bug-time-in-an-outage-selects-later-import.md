# A time during an outage selected a session that was imported later

**Found by** an independent model tester of client histories.

**How it showed.** No cut was created for 17 s. The session was deleted and imported again before the next one. A clone at a time 15 s before the delete had the imported rows.

**Cause.** An import, a clone and a delete have no journal entry. The lookup counted a creation between the cuts around its time as earlier, and a delete as later, however far apart those cuts were.

**Fix.** If one of the two cuts is over 2 s from the time, `past_states/by_time.rs` requires evidence. A delete is later if its archived `DeleteRecord` has a later time, which also excludes its
successors. A creation is earlier if the session has an earlier journal entry of its own. Otherwise the answer is `not_found`, and names the interval.

**Test.** `time_between_distant_cuts_selects_only_the_session_that_existed` in `crates/quirelog/tests/http/past_states.rs`.

**Cost.** No format changes. A time in an outage is refused for a session that was imported after the last cut before it and took no step. Below cluster version 4, which has no delete records, it is
also refused for a session that was deleted before the first cut after it. A time outside the interval and an LSN still work. A lookup also keeps the index entries of delete records in memory.
