# Three threads passed one `select_for_update`

**Found by** an independent model tester, from other projects' bug reports.

**Symptom.** Three `atomic` blocks locked an unpaid invoice, called a bank for 1 s and marked it as paid. The bank got several calls. Only one block committed.

**Cause.** Django sent no lock request, and the manual said that the session's write lock replaced it. That lock is released after 750 ms of silence, so that a slow client cannot stop the ledger.

**Fix.** Django and SQLAlchemy append `/* FOR UPDATE */`. Such a statement takes a second lock of the session, which its transaction keeps until it ends, and which no step needs. If other steps have
committed by then, the transaction runs its log again on the current state, so that the statement cannot read a row from before the previous holder's commit.

| Option | Why not |
| --- | --- |
| Empty requests that keep the write lock | It is released after 5 s anyway, and until then every step of the ledger waits for the bank |
| Keep the write lock until the end | A dead client would stop the ledger for 60 s |
| Fail a block that has lost the write lock | The bank would still get several calls, and now none would be recorded |
| Refuse `select_for_update` | Django's own `update_or_create` uses it |
| A field in the request | Servers of 0.4.0 refuse unknown fields. They ignore the comment, and behave as before |

Only the chosen option was built.

**Tests.** `clients/python/tests/drivers/test_select_for_update.py`.

**Cost.** The lock covers the session and not rows, so a slow block delays every other `select_for_update` and `update_or_create` of its ledger, and a dead client does for 60 s. A block that starts with the statement
takes one more round trip: a repeated first request would begin a second transaction, and wait for the abandoned one.

**Open.** A block that has inserted a row conflicts with a plain insert into that table, which takes the same id. The application has seen the id, so the block's insert cannot get another. Not built: making the plain write wait is the write lock again,
and to reserve the id needs a committed step for each insert, or an id that a rolled-back block would leave as a gap in `sqlite_sequence`. Nothing has committed after the error. The expected failure is `test_block_that_inserts_survives_an_unrelated_insert`.
