# Deleted rows stay in the journal's replies, and so in exports

**Status.** Fixed for transactions without a key, which includes all of libSQL's. For those with one, open until their retention ends.

**Found by** an independent model tester of the clients and connectors.

**Symptom.** A step returned a row with `RETURNING`. After the row's delete, a vacuum, a promotion and a compaction, its values were in the export and in `SELECT reply FROM
_quirelog_journal`. A clone lacked them. They stay until the entry is pruned, which an idle session never does. With Prisma, 500 updates of one row of 20 KB left 502 copies.

**Cause.** `crates/service/src/transactions.rs` stores all results of a writing step under its key, to answer a repeat. That includes libSQL's steps, whose generated keys no client
can send again.

**Fix.** The reply under a generated key is stored with a leading space, which 0.4.0 reads as whitespace. A vacuum empties each such reply that has rows, in its own commit, and keeps the entry. An attempt of the server
that arrives after that gets an error with an unknown outcome, and does not commit again.

Storing no rows for these steps was rejected. The server repeats a step after a failover, and every such write of Prisma would then end as `OUTCOME_UNKNOWN`.

**Cost.** One byte for each such entry. Entries of earlier releases have no mark.

**Second fix.** A vacuum also empties the reply of any transaction that is older than `--retention`, if it has rows or a function's output. An idle session kept those for good. A later retry gets the same error, and does not commit again.

**Open.** A client's key is promised its first reply for `--retention`, and that reply is the rows. For a key that the application chose, both promises cannot hold, and the ledger's comes first. The shipped clients always send a key. A clone has no journal.

| Option | Why not |
| --- | --- |
| The clients mark the keys that they generate, and a vacuum erases those replies | A retry that meets a vacuum would fail with an unknown outcome, in a correct program. Keys of the application would remain |
| A client sends its retry deadline with a key that it generated, and a vacuum erases that reply only after the deadline | Untried. No retry of a correct program would meet it |
| An option of the vacuum discards all replies, and keeps the entries | Untried. Nothing would commit twice |
| Store only a hash of the key, and encrypt the reply under the key | Not built. It keeps both promises for a random key, but not for an invoice number. It changes the journal's format, and the journal could no longer list keys |

**Tests.** `databases::vacuum_erases_the_returned_rows_that_no_client_can_ask_for_again`, `vacuum_erases_the_returned_rows_of_a_key_whose_retention_has_ended`, and for the open case `known_issue_export_lacks_a_deleted_row_that_a_step_has_returned` in `crates/quirelog/tests/http/known_issues.rs`.
