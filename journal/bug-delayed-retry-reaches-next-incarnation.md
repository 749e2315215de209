# A delayed retry ran in the next incarnation

**Found by** an independent model tester of [`Quirelog-Delete-Age-Ms`](bug-live-session-reported-deleted.md).

**Symptom.** A write failed on a constraint and lost its reply. A proxy held its retry while the session was deleted and created again. The write then committed in the new session, with all three clients.

**Cause.** The server measures the delete's age when it answers. The clients compared that with the call's age when they had sent the attempt, so the attempt's latency made the delete look older than the call.
The serving process had the same mistake after a failover: it read the clock after a query of the shard, and its own elapsed time before.

**Fix.** A client binds again only if the delete is older than the call is when the reply arrives. If the attempt's latency leaves the order open, it repeats the attempt with the old sequence, up to eight times.
The serving process reads both clocks before the query.

**Tests.** `incarnations::retry_that_a_delete_overtakes_does_not_run_in_the_next_incarnation`, and `test_delay_of_a_retry_does_not_change_whether_the_delete_preceded_the_call` for Python. No test covers the serving process's clock reading.

**Cost.** A call that loses a reply, and began within one attempt's latency of a delete, takes more attempts, and can still get `session_deleted`.
