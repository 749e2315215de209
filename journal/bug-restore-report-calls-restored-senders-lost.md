# A shard restore's report calls restored senders of 0.3.0 `(lost)`

**Status.** Open.

**Found by** an independent model tester of the operator's tools.

**Symptom.** The lost steps had been taken by 0.3.0, and the shard was restored after the upgrade. 34 of 62, 25 of 85 and 18 of 41 rows had `is_parent_restored: false` for a
transfer that existed, ran again and completed. An operator who books the sender's side of such a row, as the manual says for `(lost)`, debits twice.

**Cause.** By reading: messages of 0.3.0 have no parent id (`read_start` in `crates/workflow/src/tables/lineage.rs`), and `mark_restored_parents` (`shard_restore/planning.rs`)
turns an unknown parent into `false`.

**Not fixed.** Not yet attempted. A call has its caller's `workflow_key`, which could identify the parent.

**Test.** None yet.
