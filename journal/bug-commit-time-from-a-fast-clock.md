# After one fast clock, a past state omitted acknowledged steps

**Status.** Fixed for one wrong clock, from cluster version 4: the answer is right or a refusal. Open if all clocks are fast.

**Found by** an independent model tester of client histories, with libfaketime on a serving process.

**How it showed.** A session took steps while its owner's clock was 2 h fast. A clone at a time 12 s after the correction lacked them, and a session that was created then was `not_found`.

**Cause.** A journal entry's `committed_at` was the later of the system clock and the store nodes' time, which is the safe side for the retention of keys. A lookup by time selects by that column.

**Fix.** `Clock::read_commit_time_ms` is the time of a majority of the store nodes whenever that corrects the timers, and otherwise still the later of the two.

A second tester got the same result with three store nodes, of which one was down and one fast. So the last majority now decides for as long as one answer to the latest check agrees with it.

**Rejected.** The time of cuts, `read_checked_ms`: it follows a store node that is up to 5 s fast, and a check whose answers were delayed.

**Without a majority** no third clock shows which of two is wrong. That holds for a single store node, and for a process that starts while one of three is down and one is fast. The earlier time would let a slow clock
shorten the retention of keys, so `committed_at` stays the later one. The step now also records the earlier one, in `_quirelog_commit_times`. A lookup is refused with `not_found` if its time lies between the two times of
the entry at which the state would end. The error names that LSN. A later step with an undisputed time ends the refusal for the times after it, except for
[the 10 s before the disputed time](bug-corrected-clock-omits-steps.md).

A lookup is also refused if that entry is over 12 s later than a cut that includes it. That covers entries without the record, for the times after the clock was corrected.

Counting every step before a cut as earlier than that cut's time would answer some of these lookups. It was rejected: a pause, or a slow clock in an earlier release, gives a cut an early time, which would then select a later state.

**Still open**, for a time during the fault:

- All clocks are fast by the same amount, as on a single machine. Every reading is then that of a cluster that was suspended for that long, for which the answer is right. So no process can record a doubt.
- Before cluster version 4 nothing is recorded, because the previous release refuses `engine_state=keep` for an export that has the table.

A delete has no journal entry. One that a fast clock has timed still counts as later, so a lookup can return the last state of the deleted session. That takes a clock
that no majority corrects. No fix was tried: the record of a delete would need a second time, which changes a replicated command.

**Tests.** In `crates/quirelog/tests/http/`: `time_after_a_fast_clock_includes_the_steps_that_it_timed`, `time_after_an_uncorrected_fast_clock_is_refused`, `time_between_two_disagreeing_clocks_is_refused`,
and the three expected failures in `commit_times.rs`. In `crates/engine/src/clock/checked.rs`: `commit_time_follows_a_timely_majority_or_else_the_later_clock`,
`commit_time_ignores_a_fast_store_node_while_another_is_down` and `commit_time_includes_both_clocks_before_the_first_majority`.

**Cost.** If a majority of the store nodes is slow, the keys of that period expire early by its error. So do those after a [suspension](bug-commit-time-after-a-suspension.md),
until a majority agrees again, if a store node's clock stood still with the process's while another node is down. Existing entries keep their times.
A slow clock without a majority causes refusals too, where the later time had been right. While clocks disagree, each step writes one more row.
