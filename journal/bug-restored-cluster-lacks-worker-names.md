# A restored cluster refuses the start of a worker's workflow until a worker connects

**Status.** Open.

**Symptom.** The source cluster accepted a start while no worker was connected. After a restore, the same start got 400 `invalid_request`, which clients do not retry. It succeeded once a worker had connected.
A restored workflow that was waiting for a worker then completed. That was on real processes, with a Python worker.

**Cause.** The [names of workers' workflows](worker-protocol.md#no-worker) are in the cluster map, and the backup has only the shards.

**Not fixed.** Neither option was tried:

| Option | Why not |
| --- | --- |
| Put the names into the backup | It needs a new object or a new field, and a restore that writes to the control group |
| Accept any name until the first worker connects | A mistyped name would be acknowledged and then wait for good, also in a cluster that never has a worker |

**Test.** `known_issue_start_waits_for_an_absent_worker_in_a_restored_cluster` in `crates/quirelog/tests/http/workers/failures.rs`.
