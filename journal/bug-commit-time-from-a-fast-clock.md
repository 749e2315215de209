**Status.** Ended by [the confirmation of cuts](cut-confirmations.md#wrong-clocks). What remains is a stated assumption.

# After one fast clock, a past state omitted acknowledged steps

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

**Late cuts.** If all clocks are fast, as on a single machine, no step can record a doubt. Before cluster version 4 none may, because the previous release refuses `engine_state=keep` for an export that has the table.
But the correction leaves a trace: the times of the cuts step back by over 5 s, after an earlier jump of at least that size. The two sizes bound the true time of each cut between them (`late_changes.rs`).
The searching process's earlier clock counts as a last cut, so one correct clock exposes the fault while it lasts. A lookup is refused if the next step may precede its time by those bounds, and has a `committed_at` beyond them.

**Deletes** have no journal entry, and a time after one selected the deleted session in two ways:

- The delete lay between late cuts. That lookup is now refused by the same bounds, at any cluster version.
- No cut was created during the fault, and the delete's record had the late time. If two clocks disagree, the owner now submits the record a second time, with the earlier time. A delete counts as later only if no
  such record contradicts it. That changes no command. The second record repeats the key hashes, because a restore takes the last one.

With real processes and one store node, three runs had a fast serving process or all clocks fast, by 15 s or 1 h. Of their 30 lookups 10 were wrong before these two fixes, and none after. A run with correct clocks refused no existing state.

**Still open.**

- No fix is possible for as long as all clocks are fast by the same amount. Every reading is then that of a cluster that was suspended for that long, for which the answer is right. The same holds afterwards if no cut was created during the fault.
- The cuts show nothing if the clock drifted without a jump, or if the jump or the correction is outside the three periods that a lookup reads. A step back alone can as well be the start of a slow clock,
  and refusing for it would cover all earlier times.
- Before cluster version 4, an owner that is 5 to 12 s fast goes unnoticed if another process, with a correct clock, creates the cuts.

**Tests.** In `crates/quirelog/tests/http/`: `time_after_a_fast_clock_includes_the_steps_that_it_timed`, `time_after_an_uncorrected_fast_clock_is_refused`, `time_between_two_disagreeing_clocks_is_refused`,
the others in `commit_times.rs`, and there the expected failure `time_while_all_clocks_are_fast_includes_the_steps_that_they_timed`. In `crates/engine/src/clock/checked.rs`: `commit_time_follows_a_timely_majority_or_else_the_later_clock`,
`commit_time_ignores_a_fast_store_node_while_another_is_down` and `commit_time_includes_both_clocks_before_the_first_majority`.

**Cost.** If a majority of the store nodes is slow, the keys of that period expire early by its error. So do those after a [suspension](bug-commit-time-after-a-suspension.md),
until a majority agrees again, if a store node's clock stood still with the process's while another node is down. Existing entries keep their times.
A slow clock without a majority causes refusals too, where the later time had been right. While clocks disagree, each step writes one more row, and each delete one more record.
Between late cuts, a time is also refused shortly before a step or a delete: by about 2 s, and by the length of an outage that adjoins the jump or the correction. A clock that is set back by over 5 s can be taken for
the end of a fault that began with an earlier outage of at least that length, which then refuses times between the two. With correct clocks the cuts never step back, and nothing changes.
