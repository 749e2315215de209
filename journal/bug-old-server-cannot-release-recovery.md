# A serving process of 0.4.0 cannot release a recovery without a backup

**Status.** Fixed.

**Found by** an independent model tester of forced recoveries.

**Symptom.** The store nodes were upgraded, the serving processes had 0.4.0, and the backup was off. After a forced recovery the release said to run `restore-shard` again, and
`compare-messages` said that the backup is off. All workflows stayed paused, and nothing said that an upgrade of the serving processes ends that.

**Cause.** [The pause](settling-a-forced-recovery.md#the-hold) applies at every cluster version, and 0.4.0 releases a paused shard only if the backup has a record for it.

**Fix.** Without a backup, `compare-messages` stores an empty settlement for each recovered shard, which 0.4.0 accepts, and reports the shard as not checked. The error of 0.4.0 cannot change, so the command that it names leads there.
A pause only from version 6 was rejected: it would bring back the lost and repeated messages of clusters with a backup.

**Test.** `comparison_without_a_backup_stores_the_settlement_that_the_previous_release_needs` in `examples/ledger/tests/ledger/shard_restore/records.rs`.
