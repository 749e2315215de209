# A step right after a suspension was dated before it

**Found by** an independent model tester of past states, which stopped a serving process together with its monotonic clock.

**How it showed.** A request that was waiting when the process resumed got a `committed_at` that was early by the whole suspension, and so was the start of its key's retention. A snapshot at a time
24 s before the request had its row. A later tester found the same for a cut, which made `backup restore --at` restore a later state, and for the timer of a workflow that started then.

**Cause.** [The majority's time](bug-commit-time-from-a-fast-clock.md) advances with the monotonic clock, so it overruled a correct system clock until the next check.

**First fix.** After a forward jump of the system clock, the commit time was the later of the two clocks until a check. But a clock that became fast gives the same readings as a suspension,
so a step in those 0.1 s got the fast time, and past states omitted it.

**Fix.** A step, a cut and a running workflow wait for the check that follows a jump, for up to 1 s. If that does not suffice, or the jump falls into the step, a step and a cut get the later time, as does [the start of a sleep](bug-timer-after-unchecked-suspension.md). The step then also records the earlier one,
so that a lookup between the two is [refused](bug-commit-time-from-a-fast-clock.md).

A delete and a change of the backup's retention read the clock without that wait, and so got a fast clock's time. They wait too.

**Tests.** `delete_after_a_jump_waits_for_the_clock_check`, `backup_setting_after_a_jump_waits_for_the_clock_check`, `step_after_a_jump_waits_for_the_clock_check` and `running_workflow_waits_for_the_clock_check`. In `crates/engine/src/clock/checked.rs`: `commit_time_is_not_early_after_a_suspension`, `checked_time_is_not_early_after_a_suspension`,
`commit_time_after_an_unchecked_jump_includes_the_time_without_the_jump` and `check_is_pending_from_a_jump_until_its_end_even_if_no_node_answers`.

**Cost.** Two more readings of the clocks for each step and each poll of a workflow. With libfaketime, five steps right after a jump took 0.04 to 0.12 s instead of 0.01 to 0.02 s.
