**Status.** Ended by [retry as crash recovery](retry-as-crash-recovery.md).

# A timeout passes during the pause for a missed deadline

**Found by** an independent model reviewer of the [pause for a missed deadline](bug-retry-misses-absolute-deadline.md).

**Symptom.** A retried workflow paused for a harmless timer, inside a race with an ordinary timeout. That timeout passed during the pause, and `resume` sent the call and expired the timeout, which the reason
had not named. Also, a callee paused for a harmless deadline in its input after it had credited, and its caller's timeout refunded. Release acb5a70, which has no such pause, only credits in both.

**Cause.** Time passes during a pause, and the check looked only at timers that are not yet recorded.

**Fix.** The reason names the earliest recorded timer that is overdue. Since the reason then differs, the first `resume` pauses again and sends nothing.

**Test.** `retry_deadlines::resume_pauses_again_for_a_recorded_timeout_that_passed_during_the_pause`.

**Cost.** One more `resume`.

**Still open.** A caller's timeout runs while its callee is paused, as for any other pause: the caller is in another session and knows nothing of it. The pause in callees was kept, because without it a missed
deadline in the input refunds and credits at once, and no operator is asked. A later timer whose deadline passes during the pause also expires at once.
[Counting that deadline as missed failed](bug-resume-disables-deadline-pause.md). `caller_takes_no_timeout_while_its_callee_is_paused_for_a_missed_deadline` and
`deadline_that_passes_during_a_pause_counts_as_missed` are expected to fail.
