# A repeated `restore-shard` drops messages that its first run had planned

**Status.** Open.

**Found by** an independent model tester of the operator's tools.

**Symptom.** A sender was purged between `restore-shard` and its repeat. The second report said that it was purged, and its credit was never delivered. Without the repeat, the
credit arrived.

**Cause.** By reading: `plan_settlement` (`crates/cli/src/operator/backup/shard_restore.rs`) overwrites the `Planned` record with what it can still read. Expired history should
have the same effect.

**Not fixed.** Not yet attempted. The repeat could keep the first plan's messages.

**Test.** `known_issue_repeated_command_keeps_the_message_of_a_sender_that_was_purged_since` in `examples/ledger/tests/ledger/shard_restore/known_issues.rs`.
