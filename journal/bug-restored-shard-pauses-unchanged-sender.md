# After a shard restore, a sender paused before an unchanged message

**Found by** an independent model tester.

**Symptom.** A sequential workflow that sent one message within the restored shard and one to an intact shard paused at the first. The resume disabled the check of the second.

**Cause.** The settlement lists only the messages that have arrived in other shards, and the check took that list as complete.

**Fix.** Each listed message keeps its target and input. An unlisted message pauses its workflow only if it has the target of a listed one that is not repeated yet, or its position: the step derives the listed id from the listed target and input. Comparing only targets was rejected, because it misses a changed target. Exempting the restored shards misses that too, and still pauses for a message that was in the lost outbox.

**Test.** `restored_reruns::sender_of_a_restored_shard_pauses_only_before_a_message_that_replaces_a_listed_one`.

**Cost.** The sender stores the listed inputs until it is pruned. Each unlisted message hashes every listed one of its name that is not repeated yet, which is quadratic in the lost messages of one workflow. It was not timed.
