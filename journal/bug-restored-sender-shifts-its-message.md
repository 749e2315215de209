# After a shard's restore, a message with another position and another target does not pause

**Found by** an independent model tester of [the check of changed messages](bug-restored-shard-repeats-changed-message.md).

**Symptom.** The lost steps sent one credit within the restored shard and one to ledger A. The rerun sent a single credit to ledger B, and completed. A and B both had the money. The restore does hold that sender's session first.

**Cause.** Only the messages to other shards are listed. So that an unchanged sender does not pause, `may_replace_start` in `runtime/recorder.rs` compares a new message only with a listed one of the same target or position. Nothing looks for listed messages that are unrepeated when the run ends.

**Fix.** A workflow pauses before it ends without a listed message. Pausing before the second credit was rejected: an unlisted message to another target can also be one that was
still in the lost outbox, so an unchanged sender would pause. **So the second credit still takes effect**, and the pause names the first for the operator to reverse.

**Test.** `recovered_messages::recovered_sender_pauses_unless_it_repeats_its_listed_messages`.

**Cost.** A rerun that rightly takes another path pauses once too, since its lost message stays in effect.
