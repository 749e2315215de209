# Concurrent wakes livelocked, and took gigabytes outside the budgets

**Found by** an independent model tester of limits and tiers.

**Symptom.** 64 offloaded ledgers of 24 MiB woke on a link of 25 MB/s, and 12 committed in 129 s. On a fast link, 128 wakes took a process with `--memory 1GiB` to 3,037 MiB.

**Cause.** A wake waited for its whole object, in parts that reserved no memory. Sessions take turns, so each got some parts and none got all, and a timeout dropped the finished ones.

**Fix.** A whole read is optional. It needs room in the read-ahead budget and in a window that follows the link, a step waits 500 ms for it, and its parts are kept. See [the decision](slow-bucket.md#whole-reads).
In the tester's scripts, all 64 now commit in 2 s, and the 128 wakes peak at 222 MiB.

**Tests.** Those of whole reads and concurrent wakes in `crates/pages/tests/reads/slow_bucket.rs`.

**Cost.** The later wakes of a burst take three round trips instead of one.
