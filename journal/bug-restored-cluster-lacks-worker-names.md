# A restored cluster refuses the start of a worker's workflow until a worker connects

**Symptom.** The source cluster accepted a start while no worker was connected. After a restore, the same start got 400 `invalid_request`, which clients do not retry. It succeeded once a worker had connected.
A restored workflow that was waiting for a worker then completed. That was on real processes, with a Python worker.

**Cause.** The [names of workers' workflows](worker-protocol.md#no-worker) are in the cluster map, and the backup has only the shards.

**Fix.** The archiver of the first shard copies the table to `meta/worker-workflows` when it has changed, before its next segment. A restore registers the names that had not expired at its cut, for eight days from that cut.
One object serves every cut, so an earlier state also gets the later names. A damaged object is logged and skipped. A backup that only 0.4.0 wrote has none.

**Rejected.** Accepting any name until the first worker connects: a mistyped name would be acknowledged and then wait for good.

**Test.** `start_waits_for_an_absent_worker_in_a_restored_cluster` in `crates/quirelog/tests/http/workers/failures.rs`.
