**Status.** Ended by [the confirmation of cuts](cut-confirmations.md#wrong-clocks). What remains is a stated assumption.

# One store node that was 4 s fast dated every cut late

**Found by** an independent model tester of the request record.

**How it showed.** A session was deleted and imported again. A snapshot at a time 2.6 s after the import returned the deleted session's rows.

**Cause.** A clock check stopped at the first two answers that agreed within 5 s, and took the later one. Cuts follow a reference that is ahead of the system clock.

**Fix.** If the answers differ by over 100 ms, the check waits up to 250 ms for the other nodes, which outvote the wrong one.

**Rejected.** Taking the answer that is nearest to the system clock: a slow store node on the same machine would then date cuts early, and a restore would include later steps.

**Test.** `store_node_that_is_wrong_within_the_tolerance_is_outvoted` in `crates/engine/src/clock/checked.rs`.

**Cost.** Such a check can take 250 ms longer.

**Still open.** While another of three nodes is down, nothing outvotes the wrong one, and cuts are late by its error of up to 5 s. No choice between the two answers is right: a machine that runs this process and a store node, and has
drifted behind together with its monotonic clock, gives the same readings. The later answer makes a restore older than it need be, whereas the earlier one would include later steps. The expected failure is
`checked_time_ignores_a_store_node_that_is_fast_within_the_tolerance_while_another_is_down`.
