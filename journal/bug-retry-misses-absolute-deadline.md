# A retry after an absolute deadline refunded and credited (partly open)

**Found by** an independent model reviewer of the [refusal of late retries](bug-retry-abandons-next-call.md).

**Symptom.** A workflow computed a deadline, debited, and raced a `call` with `sleep_until`. The debit failed and was retried after the deadline. The debit, the refund and the credit all committed, as in acb5a70.

**Cause.** The timer begins after the result of the retried step, so the dry run cannot see it. The live run sent the call and expired the timer at once.

**Fix.** A retry stores the interval from the failure to itself. If a new timer has a deadline in it while another step is pending, the workflow pauses before it records either (`missed_deadlines.rs`).
Code with a later deadline then continues it. `resume` deletes the interval.

**Failed attempt.** Ignoring the waits for signals and timers. A buffered signal or an earlier deadline ends such a wait first, and its branch then sends the call.

**Tests.** In `retry.rs`: `retried_workflow_pauses_before_a_call_races_with_a_deadline_that_passed_while_it_was_failed`, `retried_workflow_pauses_if_the_raced_call_follows_a_wait_that_ends_at_once`, and the control
`absolute_deadline_pauses_a_retried_workflow_only_if_it_has_passed_and_other_work_is_pending`.

**Cost.** A harmless timer of that kind needs a `resume`. One more row for a retried journal, and one more lookup when a workflow starts. Release acb5a70 ignores the row, and [resumes the pause](bug-rollback-resumes-deadline-pause.md).

**Still open.** The interval belongs to one journal. A called workflow that gets the deadline as input races with it as after a slow caller, and so does the run after `continue_as_new`.
A fix would carry the interval in every message and journal that descends from the retry; it was not attempted. `callee_of_a_retried_workflow_pauses_for_a_past_deadline_in_its_input` is expected to fail.
