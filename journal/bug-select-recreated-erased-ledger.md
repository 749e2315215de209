# A `SELECT` through a driver created an erased ledger again

**Found by** an independent model tester of adopting the product.

**How it showed.** With a registered migration, a rolled-back `SELECT` through SQLAlchemy created the deleted session, which then received a transfer.

**Cause.** A driver's first statement begins a transaction that may write, and that committed the migrations first.

**Fix.** While it only reads, such a transaction sees the migrations' result in memory. Before its first write it commits them, and runs its log again on the new session. That covers every driver and client, since all use the interactive routes.
Reading the absent session as an empty database, as a read-only transaction does, was rejected: `get_or_create` on a new ledger would fail with `no such table`.

**Test.** quirelog `http/absent_sessions.rs`, with the seeded `random_transaction_creates_its_session_only_if_it_runs_a_write`.

**Cost.** Each such transaction runs the migrations in memory, where they may take 64 MiB. The first version [made first transactions conflict](bug-first-transactions-of-a-ledger-conflicted.md).
