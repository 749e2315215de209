# `PRAGMA foreign_keys = OFF` has no effect in two libSQL clients

**Status.** Fixed for a pragma that is sent by itself. Open for one that shares its stream with a statement.

**Found by** an independent model tester of the clients and connectors.

**Symptom.** In `@libsql/client` and `libsql` for Node the pragma succeeded, and a later transaction's `REPLACE INTO invoice` still deleted the invoice's line by a cascade. On a
local file the line stays.

**Cause.** Both clients send `close` in the pragma's request. `crates/http/src/libsql/batch.rs` accepts the pragma, and it ends with that stream.

**Fix.** The next call has no baton, so no server can apply the pragma to it. The pragma is refused if its request closes the stream, has no other kind of statement, and would leave another value than the default.
That covers `recursive_triggers` and `legacy_alter_table` too. `foreign_keys = ON`, which tools send on connecting, still succeeds. So does a pragma for which the session has no row:
for `foreign_keys`, none with a value in a key that has `CASCADE`, `SET NULL` or `SET DEFAULT`; for the other two, none in a table with a trigger or, for `legacy_alter_table`, a key.
The first version refused the pragma always, and the second by the schema alone. A model tester showed that a Kysely history which works in 0.4.0 then could not create a new ledger.

| Option | Why not |
| --- | --- |
| Keep the pragma for the token, or for the TCP connection | Other clients share both, and would lose their cascades |
| Put the pragma into `base_url` | `@libsql/client` forgets that with the stream, and a server behind a proxy does not know its own URL |
| Refuse every stream that closes with the pragma off | A dump of SQLite's shell starts with it, never turns it on again, and is correct |

**Cost.** Two queries. Beside such a row, a program that sent the pragma by itself and did not need it now gets an error. That includes a history whose earlier migration inserts such a row,
and a rebuild by drizzle-kit's `push` with the dialect `sqlite`, which the manual does not allow.

**Open.** After a script with the pragma and other statements, the next call has the default again. So it has after a pragma that precedes the first row with a cascading key. `database.pragma` of `libsql` for Node keeps its stream, but only until the next write or transaction ends.
All send the requests of a correct program that is done with its connection.

**Tests.** "a pragma that would end with its own call is refused if it can change a result" in `tools/libsql/test/client.test.ts`, "a Kysely history that sends its pragmas separately creates a new ledger" in `orms.test.ts`, and `known_issue_foreign_keys_stay_off_after_their_script` in `known-issues.test.ts`.
