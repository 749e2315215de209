**Status.** Ended by [retry as crash recovery](retry-as-crash-recovery.md).

# One `resume` disables the deadline pause for later timers

**Found by** an independent model reviewer of the [pause for a missed deadline](bug-retry-misses-absolute-deadline.md).

**Symptom.** A retried workflow paused for a harmless timer. After `resume`, its next race with a missed deadline refunded and credited without a pause, as in acb5a70.
So did a second transfer after the operator had deployed a later deadline for the first and resumed.

**Cause.** The pause named one timer, but `accept_missed_deadlines` in `tables/ordering.rs` deleted the whole interval of the failure.

**Fix.** `resume` stores the reason of the pause. The check runs again, and passes only if it gives the same reason, which names the timer, the other step and the number of missed timers.

**Tests.** In `retry_deadlines.rs`: `resume_for_one_missed_deadline_keeps_the_pause_for_the_next` and `resume_after_extending_one_of_two_missed_deadlines_keeps_the_pause_for_the_other`.

**Cost.** A loop that catches up on missed deadlines beside another step needs one `resume` for each, or code that skips them.

**Failed attempt.** At first `resume` also extended the interval to its own time. In a running schedule each `resume` then added more missed timers, so the reason never matched: a reviewer's payouts stayed paused
after 8 of 8 resumes. That was undone (`one_resume_ends_the_pause_of_a_running_schedule`), so [a deadline that passes during the pause](bug-timeout-passes-during-deadline-pause.md) is an ordinary one.
