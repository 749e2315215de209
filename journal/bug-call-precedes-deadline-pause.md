# A raced call is sent before the pause for its missed deadline (open)

**Found by** an independent model reviewer of the [pause for a missed deadline](bug-retry-misses-absolute-deadline.md).

**Symptom.** The timer's branch first read the due date in a `transact`. The retried workflow paused, but the callee had credited, and `resume` then refunded. Release acb5a70 does both without a pause.
The manual said that the pause precedes both records, and is corrected.

**Cause.** The check runs when the timer is registered. The call began a step earlier, and is recorded and sent by then.

**Proposed fix.** Say in the reason that the call was sent, and let `resume` deliver its reply before the timer expires. The call cannot be held back, because the deadline is unknown when it begins. No fix has been tried yet.

**Test.** `retry::retried_workflow_sends_no_call_if_a_step_reads_the_missed_deadline` is expected to fail.
