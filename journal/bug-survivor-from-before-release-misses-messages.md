# A survivor from before a release loses or doubles a credit

**Status.** Open.

**Found by** an independent model tester of forced recoveries.

**Symptom.** A replica stopped while its shard awaited a release. The shard was released, took steps, and was then recovered from that replica.

- After a first forced recovery, a credit of 70 was lost and one of 500 was doubled. The report listed neither, and had only the gap of the first recovery.
- After a first `restore-shard`, the report called a sender `(lost)` that had started during the pause and survived. It ran again, and 500 was credited twice.

**Cause.** `recover_from_survivor` (`crates/state/src/shard/archive/forced_recovery.rs`) takes a paused survivor to mean that the shard was never released, and keeps the cut of the
first loss. So `read_entries` (`crates/backup/src/interval.rs`) ends at the first loss's gap, and the state at that cut stands for the survivor's.

**Not fixed.** Not yet attempted.

**Test.** `known_issue_recovery_from_a_survivor_that_missed_a_release_delivers_the_lost_message` in `crates/quirelog/tests/http/recovered_messages.rs` shows the lost credit.
