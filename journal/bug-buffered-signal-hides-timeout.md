**Status.** Ended by [retry as crash recovery](retry-as-crash-recovery.md).

# A buffered signal hid a timeout from the check of a retry

**Found by** an independent model reviewer of the checks for missed deadlines.

**Symptom.** A call raced with a join of another call and a timer. The second call's reply arrived in time, during the failure. With one unrelated signal in the inbox the retry was accepted, and the
workflow refunded and credited. Without the signal it was refused. The same signal hid a reaction from [the check of ignored timers](bug-retry-advice-takes-timeout.md).

**Cause.** The dry run [delivers no timely reply](bug-retry-refuses-timely-reply.md) while a signal is buffered. It then expired the timer in a state that the executor never has, where the timer started nothing.

**Fix.** The retry is refused if a timer is overdue, a reply arrived before it, and a signal is buffered.

**Test.** `retry::buffered_signal_hides_no_timeout_that_a_timely_reply_completes`.

**Cost.** Such a retry is also refused if it is harmless, and even for code that ignores the timer. The operator then starts a new workflow for the remaining steps.
