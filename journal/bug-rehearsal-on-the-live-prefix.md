**Status.** Ended by [the operator's intent as an input](forced-recovery-intent.md).

# A rehearsal on the live prefix stopped the live cluster

**Found by** an independent model tester of the documented limits.

**How it showed.** A recovered copy of a store disk was given the live cluster's prefix. The live shards then reported a rollback, also after the rehearsal had ended.

**Cause.** The rehearsal wrote its generation to the marker at once, which is how a real recovery fences the lost nodes.

**Fix.** Each record of the marker has a count that rises whenever its shard answers the writer. A process records a new generation only after the old record has stood still
for 5 s, and refuses the bucket for good once it has seen it change twice. Until the generation is recorded it touches no pack or backup, and publishes no receipt of it.
The clock guards only availability: a wrong guess is the old behaviour, a refusal.

**What remains, and why no fix is possible.** While all of the original's serving processes are stopped, a rehearsal on its prefix stops the original. Take two runs in which a copy of the disks is recovered on the same prefix, acknowledges a step and stops, and the
original then starts.

1. The operator meant a real recovery, and the lost nodes start by mistake. The copy must serve, and the original must refuse, since it lacks an acknowledged step.
2. The operator meant a rehearsal. The copy should refuse, or the original should serve.

The commands, the disks, the bucket and every message are the same, so the second run ends like the first. An option that declares a rehearsal would separate them only for an operator who remembers it, as the other prefix already does.
A rehearsal that only reads is no exception. In the first run the copy may acknowledge its step during an outage of the bucket and then crash, which leaves the bucket as that rehearsal does.
The original has no other source, since a recovery erases all addresses.
The same holds beside an idle original of the previous release, which writes no count, and beside one that cannot write the marker. The expected failure is
`rehearsal_on_the_prefix_of_a_stopped_cluster_leaves_it_usable`.

**Test.** `rehearsal_on_the_prefix_of_a_running_cluster_is_refused`.

**Cost.** Sessions reopen 5 s later after a forced recovery. An idle cluster writes the marker every 2 s, as a busy one did.
