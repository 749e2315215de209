# A rollback resumes a workflow that paused for a missed deadline (open)

**Found by** an independent model reviewer of the [pause for a missed deadline](bug-retry-misses-absolute-deadline.md).

**Symptom.** A cluster was rolled back to acb5a70 before `cluster set-version 4`. That release resumed the paused workflow by itself, which refunded while the callee credited.

**Cause.** `executor.rs` stores the release with the pause, so that a deployment resumes the workflow. To acb5a70 the rollback is such a deployment, and it ignores the interval of the failure.

**Proposed fix.** Store no release with this pause, as for an ambiguous order. Code with a later deadline would then need a `resume`. No fix has been tried yet.

**Test.** `retry::pause_for_a_missed_deadline_stores_no_release` is expected to fail. It checks only the stored row.
