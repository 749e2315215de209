# A running libSQL request created its deleted session again

**Found by** an independent model tester of earlier leads.

**How it showed.** After an acknowledged `DELETE`, the rest of a pipeline left 31 tables in a new incarnation.

**Cause.** Each call of the service bound itself to the incarnation of that moment, and `Quirelog-Bound-Sequence` was ignored.

**Fix.** A request has one bound sequence: the header's, or that of the tombstone, which it reads before the first call that a write may follow.

**Test.** `libsql::request_does_not_create_a_session_that_is_deleted_while_it_runs`.

**Cost.** One round trip to the shard for a request that has several calls and may write after the first. A single statement and a batch from `BEGIN` to `COMMIT` need none.
