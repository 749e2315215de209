**Status.** Ended by [signals for finished workflows](requests-for-finished-workflows.md).

# A signal that was sent again after a retry was acknowledged and dropped

**Found by** an independent model tester of the clients. It is a regression from 0.2.0, caused by [an earlier fix](bug-ignored-request-acts-later.md).

**Symptom.** A failed workflow ignored a payment's signal. The operator retried the workflow and sent the signal again under its key, as the manual says. The reply was 200, and the workflow never got it.

**Cause.** The ignored signal was recorded as a success under its idempotency key, so the new call counted as its copy.

**Fix.** An ignored signal is recorded under its `Quirelog-Request-Id`, as a refused one is, which leaves the key free for a new call. Without that header a new call has the same bytes as a late copy, so the key is used up.
The record now says that the request was ignored. A repeat then gets `idempotency_conflict` instead of 200 while the workflow is unfinished. An ignored cancellation had the same silent repeat, and gets the same error.
The check of a deleted session's keys covers the request id too.

**Regressions of the fix,** found by an independent model reviewer. After the delete of a session with over 4,096 journal entries, that check refused every version 4 request id, even beside a new version 7 key.
Now only a recorded hash refuses a request id, so the copy of an ignored signal that is older than those entries is judged by its key alone. And in an upgrade, an owner of 0.2.0 answered the repeat of an ignored
cancellation with `idempotency_conflict`. That now happens only if the workflow has failed, where a success could hide a dropped request.

**Tests.** `crates/quirelog/tests/http/ignored_signals.rs`. Two tests in `workflows/late_copies.rs` now expect the error for the late copy, which still has no effect.

**Cost.** A client that sends no request id, as those of 0.2.0, must use a new key for the second signal.
