# `migrate-all` ran during a mixed rollout

Found by an independent model tester of recorded histories.

**Symptom.** While the old release's process did not answer on its HTTP port, `migrate-all` migrated half of the sessions instead of refusing.

**Cause.** The comparison of schema versions skipped a member that had not reported one.

**Fix.** The command waits up to 5 s for each member to report or leave the cluster, and otherwise refuses. Refusing at once was rejected, because a process that has just died is listed for a moment.
A process that the cluster has already removed cannot be seen, like any old release that starts later.

**Test.** `a_migration_is_refused_while_a_serving_process_does_not_report_its_version`.
