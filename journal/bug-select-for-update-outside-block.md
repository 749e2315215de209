# `select_for_update` outside `atomic` neither locked nor failed

**Found by** an independent model tester, who tested the preceding fixes of the drivers.

**Symptom.** Three clients each read an unpaid invoice with it, and each called the bank.

**Cause.** Django checks for a transaction only if the backend has `has_select_for_update`.

**Fix.** The compiler raises Django's `TransactionManagementError`.

Still open: a block that holds the lock and has inserted a row gets `transaction_conflict` if a plain step inserts into that table, presumably because its replay gets another id. The client cannot fix that, since the application has seen the first id. The server would have to reserve ids.

**Tests.** `test_lock_outside_a_block_is_refused`, and the expected failure `test_block_that_inserts_survives_an_unrelated_insert`.

**Cost.** A program that called it outside a block now fails, as on PostgreSQL.
