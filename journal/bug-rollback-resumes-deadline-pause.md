**Status.** Ended by [retry as crash recovery](retry-as-crash-recovery.md).

# A rollback resumes a workflow that paused for a missed deadline

**Found by** an independent model reviewer of the [pause for a missed deadline](bug-retry-misses-absolute-deadline.md).

**Symptom.** A cluster was rolled back to acb5a70 before `cluster set-version 4`. That release resumed the paused workflow by itself, which refunded while the callee credited.

**Cause.** `executor.rs` stored the release with the pause, so that a deployment resumed the workflow. To acb5a70 the rollback is such a deployment, and it ignores the interval of the failure.

**Fix.** This pause stores no release, as for an ambiguous order.

**Test.** `retry_deadlines::pause_for_a_missed_deadline_stores_no_release` checks the stored row.

**Cost.** Code with a later deadline needs a `resume`.
