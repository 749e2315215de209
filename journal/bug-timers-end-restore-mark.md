# Timers ended the checks of a restored workflow too early

**Found by** an independent model tester.

**Symptom.** After a cluster restore, a workflow that polled for an approval paid one supplier twice without a pause, and another got `not_run` for a call that had paid. After a shard restore, a workflow whose start was delivered again did the same after its first sleep.

**Cause.** The mark ended once the sum of the workflow's sleeps exceeded the duration of the lost history. But that history had left the polling loop at once. And the duration was measured from the workflow's creation, which for a redelivered start is the release.

**Fix.** The sum and the duration are deleted. [Only the timer that the restored state waited for](one-mark-for-every-restore.md#when-the-mark-ends) ends the mark.

**Test.** `restored_reruns::timers_that_the_lost_history_has_skipped_do_not_end_the_check` and `timer_of_a_redelivered_start_does_not_end_the_check`.

**Cost.** A workflow that was not asleep throughout the lost history keeps its mark, and passes it to its children, for `--retention`.
