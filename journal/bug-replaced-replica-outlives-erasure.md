# A replaced or moved replica outlived the erasure

**Found by** an independent model tester of disk faults.

**How it showed.** Five erasure intervals after a delete, a store node's value files still held the session's rows, in two cases: reads had failed with `EIO` during
one start, or the node had been killed while it deleted a replica that had moved.

**Cause.** The erasure covers only current maps, and only the next start deleted an unreadable map that a snapshot had replaced. A moved replica is deleted with one write to the log and one to
the applied state, and nothing repeated the second.

**Fix.** An install deletes the unreadable map. A start deletes the applied state of a replica that its log record calls discarded.

**Tests.** `unreadable_value_file_stops_no_other_group_and_a_snapshot_replaces_it` and `start_finishes_the_deletion_of_a_moved_replica`.

**Cost.** None.
