# A shard restore's report calls restored senders of 0.3.0 `(lost)`

**Status.** Fixed.

**Found by** an independent model tester of the operator's tools.

**Symptom.** The lost steps had been taken by 0.3.0, and the shard was restored after the upgrade. 34 of 62, 25 of 85 and 18 of 41 rows had `is_parent_restored: false` for a
transfer that existed, ran again and completed. An operator who books the sender's side of such a row, as the manual says for `(lost)`, debits twice.

**Cause.** By reading: messages of 0.3.0 have no parent id (`read_start` in `crates/workflow/src/tables/lineage.rs`), and `mark_restored_parents` (`shard_restore/planning.rs`)
turns an unknown parent into `false`.

**Fix.** The report looks up the parent of a call by its `workflow_key` in the restored session. If that finds none, or the message is a `send`, `is_parent_restored` is `null` and the table has `(unknown)`. Only a named workflow is `(lost)`.

**Test.** `recovered_messages::report_calls_no_restored_sender_lost_if_its_messages_do_not_name_it`, whose messages omit the parent as those of 0.3.0 do. The tester's run with the binary of 0.3.0 was not repeated.
