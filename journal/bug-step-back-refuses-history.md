**Status.** Ended by [the confirmation of cuts](cut-confirmations.md#wrong-clocks). What remains is a stated assumption.

# A clock that is set back refuses the times since an earlier outage

**Found by** an independent model reviewer of the clock fixes, with real processes.

**How it shows.** After an outage of 40 s, a session took 15 steps with correct clocks. Then all clocks were set back by 7 s. All 15 lookups by time, which had been right, were `not_found`, and stayed so. With a single
store node, one serving process that is 7 s slow gives the same refusals. No answer was wrong, and an LSN still selects the state.

**Cause.** `compute_late_bounds` takes a step back of over 5 s for the end of a fault that began with an earlier jump of at least that size, and an outage is such a jump.

**Why it stays.** The cuts have the same times if the clocks became fast during the outage, as after a reboot. An answer would then omit acknowledged steps. Pairing only a jump and a step back of similar sizes
would bring that wrong answer back, so the refusal stays.

**Test.** The expected failure `step_back_makes_no_cut_since_an_earlier_outage_late` in `crates/backup/src/late_changes.rs`.
