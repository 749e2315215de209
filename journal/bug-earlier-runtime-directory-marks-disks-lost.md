# Store nodes that return to an earlier `--runtime-dir` count as lost

**Status.** Open.

**Found by** an independent model tester of the replicated store.

**Symptom.** Three store nodes ran once with another `--runtime-dir`, and then with the first again, without a reboot. The cluster stopped with "most voters have lost data",
although all logs were current. Returning to the second directories did not help. It served if the first ones were deleted before that start.

**Cause.** By reading: a start without a witness begins a random lineage. `LogWriter::open` (`crates/store/src/node/writer.rs`) stores `BehindWitness` for a witness of any other
lineage, even an earlier one.

**Not fixed.** Not yet attempted. The log would have to record its earlier lineages.

**Test.** `known_issue_witness_of_an_earlier_runtime_directory_marks_no_disk_as_lost` in `crates/cli/tests/durability/old_disks.rs`.
