# A rehearsal on the live prefix stopped the live cluster

**Found by** an independent model tester of the documented limits.

**How it showed.** A recovered copy of a store disk was given the live cluster's prefix. The live shards then reported a rollback, also after the rehearsal had ended.

**Cause.** The rehearsal wrote its generation to the marker at once, which is how a real recovery fences the lost nodes.

**Fix.** Each record of the marker has a count that rises whenever its shard answers the writer. A process records a new generation only after the old record has stood still
for 5 s, and refuses the bucket for good once it has seen it change twice. Until the generation is recorded it touches no pack or backup, and publishes no receipt of it.
The clock guards only availability: a wrong guess is the old behaviour, a refusal.

**What remains.** While all of the original's serving processes are stopped, a rehearsal on its prefix cannot be told from a recovery. Nor can it beside an idle original of the previous release, which writes no count,
or beside one that cannot write the marker. Its disks, its options and the bucket are then those of a real restore, which must succeed. The expected failure
`rehearsal_on_the_prefix_of_a_stopped_cluster_leaves_it_usable` shows the case.

**Test.** `rehearsal_on_the_prefix_of_a_running_cluster_is_refused`.

**Cost.** Sessions reopen 5 s later after a forced recovery. An idle cluster writes the marker every 2 s, as a busy one did.
