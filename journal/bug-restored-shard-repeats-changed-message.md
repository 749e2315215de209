# After a shard's restore, a transfer was credited twice

**Found by** an independent model tester.

**Symptom.** The repeated debit got another rowid, which was part of the message's input. In another case the target had been deleted since, and the sender refunded a paid call or ran it in a
successor.

**Cause.** A callee's id covers its input. A session restore records the undone messages, so that a rerun pauses before a changed one. The shard's settlement only listed them.

**Fix.** The release writes the same rows for each listed start whose parent was restored. A later fix added signals, whose receipt in the target's outbox names the sending workflow,
and passes the unrepeated rows to the next run, for a lost `continue_as_new`. **Still open:** a sender that is `(lost)` or `(unknown)`, or that sent a signal and is started by a redelivered message. It is held and listed,
but a client's repeated start creates a workflow that nothing connects with the lost one.

**Test.** ledger `shard_restore::restored_sender_pauses_if_it_cannot_repeat_its_lost_message`, and `recovered_messages::recovered_sender_pauses_unless_it_repeats_its_listed_messages`.

**Cost.** Messages within the restored shards are not listed. [The first version paused for them](bug-restored-shard-pauses-unchanged-sender.md).
