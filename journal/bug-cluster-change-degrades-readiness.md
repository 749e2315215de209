# After a cluster change, `/readyz` lists healthy shards as unavailable

**Status.** Fixed.

**Found by** an independent model tester of the store's fixes.

**Symptom.** With five store nodes, two serving processes and no fault, `PUT /v1/cluster/hot_budget` made `/readyz` list 15 of 16 shards in `unavailable_shards` for 15 s. Its
status stayed 200. That can last 27 s, which is below the 30 s of the alert `GroupsUnavailable`.

**Cause.** By reading: `crates/engine/src/rollback_detection/generation.rs` drops the other shards' polls at the first answer. Their `unanswered_since` stays set until the next
poll.

**Fix.** That check uses `probe_shard`, which records an answer but no unanswered poll.

**Test.** `check_of_the_control_group_leaves_no_shard_listed_as_unavailable` in that file.
