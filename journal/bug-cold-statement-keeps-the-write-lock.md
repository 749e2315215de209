# A transaction's cold statement kept the ledger's write lock

**Found by** an independent model tester of the connectors.

**Symptom.** A driver's `SELECT` scanned a cold ledger on a slow bucket, and inserts that needed no cold page waited for all of it.

**Cause.** An interactive transaction's lock had a deadline of 5 s, but only between two requests.

**Fix.** In a session with bulk packs, the deadline also holds during a request. The commit validates the transaction anyway. Releasing the lock at the first miss, as a step does, would turn
many short transactions on a cold ledger into conflicts.

**Test.** `interactive_transaction_does_not_hold_the_session_while_it_waits_for_bulk_storage` in `crates/quirelog/tests/http/cold_reads.rs`.

**Cost.** One more timer task for each request of such a transaction.
