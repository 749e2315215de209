# Under overload, `@libsql/client` reports `SERVER_ERROR` instead of `SQLITE_BUSY`

**Status.** Open.

**Found by** an independent model tester of the promises.

**Symptom.** 22 of 121 writes to one overloaded session failed with "SERVER_ERROR: Server returned HTTP status 429". Nothing had committed, but an application that retries on
`SQLITE_BUSY` fails, and cannot tell this from an unknown outcome.

**Cause.** By reading: admission refuses the whole request with status 429 (`crates/http/src/libsql/mod.rs`), and the client ignores the body's code unless the status is 200.

**Not fixed.** Not yet attempted.

**Test.** `known_issue_libsql_request_is_refused_with_a_status_whose_body_its_client_reads` in `crates/quirelog/tests/http/overload.rs`.
