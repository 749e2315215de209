# A cold statement still kept the write lock of a small offloaded ledger

**Found by** an independent model tester of the [earlier fix](bug-cold-statement-keeps-the-write-lock.md).

**Symptom.** During 150 wakes at a latency of 1.5 s, an insert waited 12 s for a transaction's `SELECT` on a ledger of 800 KB.

**Cause.** `has_bulk_packs` was false for up to 5 MiB of cold packs, on the assumption that one GET fetches them. That stopped being true when whole reads became optional.

**Fix.** It is now true for any pack in the bucket, so the lock's deadline holds whatever a read takes. The statement prefetch, the journal's deferred tasks and the structure check ask
`may_read_bulk_blocks`, which is false only up to the 128 KiB that every wake reads whole. In the tester's script the insert now waits 0.9 s.

**Test.** `interactive_transaction_does_not_hold_a_small_offloaded_session_while_it_waits_for_bulk_storage` in `crates/quirelog/tests/http/cold_reads.rs`.

**Cost.** A timer task for each request of a transaction on a small offloaded ledger, and a prefetch for a step that misses on one of over 128 KiB.
