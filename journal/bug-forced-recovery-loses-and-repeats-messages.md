# A forced recovery loses and repeats messages, and lists neither

**Found by** an independent model tester of suspected bugs.

**Symptom.** One replica of a shard stopped. The shard then received one credit and sent another, and its two other disks were lost. After `recover-store` on the first replica, the
received credit did not exist, and the sent one existed twice. No session was held, although the backup was on and had both messages.

**Cause.** `recover-store` (`crates/store/src/node/recovery.rs`) compares no messages. The sender of the first has pruned it after its acknowledgement. The recovered workflow sends
the second again as a new message.

**Fix.** A recovered shard is paused like one that was restored in place. `backup compare-messages` plans the same settlement, and the release is refused without it while the backup is on.
[The design](settling-a-forced-recovery.md) has the options and the limits. The tester's script now waits for a workflow that does not run before the release.
With the two commands added, each of its credits exists once, and the sender pauses before its changed message.

**Test.** `recovered_messages` in `crates/quirelog/tests/http`, which has a seeded test, and ledger `shard_restore::messages_of_a_forced_recovery_are_delivered_again_or_listed`.

**Cost.** After every forced recovery, the workflows of the recovered shards wait for the operator.
