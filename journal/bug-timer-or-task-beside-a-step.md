# A tokio timer or a detached task beside a step is not reported

**Status.** Open.

**Found by** an independent model tester of [engine-owned branches](engine-owned-branches.md).

**Symptom.** `tokio::time::timeout(duration, context.wait_for_signal(..))` waits for good, and a step in a task that nothing awaits never runs, while its workflow completes.
`TestEngine` reports neither. A timeout that has expired by the time of the next poll does pause the workflow, but an attempt may have begun by then. No case gave a step another's result.

**Cause.** The branch awaits one step, so it keeps the rule that the SDK checks. The timer only wakes the function, and the task takes its step after the SDK has answered. Neither leads to an activation.

| Option | Why it was not built |
| --- | --- |
| Poll the function inside a runtime without timers, and count that runtime's tasks | It is exact. But a client that is created lazily in workflow code, such as a connection pool, spawns tasks too. It would pause the workflow, and stay broken for the whole process |
| Count the clones of a branch's waker | Suspended steps and streams keep clones too, so it is another guess from wakers |

The first option may suit `TestEngine` alone, where a false report costs little.

**Tests.** `known_issue_tokio_timeout_around_a_wait_is_reported` and `known_issue_step_in_a_detached_task_is_reported` in quirelog `workflows/branches.rs`.
