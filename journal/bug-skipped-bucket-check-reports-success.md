# `skip-bucket-check` reported success for shards that still waited

**Found by** a model's review of the manual, which described it as a limit.

**Symptom.** After a power loss with the bucket and one store node down, the command printed "all shards answer", and the sessions still got `unavailable`.

**Cause.** It asked only whether each shard answers a poll. A process that has not read the marker also [waits for an absent node](../docs/rollback-detection.md#startup-verification).

**Fix.** The command waits for that check too, and fails with the shards that have not passed it.

**The wait stays.** The absent node may be the survivor of a forced recovery that named the two running ones as lost. Those then see what they see after a power loss, and would serve a replaced history. The operator's
word that no disk was restored does not exclude that. `/readyz` is still 200 then, since the shards answer.
That part is open. An untried fix, from a second reader: the process knows which shards have not passed `wait_for_current_history`, so `/readyz` could list them.

**Test.** `skip_of_the_bucket_check_lists_the_shards_that_still_wait_for_an_absent_node` in `crates/cli/tests/durability/overlapping_failures.rs`.
