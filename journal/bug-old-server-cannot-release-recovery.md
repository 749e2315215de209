# A serving process of 0.4.0 cannot release a recovery without a backup

**Status.** Open. The errors and the manual now give the remedy.

**Found by** an independent model tester of forced recoveries.

**Symptom.** The store nodes were upgraded, the serving processes had 0.4.0, and the backup was off. After a forced recovery the release said to run `restore-shard` again, and
`compare-messages` said that the backup is off. All workflows stayed paused, and nothing said that an upgrade of the serving processes ends that.

**Cause.** [The pause](settling-a-forced-recovery.md#the-hold) applies at every cluster version, and 0.4.0 releases a paused shard only if the backup has a record for it.

**Not fixed.** The error of 0.4.0 cannot change. Both commands that it leads to, and `docs/recovery.md`, now say to upgrade the serving processes and repeat the release. A pause
only from version 6 would bring back the lost and repeated messages of clusters with a backup. An empty record in a backup that is off was not tried.

**Test.** `comparison_without_a_backup_names_the_release_and_the_upgrade` in `examples/ledger/tests/ledger/shard_restore/records.rs` checks the remedy. The refusal itself needs the
binary of 0.4.0, and has no test.
