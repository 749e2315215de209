# In an outage, the Nth request for an offloaded ledger failed after N times 15 s

**Found by** an independent model tester of limits and tiers.

**Symptom.** With a silent bucket, eight concurrent steps failed after 15, 30, ... 120 s.

**Cause.** Two queues let each waiter repeat a read that had just failed: the load of a pack's index, and the lock under which a session's first requests check its migrations.
The report named only the first. Fixing that one changed nothing in the script, because the requests were waiting in the second.

Another independent model tester then found queries waiting in that second queue, 2 s each, while a pending migration got no credit for want of a quorum.

**Fix.** In both, the callers that waited share the failure, whatever its cause.

**Tests.** `waiters_of_one_wake_fail_together` in `crates/pages/tests/reads/slow_bucket.rs`, and `requests_for_an_offloaded_session_fail_together_while_bulk_storage_is_silent` in `crates/quirelog/tests/http/offload.rs`.
`requests_behind_a_migration_that_gets_no_credit_fail_together` is in `hot_budget.rs` beside it.

**Cost.** A request that joins just before the failure fails too, although the bucket may be back. The error is retryable.
