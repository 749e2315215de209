# A replay saw another clock after an entry that filled the buffer

**Found by** independent model testers of workers and of the Rust SDK.

**How it showed.** After a `run` result of 1 MiB, 30 of 30 Rust workflows stored a row under one time, and updated a row with another after a replay. Python and TypeScript workflows paused for good.

**Cause.** One field held the time of the last buffered entry and that of the last transaction. A full buffer is written before its last entry is delivered, so the code got the time of that write, and a replay the time in the journal.

**Fix.** The field is set only where an entry gets its time. No test could see the bug, because the test engine's clock stood still. A test can now make each reading move it by 1 ms.

**Test.** `replay_thresholds::entry_that_fills_the_buffer_has_the_same_time_in_a_replay`. Seeded programs around the buffer's and the pages' sizes run in all three SDKs, with one replay and with a replay after every entry: `replay_thresholds.rs`, `test_replay_thresholds.py` and `replay-thresholds.test.ts`.

**Cost.** None. The time that an earlier release gave such a workflow was never stored, so its replay still gets the journal's.
