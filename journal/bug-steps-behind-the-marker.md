# Restored disks behind a lagging marker lost steps silently

**Found by** an independent model tester of the documented limits.

**How it showed.** The store disks were copied, 20 steps were acknowledged, all processes crashed within the marker's 2 s, and the copies were
restored. The cluster served 0 of 20 rows, for good.

**Cause.** The only evidence was in the memory of the process. [Only a write to a third place](history-and-identity.md#what-cannot-be-detected) before the reply closes that.

**Fix.** The store client writes each new receipt, and each directly committed record, to a file in the cache directory before it completes the call: one
`pwrite` of 128 bytes for a batch. Another thread syncs it, at most every 100 ms. The next run requires those receipts from its first request on. The
file's name has the cluster's identity and the location, because a receipt of another cluster or of a rehearsal would stop a healthy shard. For the same reason
an entry that fails its hash is ignored.

| Option, not built | Why |
| --- | --- |
| Sync the file before the reply | Adds only the serving machine's power loss. A stalled cache disk would then stop all steps of a process that still sends heartbeats |
| Write to the bucket before the reply | Exact, but no step could commit in an outage |
| Hand the receipt to another serving process first | Covers neither a crash of all processes nor a cluster with one |

**What remains.** The marker names no lost step, and each process that acknowledged one has crashed and also lost its file: it has no cache directory, that is gone, a write
to it failed, or its machine lost power before the sync. If the process only starts after the hold, the shard serves until then, and stops when it does.
`restore_behind_the_marker_is_noticed_after_the_loss_of_the_serving_machine` is the expected failure.

**Why no fix is complete.** Take two runs in which the bucket goes down, the store disks are backed up, and a client sends a step to a small session.

1. The step is acknowledged, as it must be in an outage. Then all machines are lost, and are replaced by the backups and by serving processes with empty cache directories.
2. All machines lose power before the step arrives. They start again, and the serving processes get empty cache directories, as containers do.

When the bucket returns, every disk, object and message is the same in both. The second run must resume by itself, so the first does, without its step. No write before the reply helps, because the bucket is the only place that outlasts
the first run. A refusal after every such start would end the recovery from a power loss without an operator.

The proof covers neither a healthy bucket nor a cache directory that survives a power loss. The first two options above would close those cases, if they gave way when the bucket or the disk stalls. Neither was tried: each
adds a wait and a timeout to the completion of every commit.

**Test.** `crashed_process_leaves_evidence_of_the_lost_steps_in_its_cache_directory`. The older tests of the marker now delete the cache directory, or the file would pass them.

**Cost.** One system call for each batch of commits, and up to ten syncs a second. Not timed. A frozen file system blocks that call and so the whole process:
a tester measured 1.6 s until a second process served its sessions, and no commit at all without one.
