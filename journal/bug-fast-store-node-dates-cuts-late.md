# One store node that was 4 s fast dated every cut late

**Found by** an independent model tester of the request record.

**How it showed.** A session was deleted and imported again. A snapshot at a time 2.6 s after the import returned the deleted session's rows.

**Cause.** A clock check stopped at the first two answers that agreed within 5 s, and took the later one. Cuts follow a reference that is ahead of the system clock.

**Fix.** If the answers differ by over 100 ms, the check waits up to 250 ms for the other nodes, which outvote the wrong one.

**Rejected.** Taking the answer that is nearest to the system clock: a slow store node on the same machine would then date cuts early, and a restore would include later steps.

**Test.** `store_node_that_is_wrong_within_the_tolerance_is_outvoted` in `crates/engine/src/clock/checked.rs`.

**Cost.** Such a check can take 250 ms longer. While another of three nodes is down, nothing outvotes the wrong one, and cuts are late by its error of up to 5 s.
