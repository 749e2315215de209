# After a session restore, a timeout beat a signal that had arrived in time

**Found by** an independent model tester.

**Symptom.** The first run took the signal after its deadline, because no worker was connected, and returned `paid`. The rerun returned `dunned`.

**Cause.** The restore dated a consumed signal by the journal entry that took it.

**Fix.** It is dated after the timers that had expired before that entry, and before the others. The session's journal has the real time only for some signals: a transaction's have no entry.

**Test.** `session_restore::signal_that_was_consumed_after_the_deadline_still_precedes_its_timeout`.

**Cost.** The restore reads all entries of the compared journals, and not only the signals.
