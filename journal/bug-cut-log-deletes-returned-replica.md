# A cut log made a node delete a replica that had returned

**Found by** an independent model tester of the [deletion of moved replicas](bug-replaced-replica-outlives-erasure.md).

**How it showed.** A replica left a node and returned. Damage then cut the log between the two. The next start deleted the value files, which were the only copy, and a forced recovery found no replica.

**Cause.** The start and the recovery trusted the record that called the replica discarded, although the log had lost later writes. The recovery's first write also ended the log's
report of that loss, without storing it for the other groups.

**Fix.** A log that has lost writes discards no replica. The replica is loaded and counts as lost, and its peers tell it again if it has moved. A recovery stores the loss for all groups in its first write.

**Test.** `replica_that_has_returned_survives_a_cut_of_the_log_to_its_deletion` in `crates/store/tests/store/scenarios/membership.rs`.

**Cost.** None.
