# `libsql` for Node reports every failed commit as `cannot rollback`

**Status.** Open.

**Found by** an independent model tester of the clients and connectors.

**Symptom.** With two store nodes paused during its `COMMIT`, `db.transaction(fn)` threw "cannot rollback - no transaction is active", and the payment was stored. A conflict or a
deferred foreign key gives the same error with nothing stored, so the application cannot tell whether to repeat it.

**Cause.** The helper sends a `ROLLBACK` after any error, and that statement's error replaces the first. `crates/http/src/libsql/batch.rs` accepts it only if its baton records a
failed `COMMIT`. This client presumably closes its stream with the commit, and so has no baton.

**Not fixed.** [Recording the failure in the baton](bug-libsql-rollback-hid-failed-commit.md) fixed Turso's client, but not this one. Accepting every `ROLLBACK` was rejected there.

**Test.** `known_issue_native_client_reports_the_error_of_a_failed_commit` in `tools/libsql/test/known-issues.test.ts`.
