# A refused release has delivered an outdated plan

**Status.** Fixed for a refused release. Open for one that fails midway.

**Found by** an independent model tester of forced recoveries.

**Symptom.** Shard 0 was recovered and compared. Then shard 1 was recovered, and lost a debit whose credit that comparison had planned. The release was refused, and the operator
compared again and released. The credit of 500 arrived twice, and the report was empty.

**Cause.** `release_workflows` applied the plan of shard 0 before it found that shard 1 had none. The comparison reads a recovered shard only up to its recovery, so it missed that arrival.

**Fix.** `settle_shards` (`crates/engine/src/backup/shard_restore.rs`) reads and checks the records of all shards before it applies one.

**Still open.** By reading, the same follows if a release fails after its first delivery and the second loss precedes its repeat, or if the second comparison is killed between
the records of two shards and the release follows. The comparison would have to read a recovered shard's states since its recovery, and a plan would have to name the generations
that it covers. Not attempted, and no test shows these.

**Cost.** The release has the plans of all shards in memory at once.

**Test.** `refused_release_delivers_no_message_whose_sender_a_second_recovery_has_lost` in `crates/quirelog/tests/http/recovered_messages.rs`.
