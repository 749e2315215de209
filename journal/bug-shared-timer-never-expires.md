# A tokio timer inside `Shared` neither expired nor paused its workflow

**Found by** an independent model tester of suspected bugs.

**Symptom.** A Rust workflow awaited `tokio::time::timeout` of 1 s around `wait_for_signal`, made `shared()`. It stayed `waiting`. Without `shared()` it pauses with an error.

**Cause.** The SDK [detects a foreign wait](bug-timer-or-task-beside-a-step.md) by its clone of the branch's waker. `Shared` and `FuturesUnordered` poll the timer with a waker of their own.

**Fix.** A step that does not get its branch's waker is inside such an adapter. The SDK then polls that branch again with tokio's cooperative budget exhausted. Every timer, channel and socket of tokio wakes its caller at once in that state, and a step does not,
so a branch that stays awake pauses its workflow. A scheduler would postpone those wake-ups, so these polls run on a thread of their own.

| Rejected | Why |
| --- | --- |
| Pause for every step inside such an adapter | A `Shared` step that one branch awaits is correct |
| Pause when the timer wakes the workflow | The workflow has usually left memory by then |
| Poll workflow code in a runtime without timers | A client that is created lazily there may start one |

**Test.** `tokio_timeout_inside_an_adapter_with_its_own_waker_is_reported`, its variant for a multi-thread runtime, and `shared_step_beside_an_attempt_with_a_tokio_timer_is_no_violation` in `crates/quirelog/tests/workflows/branches.rs`.

**Cost.** A short-lived thread for each new step inside such an adapter, which was not timed. Replays are not checked, so a workflow that 0.4.0 left waiting continues as before. `tokio::select!` also stays awake without a budget, so one around such a step pauses even with a single branch.
The timers of other libraries are not found inside an adapter.
