**Status.** Ended by [calls with a deadline](call-deadlines.md).

# A raced call is sent before the pause for its missed deadline

**Found by** an independent model reviewer of the [pause for a missed deadline](bug-retry-misses-absolute-deadline.md).

**Symptom.** The timer's branch first read the due date in a `transact`. The retried workflow paused, but the callee had credited, and `resume` then refunded. Release acb5a70 does both without a pause.
The manual said that the pause precedes both records, and is corrected.

**Cause.** The check runs when the timer is registered. The call began a step earlier, and is recorded and sent by then.

**Fix.** The check first delivers the replies that have arrived. So after a `resume` the call wins, and the timer is dropped unrecorded. A further call in that branch pauses the workflow again, before it is sent.
The reason says that the step may have taken effect. A `resume` before the reply has arrived accepts the timeout, as the reason warns.

The call itself cannot be held back, because the deadline is unknown when it begins. The same call must be sent if the deadline turns out to be in the future.

**Tests.** In `retry_deadlines.rs`: `resume_delivers_the_reply_of_a_call_that_was_sent_before_the_pause` and `call_after_a_delivered_reply_pauses_again`. They replace a test that expected no call.

**Cost.** One more transaction for a missed timer beside a wait for a reply or a signal.

**Still open.** A `resume` before the reply has arrived refunds and credits. Waiting for the reply would take away the only way to time out a callee that never answers.
`resume_before_the_reply_of_a_sent_call_takes_no_timeout` is expected to fail.
