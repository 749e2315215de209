# The copy of an ignored signal or cancellation acted after a retry

**Found by** two independent model testers, one of the clients and one who followed earlier leads.

**Symptom.** A cancellation of a failed workflow returned `failed`. The operator retried the workflow, and a stalled copy of the request then cancelled it. A signal's copy released a payment in the same way.

**Cause.** The request returned for a finished workflow before it recorded its idempotency key. `resume` had no key at all.

**Fix.** All three record the key (a signal [its request id](bug-resent-signal-dropped.md), if it has one) even if they change nothing, also at the database's size limit. The key then outlives the finished workflow, so the copy cannot reach a new workflow with that id either.

Rejected: recording the key of a request that fails, for example with `not_found`. A client that sends a signal again under its own key, once the workflow exists, would lose it.

**Tests.** `workflows/late_copies.rs`.

**Cost.** An ignored request is now a commit, and appears in the session's journal. `resume` has the new kind `workflow_resume` there.
