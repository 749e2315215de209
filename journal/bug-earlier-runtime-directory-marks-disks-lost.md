# Store nodes that returned to an earlier `--runtime-dir` counted as lost

**Found by** an independent model tester of the replicated store.

**Symptom.** Three store nodes ran once with another `--runtime-dir`, and then with the first again, without a reboot. The cluster stopped with "most voters have lost data",
although all logs were current. Returning to the second directories did not help. It served if the first ones were deleted before that start.

**Cause.** A start without a witness begins a random lineage. `LogWriter::open` stored `BehindWitness` for a witness of any other lineage, even an earlier one.

**Fix.** The log records the last stamp of each earlier lineage (`node/lineages.rs`). A witness up to that stamp counts as absent: the replicas are verified by their peers, as after a reboot. It never vouches for the log, so no old disk votes.
A witness beyond that stamp still proves a loss.

Deriving the new lineage from the old one would need no record. But a restored copy could then pass the original's sequence, and its witness would no longer prove the loss.

**Cost.** One record of under 1 KiB with the last 48 lineages, under an id that earlier releases skip. A lineage that an earlier release ended is not in it.

**Tests.** The last three of `crates/store/tests/store/scenarios/old_disks.rs`, and `witness_of_an_earlier_runtime_directory_marks_no_disk_as_lost` in `crates/cli/tests/durability/old_disks.rs`.
