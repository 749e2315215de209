# `PRAGMA foreign_keys = OFF` has no effect in two libSQL clients

**Status.** Open.

**Found by** an independent model tester of the clients and connectors.

**Symptom.** In `@libsql/client` and `libsql` for Node the pragma succeeded, and a later transaction's `REPLACE INTO invoice` still deleted the invoice's line by a cascade. On a
local file the line stays.

**Cause.** Both clients send `close` in the pragma's request. `crates/http/src/libsql/batch.rs` accepts the pragma, and it ends with that stream.

**Not fixed.** Not yet attempted. Refusing a pragma whose request closes its stream would report it, but would also fail tools that set it on connecting.

**Test.** `known_issue_foreign_keys_stay_off_for_a_later_transaction` in `tools/libsql/test/known-issues.test.ts`.
