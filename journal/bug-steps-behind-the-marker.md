**Status.** What remains is a [stated assumption](../docs/guarantees.md#restored-store-disks-are-declared).

# Restored disks behind a lagging marker lost steps silently

**Found by** an independent model tester of the documented limits.

**How it showed.** The store disks were copied, 20 steps were acknowledged, all processes crashed within the marker's 2 s, and the copies were
restored. The cluster served 0 of 20 rows, for good.

**Cause.** The only evidence was in the memory of the process. [Only a write to a third place](history-and-identity.md#what-cannot-be-detected) before the reply closes that.
A first fix wrote a file in the cache directory on the async threads, synced it up to 100 ms after the reply, and ignored failures. So a power loss, a full disk or a deleted
directory still lost the evidence, and a frozen file system hung the whole process.

**Fix.** The store client withholds the result of each command until its receipt, or its directly committed record, is durable (`client/receipt_sync.rs`). The next run requires
those receipts from its first request on.

| The cache disk | The reply waits for |
| --- | --- |
| Works | A sync of the file. One thread does that, once for all batches that arrived during the previous sync |
| Fails, or takes over 100 ms | That, or an object in the bucket, whichever is first. Each object replaces its predecessor. A deleted file is created again |
| Fails or takes over 1 s, while the bucket fails or takes over 300 ms | Nothing, until one of them works again. `quirelog_unsynced_receipts_total` counts those batches |

A refusal in the last case would let a full cache stop all small sessions in every outage, although their steps are durable on a quorum.

The file's name has the cluster's identity and the location, because a receipt of another cluster or of a rehearsal would stop a healthy shard. For the same reason
an entry that fails its hash is ignored.

**What remains.** The marker names no lost step, and each process that acknowledged one has crashed and lacks its file: it has no cache directory, that is gone, or it was in the table's last
case. If the process only starts after the hold, the shard serves until then, and stops when it does.
`restore_behind_the_marker_is_noticed_after_the_loss_of_the_serving_machine` is the expected failure.

**Why no fix is complete.** Take two runs in which the bucket goes down, the store disks are backed up, and a client sends a step to a small session.

1. The step is acknowledged, as it must be in an outage. Then all machines are lost, and are replaced by the backups and by serving processes with empty cache directories.
2. All machines lose power before the step arrives. They start again, and the serving processes get empty cache directories, as containers do.

When the bucket returns, every disk, object and message is the same in both. The second run must resume by itself, so the first does, without its step.

With a healthy bucket, the runs differ only if the process writes to it before the reply. That write must follow the commit, or a power loss between the two would stop a healthy shard.

**A failed attempt for a healthy bucket.** A build that always took the table's second case ran `post-invoice`, with a timeout of 1 s for the bucket and no aging.

| The bucket's latency | Steps/s offered | Result |
| --- | --- | --- |
| 30 ms, p99 200 ms | 20,000 | 19,500 and 19,300 done in two runs, at a p50 of 80 and 76 ms and a p99 of 314 and 282 ms |
| 500 ms | 2,000, on 5,000 ledgers | 393 done, p50 6 s, and 3,028 failed requests in 5 s |

So a slowdown below the timeout made small ledgers fail, which no slowdown may do. A timeout near the usual latency was not measured: a healthy bucket would exceed it often, and each time open the gap again.

**Tests.** `crashed_process_leaves_evidence_of_the_lost_steps_in_its_cache_directory`, the three tests with `receipt_file` in their names in `durability/history.rs`, and those in `receipt_sync.rs`.
The older tests of the marker delete the cache directory, or the file would pass them.

**Cost.** A second fsync in series with the store's: [about 1 ms at the median](figures-of-0.3.0.md#the-sync-of-receipts), at an unchanged 40,000 steps/s. While its cache disk fails,
a process's steps take a request to the bucket longer.
