# `libsql` for Node reports every failed commit as `cannot rollback`

**Status.** Open. One fix was undone.

**Found by** an independent model tester of the clients and connectors.

**Symptom.** With two store nodes paused during its `COMMIT`, `db.transaction(fn)` threw "cannot rollback - no transaction is active", and the payment was stored. A conflict or a
deferred foreign key gives the same error with nothing stored, so the application cannot tell whether to repeat it.

**Cause.** The helper sends a `ROLLBACK` after any error, and that statement's error replaces the first. `crates/http/src/libsql/batch.rs` accepts it only if its baton records a
failed `COMMIT`. This client closes its stream with the commit, and so has no baton.

**Tried, and undone.** The client discards a reply's baton only if no request of the pipeline has failed. So the `close` after a failed `COMMIT` was made to fail too. The client kept its baton, and
reported the commit's error. But it also skipped the reply's `get_autocommit`, and so believed that its transaction was open. `libsql` for Python has the same core, and then omits its implicit `BEGIN`.
A model tester's retry of a transfer of 10 [committed its debit by itself](bug-libsql-python-retry-commits-first-write.md), which is worse than a hidden error.

| Option | Why not |
| --- | --- |
| After the failed `close`, refuse everything but `BEGIN` and `ROLLBACK` | It refuses a plain write after a failed `exec("COMMIT")`, which works in 0.4.0 |
| Fail the `close` only for Node | Not built. No header is known to identify it, and its `inTransaction` would still be wrong |
| Accept every `ROLLBACK` | [It hides lost transactions](bug-libsql-rollback-hid-failed-commit.md) |

**Test.** `known_issue_native_client_reports_the_error_of_a_failed_commit` in `tools/libsql/test/known-issues.test.ts`.
