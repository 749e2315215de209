# After two forced recoveries, an LSN selected the lost history

**Found by** an independent model tester of the operator's tools.

**How it showed.** A forced recovery lost a step while the bucket was down, and a second one ran before it was back. The session was at LSN 1, and a snapshot at LSN 2 had the lost row.

**Cause.** `remove_lost_periods` took the cut before a generation's first mark for the last one that it shares with the archived history. That cut was of the generation in between, which had
uploaded nothing, and its number was above all of the lost history.

**Fix.** If a generation lies between the two, the fork counts only if the earlier history has a mark of exactly that cut. Otherwise no LSN selects a state of that history.

**Test.** `lsn_after_a_generation_without_uploads_selects_no_state_of_the_lost_history` in `crates/quirelog/tests/http/past_states.rs`.

**Cost.** After such a pair of recoveries, only a time selects the surviving states from before them, as after a gap at the start of a generation. The bucket has no record of the first fork.
