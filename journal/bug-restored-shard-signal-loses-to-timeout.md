# A signal that a shard's release delivered again lost to its timeout

**Found by** an independent model tester.

**Symptom.** The signal had arrived in time in the lost steps, and the timeout passed before the release. `paid` became `dunned`.

**Cause.** The signal got the time of its second arrival.

**Fix.** The settlement gives it the time of its sender's outbox row, and the inbox orders it by that.

**Test.** `session_restore::signal_with_its_first_time_precedes_a_timeout_that_has_passed_since` covers the receiver. The settlement's side was checked only with the tester's script.

**Cost.** A signal that was sent in time now also wins if the lost history had received it late.
