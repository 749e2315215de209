# Under overload, `@libsql/client` reports `SERVER_ERROR` instead of `SQLITE_BUSY`

**Status.** Fixed, except for a large request in a transaction.

**Found by** an independent model tester of the promises.

**Symptom.** 22 of 121 writes to one overloaded session failed with "SERVER_ERROR: Server returned HTTP status 429". Nothing had committed, but an application that retries on
`SQLITE_BUSY` fails, and cannot tell this from an unknown outcome.

**Cause.** A refusal for the CPU was problem JSON, and the client reads a code only from Hrana's form with `application/json`. The first guess, that it ignores the body unless the status is 200, was wrong.

**A worse effect.** Another model tester found that admission also refused the `ROLLBACK` of `libsql` for Node. The client kept its baton, and [later plain writes joined the transaction](bug-libsql-writes-join-abandoned-transaction.md):
92 of 273, 41 of 321 and 500 of 799 acknowledged writes were absent. A 429 also makes Turso's serverless clients forget their transaction.

**Fix.** Every refusal has Hrana's form. If a refused request has at most 8 KiB and a baton in a transaction, it gets status 200: its statements fail with `SQLITE_BUSY` and end the transaction, and its `ROLLBACK` takes effect.
The tester's script then lost 0 of 268 writes. Admitting such a request was rejected, because a baton is not signed, and would buy any statement a way around its session's share.

**Second fix.** A model tester of that fix found that the `ROLLBACK` after a failed `COMMIT` still got a 429, since its stream is outside a transaction. A client's helper would report that `SQLITE_BUSY` in place of the commit's
error, even of `OUTCOME_UNKNOWN`. Now such a stream gets the 429 only if its request needs a call of the service, which a `ROLLBACK` or a `BEGIN` does not. Exempting only batons with a failed commit would miss Node's client, which has none then.

**Untried.** A refused request of over 8 KiB still gets a 429, and Turso's clients then forget their transaction. They send `baton` first, so the server could decode it from a prefix of the body, and answer
`v3/cursor` with status 200, an aborted baton and one error.

**Cost.** A refused libSQL request of up to 8 KiB is parsed, and can cause one rollback at the owner. A refused statement now ends its transaction, as one that the owner refuses does.

**Tests.** `overload::overload_fails_libsql_statements_as_busy_and_refuses_no_rollback`, and for the open case `known_issue_large_request_of_a_libsql_transaction_gets_no_http_error_under_overload`.
