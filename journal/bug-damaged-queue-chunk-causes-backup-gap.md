# Damage to one replica's queue leaves a gap in the backup

**Found by** a model tester who checked the assumption that only a slow bucket causes a gap.

**Cause.** A replica drops a stored chunk of the queue that fails its checksum, unless it still has the chunk in memory. If it leads, it answers `ReadEvents` with `NotFound`, and the archiver abandons the queue,
although the other replicas have those events. The gap is listed, and no step is lost from the cluster.

It takes a restart with queued events, or a queue of over 128 MiB. The second became possible when the queue [got all free hot budget](backup-backpressure.md), so a long outage of the bucket exposes gigabytes.

**Fix.** The queue knows its holes: a load derives them from the chunks that it finds, and a scrub adds one for each chunk that it discards. The replica asks its peers for them along with its other missing values, but by position,
because replicas cut their chunks at different positions. A peer answers with the rest of its own chunk, which fills the hole or its first part. Meanwhile `ReadEvents` gets `ValueMissing`, on which the archiver retries.
Only when every other member has answered without the events does it get `NotFound`.

A hole does not delay a snapshot of the shard, as other missing values do: the backup must not keep a replica from catching up. The receiver then has the hole too, and asks the same way.

**Cost.** One more kind of request between store nodes, sent from cluster version 6. Nothing new is stored. While the only peer with a copy is down, the backup waits instead of recording a gap, until its room is used up.

**Tests.** `damaged_queue_chunk_of_one_replica_causes_no_gap` in `crates/state/tests/state/history.rs`. `damaged_backup_queue_is_restored_from_the_only_intact_replica` and `backup_queue_that_is_damaged_on_every_replica_is_reported_as_gone`
in `crates/store/tests/store/scenarios/damage.rs`.

## Open

A model tester damaged the same events on all three replicas, once. The gap was listed and the log pointed to `/status`, but `get_repair_status` counts only the values of sessions. So the nodes have no lost value,
and delete their copies of the damaged files. The hole ends when the archiver abandons the queue, so a count of the holes would last only seconds; a fix has to remember the loss. It is untried, and has no expected failure.
