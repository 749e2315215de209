# The undo of a session restore asked for a decision on steps that it had

**Status.** Fixed.

**Found by** an existing test, which failed in 2 of 21 runs once [a restore could take two attempts](bug-session-restore-loses-signals-of-earlier-runs.md).

**Symptom.** A schedule's session was restored to an earlier run, and then to the replaced state. `held-work` listed the schedule as rewound by one step, and the release needed `--rewound`.

**Cause.** The comparison looked for the earlier run's entries in the restored state, which had pruned them. The test had usually restored before that.

**Fix.** A restore that undoes an unreleased one counts no step of a run before its own (`has_pruned_replaced_run` in `crates/workflow/src/tables/undone/comparison.rs`).

**Test.** `session_restore::undo_of_a_restore_needs_no_decision_after_the_earlier_run_has_been_pruned`.
