# A deleted marker beside a shard without a quorum closed the bucket for all shards

**Found by** an independent model tester of the operator's tools.

**How it showed.** In a cluster that had once been recovered, two of five store nodes were down and the marker was deleted. 45 s later, a promotion in a healthy shard still got `bulk_unavailable`.

**Cause.** The new marker starts at generation 0, and a record rose only when its shard answered. A process stays out of the bucket while the marker lacks a generation that it knows.

**Fix.** After the usual 5 s without a change of the record, the writer enters the silent shard's last receipt, if its generation is the highest that this process has read in a marker. It leaves
`update_count` as it is. The marker then also stops the replaced nodes of that shard again.

**Rejected.** Opening the gate for a generation that an earlier marker named: that would also accept a marker that the cluster from before the recovery still writes.

**Test.** `deleted_marker_regains_the_generation_of_a_shard_without_a_quorum` in `crates/quirelog/tests/http/past_states.rs`.

**Cost.** None. The bucket stays closed for those 5 s, as it does when all shards answer.
