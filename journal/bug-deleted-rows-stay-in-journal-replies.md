# Deleted rows stay in the journal's replies, and so in exports

**Status.** Open.

**Found by** an independent model tester of the clients and connectors.

**Symptom.** A step returned a row with `RETURNING`. After the row's delete, a vacuum, a promotion and a compaction, its values were in the export and in `SELECT reply FROM
_quirelog_journal`. A clone lacked them. They stay until the entry is pruned, which an idle session never does. With Prisma, 500 updates of one row of 20 KB left 502 copies.

**Cause.** `crates/service/src/transactions.rs` stores all results of a writing step under its key, to answer a repeat. That includes libSQL's steps, whose generated keys no client
can send again.

**Not fixed.** Not yet attempted. A repeat needs the reply. An export without the engine's state, and a libSQL step that has been answered, do not.

**Test.** `known_issue_export_lacks_a_deleted_row_that_a_step_has_returned` in `crates/quirelog/tests/http/known_issues.rs`.
