# A delayed copy of a refused workflow request could still act

**Found by** the developer who made ignored requests record their keys.

**Symptom.** A `retry` of a running workflow is refused. If a copy of that request arrives after the workflow has failed, it retries the workflow. The same holds for
a request that was refused because the workflow did not exist yet.

**Cause.** A refusal commits nothing, so its idempotency key is not recorded.

**Fix.** A refusal (`not_found` or `invalid_request`) is committed to the journal as a `workflow_refusal`, and a copy gets it again. For a cancellation, resume or retry it is stored under the
idempotency key. A signal is often sent again under its key once the workflow exists, so its refusal is stored under `Quirelog-Request-Id`, which the clients now send with all attempts of one signal.

**A missing session** has no journal, and a commit would create it. So its shard records the refusal, as two hashes, for the retention. The owner reads that list once for each open, before the first such request
and after the session's creation is durable. A request that has recorded its refusal opens the session again. If it is still missing, every later reader of the list sees the record. Otherwise the journal decides, as above.

A shard keeps 65,536 refusals, and 1,024 for one id. Beyond that, and before cluster version 4, the refusal has the outcome `unknown`. Rejected:

- Displacing the oldest refusal. That would revoke a `not_committed` that a client has already received.
- Refusing a request whose bound sequence precedes the session's uid. It needs no state, but the released manual tells clients to send 0, and a placeholder has its uid before the session exists.

**Tests.** `late_copies::refused_retry_does_not_reach_a_later_failure`, `write_routes::late_copy_of_a_request_for_a_missing_workflow_does_not_reach_it_later`,
and `test_late_copy_of_a_refused_signal_is_refused_but_its_key_stays_free` for the Python clients.
For a missing session, `late_copy_of_a_request_for_a_missing_session_does_not_reach_it_later`, `refusal_for_a_missing_session_reaches_its_next_owner`,
`refusal_that_the_shard_cannot_record_has_an_unknown_outcome` and `shard_stores_a_limited_number_of_refusals_and_removes_only_expired_ones`.

**Cost.** A refusal is a commit. A cancellation, resume or retry needs a new key after one. The previous release answers the copy of a recorded refusal with `idempotency_conflict`,
unless it is a signal or a resume, on which it acts. A command, a query and a stored value at protocol version 4, which the backup omits. A refusal for a missing session takes two more round trips,
as does the first signal, cancellation, resume or retry after an open.
