# After a session restore, reruns ran out of order

**Found by** an independent model tester.

**Symptom.** A message that arrived during the hold overtook its sender's earlier ones. A child in the same session ran before its parent had repeated the insert that it updates. A workflow that had
waited for a worker kept waiting although one was connected.

**Cause.** The reruns had a queue of their own, and every copied workflow began at the release. The scan for workers skips a session that it has checked.

**Fix.** The release merges all queues by key, and new messages join that queue until it is empty. A workflow that its own session started stays paused until the repeated message arrives. The release
makes every workflow due that awaits a worker.

**Test.** `session_restore::message_that_arrives_during_the_hold_follows_the_reruns`, `child_in_the_same_session_begins_when_its_parent_repeats_the_call`, and
`test_workflow_that_awaited_a_worker_runs_after_its_restore` in Python.

**Cost.** Until that queue is empty, a missing worker delays the workflows of every sender. A child whose parent takes another path stays paused. Each message makes one more indexed lookup, not timed.
