**Status.** Open.

# After a shard's restore, a message with another position and another target does not pause

**Found by** an independent model tester of [the check of changed messages](bug-restored-shard-repeats-changed-message.md).

**Symptom.** The lost steps sent one credit within the restored shard and one to ledger A. The rerun sent a single credit to ledger B, and completed. A and B both had the money. The restore does hold that sender's session first.

**Cause.** Only the messages to other shards are listed. So that an unchanged sender does not pause, `may_replace_start` in `runtime/recorder.rs` compares a new message only with a listed one of the same target or position. Nothing looks for listed messages that are unrepeated when the run ends.

**Untried fix.** Pause at the end of such a run. There is no expected failure.
