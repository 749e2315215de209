# Concurrent clones took memory outside every budget

**Found by** an independent model tester of the backup and the tiers.

**How it showed.** 100 concurrent clones of a ledger with a tail of 12 MiB took 3.3 GiB, in a process whose budgets summed to 560 MiB.

**Cause.** Each clone holds its source's tail and hot packs until it has committed, and took no permit for them.

**Fix.** Before it loads the source, a clone waits for three times the source's hot bytes in `--work-memory`. A past state counts as 16 MiB of hot bytes.

**Test.** `clones_beyond_the_work_memory_run_one_after_another` in `crates/quirelog/tests/http/databases.rs`.

**Cost.** One more query of the shard for each clone. Clones, imports and large replays can wait for each other.
