# The advice of a refused retry was unsafe (partly open)

**Found by** an independent model reviewer of the [refusal of late retries](bug-retry-abandons-next-call.md).

**Symptom.** An operator deployed code that ignored the timer, retried, and deployed the normal code again before the call had ended. The workflow refunded and the callee credited.
`pending()` after the `race` was refused again. The advice to start a new workflow did not say that its `run` steps get new idempotency keys.

**Cause.** The timer's expiry is journaled, so any code that reacts to it takes the timeout at the next replay. That is a change of workflow code without a marker, which the advice asked for.

**Fix.** The refusal and the manual say where `pending()` goes, that the code must stay on every process until the workflow has ended, and what to check before a new workflow.

**Test.** `retry::deadline_refusal_says_how_long_to_keep_the_workaround_and_that_a_new_workflow_has_new_keys`.

**Still open.** The engine does not enforce the advice. If the original code replays the workflow before the call has ended, after a rollback or a failover during the rollout, the caller refunds and the callee credits, without a pause.
The journal then equals that of a crash right after an ordinary timeout. A fix would record that the retry ignored the timer, and pause code that reacts to it; it was not attempted.
`retry::original_code_takes_no_timeout_that_was_ignored_for_a_retry` is expected to fail. Its control, `refused_retry_is_accepted_once_the_deployed_code_ignores_the_deadline`, keeps the workaround deployed.
