# The bucket's verification apart from rollback detection

**The problem.** One type had 96 methods and 19 fields. It answered two questions: whether a shard lacks an acknowledged step, and whether the bucket is the cluster's. Much of it served cluster version 3, which
has no recorded location, and so guessed from the newest objects whether a copy was stale. That guess had a record of unchecked use, a record of attempts to write that record, and a refusal of uploads.

**The design.** Nothing serves at version 3 any more, so all of that is deleted. `BucketVerifier` has the identity, the location, moves, completeness and access, and knows nothing of the detector. `RollbackDetector` asks it to verify each marker.
`ClusterMetadata` has the objects that both read.

**What the deletion would have lost.** A cluster that is upgraded from version 3 has objects and no recorded location. Version 4 recorded the first location unchecked, and relied on the version 3 check of every earlier start.
An upgrade that started on the prefix that the cluster had left would now have passed, since that prefix has a current record of its claim's time. So the first location is checked like a move, before it is recorded: the listing must have every
pack and segment. A refusal records nothing, and a start with the right options needs no move. The cost is one listing, once, and all shards must answer for it.
