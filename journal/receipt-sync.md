# The receipt's fsync leaves the reply

## Problem

Release 0.3.0 synced a receipt in the cache directory before each reply ([why](bug-steps-behind-the-marker.md)). That is a second group commit in series with the store's, and a step
first waits for the fsync in progress in both. It took about 1 ms of a median of 3.4 ms.

## Options

| Option | Verdict |
| --- | --- |
| Sync the receipt beside the commit | It would name a record that may never commit, so a power loss would stop a healthy shard |
| Write on the worker, sync later | One wake-up fewer. It was the first fix in 0.3.0, and a frozen file system hung the process |
| Write through a memory mapping | The first store after each sync faults, and a frozen file system blocks that fault |
| One thread writes, releases the replies, and syncs every 10 ms | Replies wait behind each sync, and behind a slow one for all of its time |
| One thread writes and another syncs | Chosen |

## Decision

A write releases the replies, so a receipt still outlasts a crash of the process. A sync starts at most every 10 ms. Once a receipt has been unsynced for 100 ms, or after any failure, only a
sync or an object in the bucket releases replies, as before. `--strict-receipts` always waits for the sync, in the same code.

What is given up needs a power loss of the serving machine within that time of a reply, and also store disks that lack the step: restored ones, or a last write that was damaged on both
voters. The step is lost by those store faults in either mode. Only the report of the loss depends on the receipt, so neither the model nor the simulator, which has no receipt file, can
tell the modes apart.

Three cases were new:

- A write to a deleted file succeeds. The sync used to notice that before the reply, so the write now checks the link count too.
- A sync can stall after the last reply. With nothing withheld, the old rule would never have published that receipt. The task now publishes any that is overdue.
- A failed sync drops the dirty page, also if another write has changed it meanwhile. The next sync would succeed without that write, so a failure discards it.

The second thread also replaces the blocking task that wrote receipts during a slow sync.

## Gain

One cluster switched between the modes while it ran `post-invoice` at 20,000 steps/s, for 5 s each ([setup](store-write-path.md#method)). Three runs:

| Mode | p50, ms | p99, ms | Serving CPU per step, us |
| --- | --- | --- | --- |
| Strict | 3.40, 3.74, 4.27 | 8.5, 9.9, 11.0 | 242, 277, 268 |
| Default | 2.56, 2.76, 3.29 | 6.5, 8.0, 9.0 | 231, 225, 255 |

That is 0.8 to 1.0 ms of the median, against the prototype's 1.3, which wrote on the worker. Strict mode now passes through two threads instead of one; `02f3a14` had a median of 3.5 ms in the same runs.
