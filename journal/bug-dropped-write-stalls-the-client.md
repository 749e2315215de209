# One dropped write stalled all writes of the Rust client

**Status.** Fixed. No release had it.

**Found by** an independent model tester.

**Symptom.** After `select!` had dropped a client's first write, the next write took 3 s on an idle server. After a pause of 2 s it took 750 ms.

**Cause.** Writes share one fetch of the shards' sequences, which ran in its first caller's future. The others waited until its deadline, and then used an old sequence.

**Fix.** The fetch runs in a task, which also covers a caller that nobody polls.

**Test.** `fetch_of_a_dropped_write_serves_the_next_one` in `crates/client/src/shard_sequences.rs`.

**Cost.** One task a second at most.
