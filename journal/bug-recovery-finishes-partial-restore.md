# A forced recovery let a partly restored shard open

**Found by** an independent model tester of the restore, who suspected it from the code. A test confirmed it.

**Symptom.** A restored cluster was recovered from a store node on which one shard had finished and another was partly filled. The second one then opened without the rest of its sessions.

**Cause.** No shard finishes before all are complete, so whoever sees a finished shard finishes the others. A recovery can take a shard back to before it was complete.

**Fix.** A recovery puts a shard that is being restored into the stage `Recovered`, which nobody finishes. The same restore command fills it again. It needs a new `Begin`, so a run from before the recovery cannot complete it.

**Test.** `shard_that_was_recovered_during_a_restore_opens_only_once_it_is_filled_again`.

**Cost.** A new stored stage from cluster version 4. After such a recovery the operator must repeat the restore, even if the survivor's shard was complete.
