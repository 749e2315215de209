# A follower with a stalled log queued all traffic in memory

## Who found it

An independent model tester of the store nodes.

## How it showed

A follower whose fdatasync blocked held 463 MiB after 30 s with one shard. With 2,458 MiB queued, it exited when its disk resumed: `Raft log write: Full`.

## Cause

A follower refused appends only for an overdue flush, which a replica that applies nothing never has. Its heartbeat responses do not wait for the disk, and
raft-rs frees one in-flight slot for each. The disk queue then wrote everything as one batch, and raft-engine refuses one above 2 GiB.

## Fix

A replica counts the entries that it has not yet synced, and drops appends above 64 MiB, the limit that already bounds a leader's proposals and the commit
buffer. The leader sends them again after a heartbeat. Many shards can still exceed 2 GiB together, so the disk queue starts a new batch at 128 MiB.

## Test

`follower_with_a_stalled_log_queues_a_bounded_number_of_entries` in `crates/store/tests/store/scenarios/stalled_disks.rs`, which fails without the fix, and
`writes_that_wait_for_a_stalled_disk_form_batches_of_bounded_size` in `crates/store/src/driver/disk_queue.rs`.

## Cost

After a long stall the follower catches up from the leader's log or a snapshot, instead of its own memory.
