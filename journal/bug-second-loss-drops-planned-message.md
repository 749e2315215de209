# A second loss of a shard drops a planned message of a purged sender

**Status.** Open, and not attempted. 0.4.0 has it too.

**Found by** a model tester, in 3 of 3 runs.

**Symptom.** `restore-shard` plans to deliver a credit again. Its sender is purged, and the shard is lost again before the release. The second restore never delivers the credit, and reports only that the purged session is unchecked.

**Cause.** The purge has erased the sender's segments, so only the first restore's record has the message. `plan_settlement` reads the record of the present generation alone, and the release erases the earlier ones.

**Untried.** It could also read the earlier generations' records that are still `Planned`. Those were computed for another cut and possibly for other shards, so their holds and their marks of damaged sessions must not be inherited,
nor messages from steps that the second loss has undone.

**Test.** The expected failure is `known_issue_second_loss_keeps_the_message_of_a_purged_sender` in `examples/ledger/tests/ledger/shard_restore/known_issues.rs`.
