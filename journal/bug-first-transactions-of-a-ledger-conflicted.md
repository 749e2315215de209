# The first transactions of a new ledger conflicted

**Found by** an independent model tester of the fixes between tenants.

**How it showed.** Of 80 concurrent DB-API transactions that read and then wrote a new ledger, 43 failed with `transaction_conflict`. So did each one that had read a random id which a migration inserts. A syntax error or a refused pragma still created the ledger.

**Cause.** The [preview of the migrations](bug-select-recreated-erased-ledger.md) held no lock, and the migrations ran again with other random values. Every statement that was not known to read counted as a write.

**Fix.** The preview takes the lock as any transaction does, and keeps its turn while the migrations commit. Any other creator waits for that turn. Both runs get the same seed and time. Committing the previewed pages was rejected, because each migration is a step with its own journal entry. Only a statement that starts like a write commits the migrations before it runs.

**Test.** quirelog `absent_sessions`: `concurrent_first_transactions_wait_for_each_other`, `migrations_commit_the_random_values_and_the_time_that_the_transaction_has_read` and `invalid_statement_or_pragma_creates_no_session`.

**Cost.** Transactions that only read an absent session now run one at a time, as on a present one. A compiled migration that draws values outside SQL can still cause a conflict.
