# `libsql` for Node reports every failed commit as `cannot rollback`

**Status.** Fixed.

**Found by** an independent model tester of the clients and connectors.

**Symptom.** With two store nodes paused during its `COMMIT`, `db.transaction(fn)` threw "cannot rollback - no transaction is active", and the payment was stored. A conflict or a
deferred foreign key gives the same error with nothing stored, so the application cannot tell whether to repeat it.

**Cause.** The helper sends a `ROLLBACK` after any error, and that statement's error replaces the first. `crates/http/src/libsql/batch.rs` accepts it only if its baton records a
failed `COMMIT`. This client closes its stream with the commit, and so has no baton.

**Fix.** The client stores a reply's baton first, and discards it only if no request of the pipeline has failed. So after a failed `COMMIT`, the `close` fails with the same error and the reply has a baton,
which [lets the `ROLLBACK` succeed](bug-libsql-rollback-hid-failed-commit.md). That applies only to a pipeline with `get_autocommit`, so `@libsql/client` sees no change. Accepting every `ROLLBACK` was rejected in that entry.

**Cost.** After a failed `COMMIT`, `inTransaction` is true until the next reply, although the transaction has ended. An open stream holds nothing on the server.

**Test.** "the native client reports the error of a failed commit, and then commits plain writes" in `tools/libsql/test/client.test.ts`.
