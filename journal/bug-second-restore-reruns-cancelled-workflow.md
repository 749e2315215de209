# A second session restore ran a cancelled payment

**Found by** an independent model tester.

**Symptom.** A callee was cancelled and its caller refunded. The first restore paused it. After a second one, released or within the hold, it ran without a decision.

**Cause.** Only a finished status counted as a change, so the first release's pause was undone silently. Within a hold, the second mark replaced the status of the first.

**Fix.** A pause counts as a change. The marks of both states are merged, and a status that forbids a rerun is never replaced. That also covers a cancellation during the hold, which the review of the
code found. The release's pause replaces one that a deployment could end.

**Test.** `session_restore::later_restores_never_rerun_a_cancelled_workflow` and `second_restore_lists_a_workflow_that_the_first_release_has_paused`.

**Cost.** A workflow that has only paused since the past state now needs a decision at the release.
