# The backup fell behind while its serving process was saturated

**Found by** the month-end benchmark on sixty machines, where it fell 2.4 minutes behind.

**Symptom.** The backup's age grew for as long as the process that archives a shard had no spare CPU time: to 11 to 16 s within 26 s on two cores.

**Cause.** An archiver reads its shard's queue one round trip after another, and each waited several times in the workers' queue.

**Fix.** The archivers have their own thread and store connections. The age stayed at or below 5 s. [month-end-waste.md](month-end-waste.md) has the measurements.

**Test.** `archivers_run_on_their_own_runtime_and_store_client` in `crates/quirelog/tests/http/archiver_channel.rs` checks the separation. Only the benchmark shows the age.

**Cost.** One more thread, and further connections to the store nodes.
