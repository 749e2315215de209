# A retried schedule pauses for harmless missed deadlines (open)

**Found by** an independent model reviewer of the [pause for a missed deadline](bug-retry-misses-absolute-deadline.md).

**Symptom.** A retried workflow pauses at a `join_all` of `sleep_until`, or at a schedule that races with a stop signal. Release acb5a70 completed both, and `resume` completes them correctly.

**Cause.** `check_missed_deadlines` pauses for any other pending step or wait. It cannot tell a join from a race, or see what a branch does after its wait.

**Proposed fix.** Expire the timers in a dry run, and pause only if a step that has begun is dropped or overlaps with a new one. No fix has been tried yet.

**Test.** `retry::retried_workflow_completes_a_join_of_missed_deadlines` is expected to fail.
