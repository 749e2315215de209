# One kill during a step pauses a workflow that an earlier kill made a suspect

**Status.** Open.

**Found by** an independent model tester of limits and tiers.

**Symptom.** A serving process was killed within 1 s after an overdue workflow had committed a step. Its successor was killed once during the next step. The workflow, a
`sql_script`, was paused with "its code ended a serving process". With 1.5 s before the first kill it completed.

**Cause.** By reading: `crates/workflow/src/runtime/crashes.rs` ends the tracking up to 1 s after the commit, and `crates/state/src/control/crash_table.rs` stores `Suspected`
without a position in the journal. So progress does not clear it.

**Not fixed.** Not yet attempted. Storing that position changes a replicated command, and so needs a new cluster version.

**Test.** None yet.
