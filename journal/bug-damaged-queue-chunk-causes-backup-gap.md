# Damage to one replica's queue leaves a gap in the backup

**Found by** a model tester who checked the assumption that only a slow bucket causes a gap.

**Cause.** A replica drops a stored chunk of the queue that fails its checksum, unless it still has the chunk in memory. If it leads, it answers `ReadEvents` with `NotFound`, and the archiver abandons the queue,
although the other replicas have those events. The gap is listed, and no step is lost from the cluster.

It takes a restart with queued events, or a queue of over 128 MiB. The second became possible when the queue [got all free hot budget](backup-backpressure.md), so a long outage of the bucket exposes gigabytes.

**Not fixed.** It is no assumption, because a design removes it: fetch the events from a peer, as for a damaged hot pack. Replicas cut their chunks at different positions, so that repair needs a request by
position instead of by key. Nothing was tried.

**Test.** `known_issue_damaged_queue_chunk_of_one_replica_causes_no_gap` in `crates/state/tests/state/history.rs`.
