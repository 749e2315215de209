# Two restores or recoveries of one shard at once can stop it (open)

**Found by** a model tester of the [restore of a shard](shard-restore.md).

**Symptom.** A second `restore-shard` that starts between the first one's raise of the generation and its founding raises it again, and the first one's replica is refused as rolled back. Two forced recoveries that are requested before
either has served take the same generation.

**Cause.** A raised generation without a replica is also what a killed command leaves, and the second command must continue that one. `recover-store` runs on stopped nodes, which do not talk to each other.

**Not fixed.** Nothing was built. A lock in the bucket would rest on conditional writes or a clock, on which no safety property may depend. For `restore-shard` the control group could grant the generation, and refuse a founding with an older one.
It has no expected failure, since the command has no fault point between the two stages.
