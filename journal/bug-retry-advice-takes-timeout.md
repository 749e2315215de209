**Status.** Ended by [retry as crash recovery](retry-as-crash-recovery.md).

# The advice of a refused retry was unsafe

**Found by** an independent model reviewer of the [refusal of late retries](bug-retry-abandons-next-call.md).

**Symptom.** An operator deployed code that ignored the timer, retried, and deployed the normal code again before the call had ended. The workflow refunded and the callee credited.
`pending()` after the `race` was refused again. The advice to start a new workflow did not say that its `run` steps get new idempotency keys.

**Cause.** The timer's expiry is journaled, so any code that reacts to it takes the timeout at the next replay. That is a change of workflow code without a marker, which the advice asked for.

**Fix.** The refusal and the manual say where `pending()` goes, that the code must stay on every process until the workflow has ended, and what to check before a new workflow.

The retry also stores the first overdue timer that it expired beside other work. Each later load replays the journal up to that expiry, and repeats the retry's check with the deployed code (`ignored_timers.rs`).
If that code reacts, the workflow pauses. A `resume` accepts the timeout only if the code still reacts, so one after the workaround is back does not disable the check.

**Tests.** In `retry.rs`: `deadline_refusal_says_how_long_to_keep_the_workaround_and_that_a_new_workflow_has_new_keys`, `original_code_takes_no_timeout_that_was_ignored_for_a_retry` and
`resume_accepts_the_timeout_of_an_ignored_timer_only_under_the_code_that_takes_it`.

**Cost.** One more partial replay for each load of such a workflow. A version marker that is added right after the ignored timer counts as a reaction, and needs a `resume`. Release acb5a70 has no such check.
