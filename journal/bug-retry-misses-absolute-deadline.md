**Status.** Ended by [retry as crash recovery](retry-as-crash-recovery.md).

# A retry after an absolute deadline refunded and credited

**Found by** an independent model reviewer of the [refusal of late retries](bug-retry-abandons-next-call.md).

**Symptom.** A workflow computed a deadline, debited, and raced a `call` with `sleep_until`. The debit failed and was retried after the deadline. The debit, the refund and the credit all committed, as in acb5a70.

**Cause.** The timer begins after the result of the retried step, so the dry run cannot see it. The live run sent the call and expired the timer at once.

**Fix.** A retry stores the interval from the failure to itself. If a new timer has a deadline in it while another step is in progress or can begin, the workflow pauses before it records either (`missed_deadlines.rs`).
Code with a later deadline then continues it after a `resume`. Each `send`, `call` and `continue_as_new` passes the interval on, because its input may contain the deadline.

**Failed attempts.** Ignoring the waits for signals and timers. A buffered signal or an earlier deadline ends such a wait first, and its branch then sends the call.
Keeping the interval in the retried journal only, which missed a deadline in the input of a callee or of the next run.

**Tests.** In `retry.rs`: `retried_workflow_pauses_before_a_call_races_with_a_deadline_that_passed_while_it_was_failed`, `retried_workflow_pauses_if_the_raced_call_follows_a_wait_that_ends_at_once`, and the control
`absolute_deadline_pauses_a_retried_workflow_only_if_it_has_passed_and_other_work_is_pending`. In `retry_deadlines.rs`: `callee_of_a_retried_workflow_pauses_for_a_past_deadline_in_its_input` and
`run_after_continue_as_new_pauses_for_a_past_deadline_in_its_input`.

**Cost.** A harmless timer of that kind needs a `resume`. One more row for each journal that descends from a retry, and one more lookup when a workflow starts or restarts. Release acb5a70 ignores the row and the field of the message.

**No bug without a retry.** A workflow that is late for another reason takes the timeout of a call that it has sent, as the manual says of `race`. `late_workflow_that_was_never_retried_takes_the_timeout_of_a_sent_call` shows that for the same programs.
