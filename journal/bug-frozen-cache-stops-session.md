# While the cache directory blocks writes, one large step stops its session

**Status.** Fixed.

**Found by** an independent model tester of recorded histories.

**Symptom.** A serving process's `--cache-dir` was frozen with `fsfreeze`. An update of 4,000 rows of 900 bytes, and a later step of one row in that session, had no reply within 30
s. `/readyz` stayed at 200, and other sessions answered within 1 s.

**Cause.** By reading: `SpillFile` (`crates/sqlite/src/spill_file.rs`) falls back to memory only after an error. It blocks under the session's write lock, on a thread whose stalls
the heartbeat does not measure.

**Fix.** Eight threads of the process create, write, truncate and close spill files (`spill_writer.rs`). A file hands them batches of 128 KiB, and keeps each until it is written. If one has taken 1 s, further blocks stay in memory,
charged as for a full disk, and go to the disk once that continues. If that memory is used up and the batch has taken 15 s, the step fails uncommitted.

| Option | Why not |
| --- | --- |
| Probe the directory before a file is used | A freeze during the step would still block it |
| Move to memory for good after a timeout | One slow write would limit a large transaction to `--sql-memory` |
| A thread for each file | A long freeze would leave one blocked thread for each step |

**Tests.** `writes_continue_in_memory_while_the_disk_blocks_and_reach_it_afterwards` and `write_fails_once_the_disk_blocks_and_the_memory_is_used_up` in `spill_file.rs`. They withhold the writer's jobs, since a test cannot freeze a file system.
With `fsfreeze` on a real process, the update had no reply after 12 s before, and now commits in 2.2 s.

**Cost.** Up to 256 KiB of uncharged memory for each spill file. A temporary table of 100 MB took a median of 0.26, 0.31 and 0.44 s before and 0.37, 0.35 and 0.30 s now, in debug builds on a loaded machine. Reads still run in the step, which a frozen file system allows, but a hung one does not.
