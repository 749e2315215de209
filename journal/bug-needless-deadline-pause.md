**Status.** Ended by [retry as crash recovery](retry-as-crash-recovery.md).

# A retried schedule pauses for harmless missed deadlines

**Found by** an independent model reviewer of the [pause for a missed deadline](bug-retry-misses-absolute-deadline.md).

**Symptom.** A retried workflow pauses at a `join_all` of `sleep_until`, or at a schedule that races with a stop signal. Release acb5a70 completed both, and `resume` completes them correctly.

**Cause.** `check_missed_deadlines` paused for any other pending step or wait. It cannot tell a join from a race, or see what a branch does after its wait.

**Fix for waits.** A wait counts only if it ends before the missed timer: a signal that was buffered by the deadline, or a timer whose deadline is not later. Any other wait cannot start a step first.

**Test.** `retry_deadlines::timer_that_no_other_step_can_precede_causes_no_pause`.

**Still open.** In a join of missed timers the earlier one does end first, and only running its branch would show whether that sends a call. That dry run was not built. One `resume` completes the join
(`one_resume_completes_a_join_of_missed_deadlines`). `retry_deadlines::retried_workflow_completes_a_join_of_missed_deadlines` is expected to fail.

The fix for waits also leaves a gap, which acb5a70 has too. A missed timer that is polled once and then held during a wait for a signal is recorded without a pause, and wins a later race with a call.
Counting every wait closes it, but pauses each stoppable schedule again. `missed_timer_that_is_held_during_a_wait_pauses_before_its_race` is expected to fail.
