# A failed `drizzle-kit push` leaves `__new_TABLE` behind

**Status.** Fixed if a row has a cascading key. Open otherwise.

**Found by** an independent model tester of a fix.

**Symptom.** With the dialect `sqlite` and Drizzle's default action, `NO ACTION`, a push created and filled `__new_account`. Its `DROP TABLE account` then failed with a foreign key error, and both tables stayed. No row changed.

**Cause.** The push sends each statement on its own connection, so [its pragma is lost](bug-libsql-foreign-keys-pragma-does-not-last.md), and each statement commits by itself.

**Tried, and undone.** Refusing every lost pragma stops the push before its first change. But the pragma does not say which table will be rebuilt, so that also refused rebuilds of tables without children, which work in 0.4.0.
Refusing it beside any child row would do the same to every ledger with data.

**Test.** `known_issue_failed_push_with_the_dialect_sqlite_leaves_no_table` in `tools/libsql/test/orms.test.ts`.
