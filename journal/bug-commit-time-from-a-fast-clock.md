# After one fast clock, a past state omitted acknowledged steps

**Status.** Fixed once a majority of several store nodes has agreed in a process's clock check. Open before that, and with a single store node.

**Found by** an independent model tester of client histories, with libfaketime on a serving process.

**How it showed.** A session took steps while its owner's clock was 2 h fast. A clone at a time 12 s after the correction lacked them, and a session that was created then was `not_found`.

**Cause.** A journal entry's `committed_at` was the later of the system clock and the store nodes' time, which is the safe side for the retention of keys. A lookup by time selects by that column.

**Fix.** `Clock::read_commit_time_ms` is the time of a majority of the store nodes whenever that corrects the timers, and otherwise still the later of the two.

A second tester got the same result with three store nodes, of which one was down and one fast. So the last majority now decides for as long as one answer to the latest check agrees with it.

**Rejected.** The time of cuts, `read_checked_ms`: it follows a store node that is up to 5 s fast, and a check whose answers were delayed.

**Still open.** With a single store node no third clock shows which of two is wrong. The earlier one would let a slow clock shorten the retention of keys. Counting every step before a cut
as earlier than that cut's time was considered and not implemented: a slow clock gave early times to the cuts of earlier releases, which would then select later states. An LSN selects the right state.

A process that starts while one store node of three is down and one is fast is in the same position. The store node that agrees with it may share its machine, and so its slow clock.

**Tests.** In `crates/quirelog/tests/http/past_states.rs`: `time_after_a_fast_clock_includes_the_steps_that_it_timed`, and the expected failure
`time_after_an_uncorrected_fast_clock_includes_the_steps_that_it_timed`. In `crates/engine/src/clock/checked.rs`: `commit_time_follows_a_timely_majority_or_else_the_later_clock`,
`commit_time_ignores_a_fast_store_node_while_another_is_down`, and the expected failure `commit_time_ignores_a_fast_store_node_before_the_first_majority`.

**Cost.** If a majority of the store nodes is slow, the keys of that period expire early by its error. So do those after a [suspension](bug-commit-time-after-a-suspension.md),
until a majority agrees again, if a store node's clock stood still with the process's while another node is down. Existing entries keep their times.
