# A client's repeat of a lost start credits twice if a child sent the message

**Status.** Open. No fix has been built, for lack of time.

**Found by** an independent model tester.

**Symptom.** A workflow called a child in its own shard, which debited and sent a credit to another shard. Both were lost. The client repeated the start, and the credit arrived a second time without a pause.

**Cause.** [The listed message waits for the id of its direct sender](bug-restored-shard-repeats-changed-message.md). The repeated parent has a new seed, so its child has another id.

| Option | Expected result |
| --- | --- |
| Match a new child by its step name, target and input | It pauses unrelated transfers of one amount, and misses a changed input |
| Each start and signal names the workflow that a client started, and the repeat of that id pauses before its first message | The fix to try. It adds a field to messages and workflow rows, and must reach a root in another session |

**Test.** `recovered_messages::known_issue_repeated_start_pauses_before_the_message_of_its_child`.
