# libSQL clients reported `cannot rollback` instead of their commit's error

**Found by** an independent model tester of the clients and connectors.

**How it showed.** With two store nodes paused during a `COMMIT`, `db.transaction(fn)` threw `SQLITE_ERROR`, and the payment was stored.

**Cause.** The clients send a `ROLLBACK` after any error, and its own error replaces the first. The stream was back in autocommit after a failed `COMMIT`.

**Fix.** The baton records a failed `COMMIT`, and a `ROLLBACK` right after it succeeds. Turso's serverless client now reports the commit's code in all three of the tester's cases.
`libsql` for Node closes its stream with the commit, and [still hides the error](bug-libsql-node-hides-failed-commit.md). Letting every `ROLLBACK` outside a transaction succeed was rejected:
a client that has lost its transaction, and committed later statements singly, would be told that they were undone.

**Test.** `libsql::rollback_after_a_failed_commit_succeeds_once`.

**Cost.** None.
