# After a shard's restore, a transfer was credited twice

**Found by** an independent model tester.

**Symptom.** The repeated debit got another rowid, which was part of the message's input. In another case the target had been deleted since, and the sender refunded a paid call or ran it in a
successor.

**Cause.** A callee's id covers its input. A session restore records the undone messages, so that a rerun pauses before a changed one. The shard's settlement only listed them.

**Fix.** The release writes the same rows for each listed start whose parent was restored. **Still open:** a changed signal, a message of a run after a lost `continue_as_new`, and a sender that is
`(lost)` or `(unknown)`.

**Test.** ledger `shard_restore::restored_sender_pauses_if_it_cannot_repeat_its_lost_message`.

**Cost.** Messages within the restored shards are not listed. [The first version paused for them](bug-restored-shard-pauses-unchanged-sender.md).
