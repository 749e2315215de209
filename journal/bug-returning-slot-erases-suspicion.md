# Crashing code is never paused if its slot returns before the next crash

**Status.** Open.

**Found by** a model tester of the crash attribution.

**Symptom.** Three serving processes were restarted 1 s after each exit. One workflow's `run` closure spawned a thread that aborted after 10 s. The same process died every 15 s, and the workflow was never paused.
With a delay of 4 s, or with one serving process, it was paused after two crashes. In a cluster's first 5 s, which the crashes prolong, the delay does not matter: 15 crashes in 7 s.

**Cause.** By reading: the interim owner tracks the code. About 5 s after the restart the slot returns (`crates/state/src/control/returning.rs`), which cancels the call. `TrackingGuard` in `crates/engine/src/crash_monitor.rs`
reports that as `Finished`, which ends the suspicion without any progress. The restarted process has the slot from a live owner, so it does not track the code, and its loss counts against nothing.

**Untried fix.** From cluster version 6, end the guard with `Withdrawn` if the session moved before the code had a result or progress. The next owner must read the states after that event.
A process that was only paused or cut off must still report `Finished`, or such faults would pause correct workflows. After a `SIGKILL` the code is not yet a suspect at the move, so the slot must also stay inherited.

**Test.** `known_issue_workflow_whose_thread_aborts_after_its_slot_has_returned_is_paused` in the ledger example's `crashes.rs`.
