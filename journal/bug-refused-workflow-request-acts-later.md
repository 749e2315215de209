# A delayed copy of a refused workflow request could still act

**Found by** the developer who made ignored requests record their keys.

**Symptom.** A `retry` of a running workflow is refused. If a copy of that request arrives after the workflow has failed, it retries the workflow. The same holds for
a request that was refused because the workflow did not exist yet.

**Cause.** A refusal commits nothing, so its idempotency key is not recorded.

**Fix.** A refusal (`not_found` or `invalid_request`) is committed to the journal as a `workflow_refusal`, and a copy gets it again. For a cancellation, resume or retry it is stored under the
idempotency key. A signal is often sent again under its key once the workflow exists, so its refusal is stored under `Quirelog-Request-Id`, which the clients now send with all attempts of one signal.

**Still open:** a request that was refused because its session did not exist. A commit would create that session. Its shard could store the refusal, but the owner would then have to ask the shard
before every signal, and any client could fill that store with ids that never existed. A client that has left an attempt behind reports the outcome `unknown`, as it does for a failed transaction.
`late_copy_of_a_request_for_a_missing_session_does_not_reach_it_later` is the expected failure.

**Tests.** `late_copies::refused_retry_does_not_reach_a_later_failure`, `write_routes::late_copy_of_a_request_for_a_missing_workflow_does_not_reach_it_later`,
and `test_late_copy_of_a_refused_signal_is_refused_but_its_key_stays_free` for the Python clients.

**Cost.** A refusal is a commit. A cancellation, resume or retry needs a new key after one. The previous release answers the copy of a recorded refusal with `idempotency_conflict`,
unless it is a signal or a resume, on which it acts.
