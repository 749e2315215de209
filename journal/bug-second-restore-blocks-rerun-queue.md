# A second session restore blocked the queue of reruns

**Found by** an independent model tester.

**Symptom.** After a restore to a state during the reruns of an earlier one, every workflow that a message started waited for its predecessor for good.

**Cause.** A child joins the queue when its parent repeats its step, possibly behind a running rerun with a higher key. The release cleared the wake time of all but the lowest key, and assumed that this one had a wake time.

**Fix.** The statement that clears the other wake times also sets that of the head.

**Test.** `session_restore::restore_to_any_state_of_earlier_reruns_leaves_their_queue_runnable`.

**Cost.** None.
