# A repeated `restore-shard` drops messages that its first run had planned

**Found by** an independent model tester of the operator's tools.

**Symptom.** A sender was purged between `restore-shard` and its repeat. The second report said that it was purged, and its credit was never delivered. Without the repeat, the
credit arrived.

**Cause.** `plan_settlement` (`crates/cli/src/operator/backup/shard_restore.rs`) overwrites the `Planned` record with what it can still read. Expired history should
have the same effect.

**Fix.** A run that could not read some history adds the messages, the listed starts and the holds of the stored plan. It leaves out a message whose restored sender
has since lost the step that sent it. A run that has read everything replaces the plan.

**Test.** ledger `shard_restore::records::repeated_command_keeps_the_message_of_a_sender_that_was_purged_since`.

**Cost.** The later report holds the sender of a lost message whose target was purged, but no longer has that message's row.
