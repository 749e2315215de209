**Status.** Ended by [retry as crash recovery](retry-as-crash-recovery.md).

# A retry was refused although the raced reply had arrived in time

**Found by** an independent model reviewer of the [refusal of late retries](bug-retry-abandons-next-call.md).

**Symptom.** A step failed beside a `race` of a call and a timer. The reply arrived before the deadline, and a retry after it was refused. Release acb5a70 completed it.

**Cause.** The dry run expired the timer first. The executor first takes the events that arrived before the deadline.

**Fix.** The dry run delivers those replies in the executor's order (`deliver_timely_replies`).

**Test.** `retry::retry_after_a_deadline_is_accepted_only_if_the_raced_reply_arrived_in_time`.

**Cost.** One read for each reply.

**Still open.** The dry run delivers no reply if any signal is buffered, even one that the code never awaits, and no further one once the code has a value to record. Those retries are still refused, which changes nothing.
`retry::retry_is_accepted_if_a_timely_reply_has_a_buffered_signal_beside_it` is expected to fail.
