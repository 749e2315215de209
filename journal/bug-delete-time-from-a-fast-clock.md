# After a delete under a fast clock, a time selected the deleted session

**Found by** an independent model tester of past states, with libfaketime on a serving process.

**How it showed.** A process whose clock was 15 s fast deleted a session, created it again and was killed. Snapshots at times 3, 8 and 13 s into the outage had the deleted session's rows.

**Cause.** Between distant cuts, a lookup [orders a delete by its record](bug-time-in-an-outage-selects-later-import.md), whose time was still the later of the system clock and the store nodes' time.

**Fix.** The record and the age of a delete use the clock of [journal entries](bug-commit-time-from-a-fast-clock.md), and share its limits.

**Test.** `time_after_a_delete_under_a_fast_clock_selects_the_successor` in `crates/quirelog/tests/http/past_states.rs`.

**Cost.** If a majority of the store nodes is slow, a record without key hashes expires early by its error. Existing records keep their times.
