# A workflow that paused while the matching build connected was never resumed

**Found by** an independent model tester of workers.

**How it showed.** It was still paused after 65 s. A long transaction had delayed the write of its pause, and its session had another paused workflow.

**Cause.** The executor decided that no other build existed, and wrote the pause later. The new build's scan passed the workflow in between, and noted its session as checked.

**Fix.** After it has written a pause, the executor looks for another build again, and if there is one, requests a new scan once the pause is durable.

**Test.** `workers::deploys::build_that_connects_while_a_pause_waits_for_the_lock_resumes_the_workflow`.

**Cost.** In that race, the process checks its paused workflows once more.
