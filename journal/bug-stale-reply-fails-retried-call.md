# A retried call took the resent reply to its earlier failure

**Found by** an independent model tester of workflows.

**Symptom.** After a retry the callee completed, and the caller failed for good with "outcome unknown" and the old error.

**Cause.** A call that is older than a minute asks for its reply again. That request was delayed, and was answered with the failure. The answer named only the callee, so it matched the row that the retry had inserted.

**Fix.** The request carries the creation time of the call's row, and the answer repeats it. The retry's row is at least a minute younger, so it ignores that answer. A request for the new row follows the retry in the same outbox.

Rejected: a counter of retries in the row, which needs a new version of the tables.

**Test.** `http/workflows.rs`: `retried_call_ignores_the_resent_reply_to_its_earlier_failure`.

**Cost.** An optional field in two messages. acb5a70 ignores it, so the fix holds once both owners run this release.
