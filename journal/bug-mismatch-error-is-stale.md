# The error of a paused workflow named a step that a later build had fixed

**Found by** an independent model tester who adopted the Python SDK.

**How it showed.** A build fixed the first of two mismatches. The status still named the first, so the fix seemed to have had no effect.

**Cause.** The scan replayed the workflow in the new build, and discarded the reason if that failed.

**Fix.** It replaces the reason of a mismatch with that of the new mismatch. The reason of a bug stays, since a rollback to a build that cannot replay the journal would otherwise hide it.

**Test.** `workers::deploys::error_of_a_paused_workflow_names_the_mismatch_of_the_latest_build`.

**Cost.** One write for each workflow whose mismatch changes.
