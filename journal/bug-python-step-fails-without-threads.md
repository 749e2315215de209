# A committed step raised `RuntimeError`

Found by an independent model tester of the clients.

**Symptom.** On Python 3.12.1, a `transact` in an `atexit` handler committed, and raised "can't create new thread at interpreter shutdown", without an outcome or a key.

**Cause.** The reply named the owner, so the blocking client started a thread to fetch the slot map. Any failure to start a thread, as at a limit on threads, ended the call in this way.

**Fix.** If no thread can start, the function runs on the caller's thread.

**Test.** `test_step_returns_its_reply_if_no_thread_can_start`.

**Cost.** In that state a call also waits for its probes and map fetches, and does not bypass a silent process before its timeout.
