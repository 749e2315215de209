# A tokio timer or a detached task beside a step is not reported

**Status.** Ended. Both pause the workflow.

**Found by** an independent model tester of [engine-owned branches](engine-owned-branches.md).

**Symptom.** `tokio::time::timeout(duration, context.wait_for_signal(..))` waited for good, and a step in a task that nothing awaits never runs, while its workflow completes.
`TestEngine` reported neither. No case gave a step another's result.

**Cause.** The branch awaits one step, so it keeps the rule that the SDK checks. The timer only wakes the function, and the task takes its step after the SDK has answered. Neither leads to an activation.

## The timer

Counting the clones of a branch's waker was first rejected, because suspended steps and idle streams keep clones too. They do not keep a waker that they have never seen. So the SDK polls a pending branch a second time with a new
waker (`waker_probe.rs`). That poll reaches only what the branch awaits now, and each source of wake-ups must retain the waker. A second clone pauses the workflow in the activation that began the step, before any effect.
Journal version 1 is exempt, because its code can observe extra polls.

- It costs one more poll and one allocation for each pending poll of a branch. That was not measured.
- An empty `FuturesUnordered` retains the waker too, so a step in the source of `buffered(1)` pauses although nothing overlaps. The manual already excludes `buffered`.
- An adapter with its own waker, such as `Shared`, hides a timer from this probe, and needs [another](bug-shared-timer-never-expires.md).

## The task

| Option | Why it is not enough, or was not built |
| --- | --- |
| Poll the function inside its own runtime, and count that runtime's tasks | A client that is created lazily in workflow code, such as a connection pool, spawns tasks too. It would pause the workflow. This may suit `TestEngine` alone, where a false report costs little |
| Activate the run when a step begins outside its function | The task may first run after the workflow has had effects, left memory or ended |
| Count the clones of `Context` after the function is dropped | A correct task may hold one for `session_id`, and the count depends on the task's timing |

The last two were rejected one at a time, but each covers the other's gap, so both are built. A step that begins outside its function wakes the run, which pauses. When the function ends, it is dropped with its attempts, and a clone of `Context` that
remains pauses the workflow too. Every execution that ends has run the `spawn` again, so its task either has taken a step or still has its clone: no workflow ends with a step silently left out.

The cost is that a detached task which holds a `Context` only for `session_id` pauses its workflow if it is still running. The error says to copy the id. A task that an attempt awaits has dropped its clone by then.

**Tests.** `tokio_timeout_around_a_wait_is_reported`, `wakers_that_held_steps_idle_streams_and_attempts_retain_are_no_violation`, `step_in_a_detached_task_is_reported` and `detached_task_is_reported_although_its_workflow_ends_before_it_runs` in quirelog `workflows/branches.rs`.
