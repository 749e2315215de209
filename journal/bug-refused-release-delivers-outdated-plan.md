# A refused release has delivered an outdated plan

**Status.** Fixed.

**Found by** an independent model tester of forced recoveries.

**Symptom.** Shard 0 was recovered and compared. Then shard 1 was recovered, and lost a debit whose credit that comparison had planned. The release was refused, and the operator
compared again and released. The credit of 500 arrived twice, and the report was empty.

**Cause.** `release_workflows` applied the plan of shard 0 before it found that shard 1 had none. The comparison reads a recovered shard only up to its recovery, so it missed that arrival.

**Fix.** `settle_shards` (`crates/engine/src/backup/shard_restore.rs`) reads and checks the records of all shards before it applies one.

Three more paths to the same result were found by reading:

| Path | Fix |
| --- | --- |
| A release fails after its first delivery, and the sender's shard is lost before the repeat | Once a shard has a settlement, the comparison also reads its states since the loss. It lists that arrival, and holds the sender |
| The second comparison is killed between the records of two shards | It writes the records of the shards without a settlement last, so the release is refused until every older one is replaced. Naming the covered generations in each plan would have changed the record's format |
| A shard is recovered again while a release delivers its messages | The release compares the generations before it ends the pause. This has no test |

**Cost.** The release has the plans of all shards in memory at once. A repeated `restore-shard` waits for the backup of the restored shards.

**Test.** `refused_release_delivers_no_message_whose_sender_a_second_recovery_has_lost`, `message_that_an_interrupted_release_has_delivered_is_listed_after_the_loss_of_its_sender` and
`shard_without_a_settlement_gets_none_while_another_has_an_outdated_one` in `crates/quirelog/tests/http/recovered_messages.rs`.
