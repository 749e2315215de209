# After a shard's restore, a message with another position and another target does not pause

**Found by** an independent model tester of [the check of changed messages](bug-restored-shard-repeats-changed-message.md).

**Symptom.** The lost steps sent one credit within the restored shard and one to ledger A. The rerun sent a single credit to ledger B, and completed. A and B both had the money. The restore does hold that sender's session first.

**Cause.** Only the messages to other shards are listed. So that an unchanged sender does not pause, `may_replace_start` in `runtime/recorder.rs` compares a new message only with a listed one of the same target or position. Nothing looks for listed messages that are unrepeated when the run ends.

**Fix.** A workflow pauses before it ends without a listed message. Pausing before the second credit was rejected: an unlisted message to another target can also be one that was
still in the lost outbox, so an unchanged sender would pause.
That pause now drops the messages that the run has not committed yet, which include the tester's second credit. A resume sends them.

**Still open.** A `call`, and a `send` that a transaction, an attempt or a wait follows, have committed by then. They take effect, and the pause names the first message for the operator to reverse.

| Option | Result |
| --- | --- |
| Keep such a message in the session until the listed ones are repeated | An unchanged sender that waits for its consequence never continues, and other workflows' messages overtake it |
| Look for holes in the lost sequence numbers | In the tester's case the credit within the shard is such a hole |
| Each message carries the ids of its run's earlier ones | Exact within one run and one branch. Every fan-out pays for it, or the list is bounded and longer runs stay open. Not built |

**Test.** `recovered_messages::last_message_of_a_rerun_that_omits_a_listed_one_waits_for_the_resume`, and `known_issue_shifted_message_before_a_transaction_waits_for_the_resume`.

**Cost.** A rerun that rightly takes another path pauses once too, since its lost message stays in effect.
