# A survivor from before a release loses or doubles a credit

**Status.** Fixed.

**Found by** an independent model tester of forced recoveries.

**Symptom.** A replica stopped while its shard awaited a release. The shard was released, took steps, and was then recovered from that replica.

- After a first forced recovery, a credit of 70 was lost and one of 500 was doubled. The report listed neither, and had only the gap of the first recovery.
- After a first `restore-shard`, the report called a sender `(lost)` that had started during the pause and survived. It ran again, and 500 was credited twice.

**Cause.** `recover_from_survivor` (`crates/state/src/shard/archive/forced_recovery.rs`) takes a paused survivor to mean that the shard was never released, and keeps the cut of the
first loss. So `read_entries` (`crates/backup/src/interval.rs`) ends at the first loss's gap, and the state at that cut stands for the survivor's.

**Fix.** The comparison assumed one loss, and this was its second bug with two. It now reads [the history that has survived](settling-a-forced-recovery.md#several-losses), across every fork since the first unsettled cut.
A paused survivor keeps its queue like a running one. A survivor that is paused for the restore of its cluster, and has archived a cut, counts as recovered.

The same change reads a restored shard's own states between an older survivor's cut and the restored one. By reading, its messages of that interval were neither delivered again nor listed.

**Cost.** If the release of a restored cluster follows a forced recovery, it now needs `compare-messages` too. Such a cluster cannot repeat its restore for a shard that the recovery has emptied, and uses `restore-shard`.

**Test.** `recovered_messages::recovery_from_a_survivor_that_missed_a_release_settles_both_losses`, `survivor_that_missed_the_release_of_its_restored_cluster_is_compared` and the seeded
`random_series_of_recoveries_leaves_each_transfer_complete_or_absent_or_listed`. Ledger `shard_restore::forced_recovery_from_a_survivor_that_missed_the_release_of_a_restore_is_settled` has real processes.
