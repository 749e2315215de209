# Retry now was accepted for a dropped step

**Found by** reading, when [retry now](workflow-inspection.md#retry-now) was designed.

**How it showed.** A `run` step lost a race during its backoff. For the rest of that backoff, `retry-now` succeeded and no attempt began.

**Cause.** The request looks for entries whose `retry_at_ms` is in the future, and no entry shows that a step was dropped.

**Fix.** The executor sets the `retry_at_ms` of a dropped or cancelled step to 0 in the write that stores its next wait, so the request is refused.

The list of waits in the workflow's row could not decide it, since it omits held steps, whose backoffs a request does end.

**Test.** `retry_now::request_for_a_dropped_step_is_refused_and_ends_no_later_backoff`, and `accepted_request_for_a_step_that_is_then_dropped_ends_no_later_backoff` for a held step.

**Cost.** One scan of the run's journal for each write that follows such a drop. If changed code awaits the step after all, its next attempt begins at once.
A step that 0.4.0 dropped is cleared when its workflow next runs.
