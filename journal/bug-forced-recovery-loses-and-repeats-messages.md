# A forced recovery loses and repeats messages, and lists neither

**Status.** Open.

**Found by** an independent model tester of suspected bugs.

**Symptom.** One replica of a shard stopped. The shard then received one credit and sent another, and its two other disks were lost. After `recover-store` on the first replica, the
received credit did not exist, and the sent one existed twice. No session was held, although the backup was on and had both messages.

**Cause.** `recover-store` (`crates/store/src/node/recovery.rs`) compares no messages. The sender of the first has pruned it after its acknowledgement. The recovered workflow sends
the second again as a new message.

**Not fixed.** Not yet attempted. [A shard restore](shard-restore.md) settles such messages from the backup, and a forced recovery could do the same.

**Test.** `known_issue_forced_recovery_delivers_the_message_of_a_lost_step_again` in `crates/quirelog/tests/http/known_issues.rs`. The repeated message has none yet.
