# After a lost `ROLLBACK`, `libsql` for Node adds later writes to the abandoned transaction

**Status.** Open.

**Found by** an independent model tester of the clients and connectors.

**Symptom.** The serving process at the client's URL, which did not own the session, was restarted during `db.transaction(fn)`. A statement and the helper's `ROLLBACK` both failed.
Three later plain inserts each returned `changes: 1`, and none was stored. If the owner is restarted instead, every later write fails until the application sends a `ROLLBACK`.

**Cause.** By reading: the client keeps its last baton after a network error. The baton has the whole state of the connection (`crates/http/src/libsql/state.rs`), so it continues
the transaction on any process, until that has been silent for 60 s.

**Not fixed.** Not yet attempted. The server never sees the `ROLLBACK`, so it may be unable to tell these writes from the transaction's own.

**Test.** `known_issue_native_client_commits_a_write_after_a_lost_rollback` in `tools/libsql/test/known-issues.test.ts`.
