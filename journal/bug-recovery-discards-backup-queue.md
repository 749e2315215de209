# A forced recovery discards the backup's queue, and a shard restore then loses messages

**Found by** an independent model tester of the operator's tools.

**Symptom.** Five store nodes held five shards under a load of transfers, and three nodes were lost. The manual's procedure ran `recover-store` on the survivors, and then
`restore-shard`. The bucket was healthy. The report said that each recovered shard's backup has a gap after the restored cut, and named no session. 44 of 1,382 and 14 of 1,313
transfers were wrong: debits without their credit, and credits without a debit. None was wrong if no other shard needed a recovery.

**Cause.** `start_generation` (`crates/state/src/shard/epoch.rs`) calls `stop_recording` (`archive/recording.rs`), which trims the queue that the survivor had not yet
uploaded. It has the seconds that the lost shard lacks, so the settlement cannot read their messages.

**Fix.** The recovery [keeps that queue](settling-a-forced-recovery.md#the-survivors-queue) at other positions, and `restore-shard` settles the recovered shards together with the lost ones.
Only the settlement reads those segments: a snapshot of a state among them is still `not_found`.

**Test.** `recovered_messages::messages_that_only_the_queue_of_a_survivor_has_are_delivered_again_or_listed`, and ledger
`shard_restore::restore_of_a_shard_settles_the_messages_that_recovered_shards_had_not_uploaded`. They replace an expected failure that looked for the queued step with a snapshot.
The tester's load, run once more, had no violation in 1,419 transfers.

**Cost.** It needs cluster version 6.
