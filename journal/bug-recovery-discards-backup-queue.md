# A forced recovery discards the backup's queue, and a shard restore then loses messages

**Status.** Open.

**Found by** an independent model tester of the operator's tools.

**Symptom.** Five store nodes held five shards under a load of transfers, and three nodes were lost. The manual's procedure ran `recover-store` on the survivors, and then
`restore-shard`. The bucket was healthy. The report said that each recovered shard's backup has a gap after the restored cut, and named no session. 44 of 1,382 and 14 of 1,313
transfers were wrong: debits without their credit, and credits without a debit. None was wrong if no other shard needed a recovery.

**Cause.** By reading: `start_generation` (`crates/state/src/shard/epoch.rs`) calls `stop_recording` (`archive/recording.rs`), which trims the queue that the survivor had not yet
uploaded. It has the seconds that the lost shard lacks, so the settlement cannot read their messages.

**Not fixed.** Not yet attempted. Uploading that queue before the new generation begins would give them to the settlement.

**Test.** `known_issue_forced_recovery_uploads_the_queue_of_its_survivor` in `crates/quirelog/tests/http/known_issues.rs` shows the gap.
