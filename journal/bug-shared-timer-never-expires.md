# A tokio timer inside `Shared` neither expires nor pauses its workflow

**Status.** Open.

**Found by** an independent model tester of suspected bugs.

**Symptom.** A Rust workflow awaited `tokio::time::timeout` of 1 s around `wait_for_signal`, made `shared()`. It stayed `waiting`. Without `shared()` it pauses with an error.

**Cause.** `crates/workflow-rust` [detects a foreign wait](bug-timer-or-task-beside-a-step.md) by its clone of the workflow's waker. `Shared` polls the timer with a waker of its
own.

**Not fixed.** Not yet attempted.

**Test.** `known_issue_shared_tokio_timeout_around_a_wait_is_reported` in `crates/quirelog/tests/workflows/branches.rs`.
