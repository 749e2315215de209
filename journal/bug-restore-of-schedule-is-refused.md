# The restore of a session with a schedule was refused after a gap of the backup

**Found by** an independent model tester. No release had this bug.

**Symptom.** A new cluster never had a signal. A restore across the session's first `continue_as_new` was refused after a gap. Without a gap it read every undone step: 20,000 took 18 s at a latency of 50 ms, instead of 1.2 s.

**Cause.** Only that `continue_as_new` recorded that [no later transaction is of 0.4.0](bug-restore-loses-signals-silently.md).

**Fix.** At cluster version 6, the start of a workflow records it too. A session whose workflows all began before that version still reads the steps up to its next start or `continue_as_new`.

**Test.** `session_restore::gap_before_the_first_continue_as_new_of_a_schedule_does_not_refuse_the_restore`.

**Cost.** One indexed lookup for each step that starts a workflow, unless it is a short run. It was not timed.

**The simulator's checker** took the row `signalled:`, which a workflow's start now writes, for the receipt of a message that nobody had sent, and failed its backup seeds. It now skips those rows, as it does `outbox:`.
The engine's own queries for receipts already exclude every origin with a colon.
