# After a failed commit, `libsql` for Python committed its next write by itself

**Status.** Fixed. No release had it.

**Found by** an independent model tester of a fix.

**Symptom.** A transfer of 10 between two balances of 100 failed with `SQLITE_BUSY` at its commit, and the program ran it again. The balances ended as 80 and 110.

**Cause.** [A fix for Node's client](bug-libsql-node-hides-failed-commit.md) failed the `close` after a failed `COMMIT`. The client's `in_transaction` stayed true, so it sent no `BEGIN` before the retry's first write.

**Fix.** That change is undone.

**Test.** "the native client is outside its transaction after a failed commit" in `tools/libsql/test/client.test.ts`. It reads the same flag through Node's binding of the same client.
