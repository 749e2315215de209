# A slow bucket overflows the hedge delay

**Status.** Fixed. No release had it.

**Found by** an independent model tester, with a bucket latency of 1 s and 700 wakes a second.

**Symptom.** Reads panicked with "overflow when adding duration to instant", about a thousand in 15 s. With 5,000 timers due together at a latency of 2 s, the serving process aborted in two of three runs.
Below that load, the delay grew to hours, so nothing was hedged.

**Cause.** [Hedging only silent reads](wake-cost.md) judged each read by the delay with which it had begun. Every read in flight then raised the delay by 9%, however far the earlier ones had raised it. About 540 concurrent
reads overflow an `Instant`. Release 0.4.0 compared the latency with the present delay, which was its only bound.

**Fix.** A silent read raises the delay only if its latency exceeds the present one. A fixed maximum would have ended the panic, but left hedging off for thousands of reads after each slow burst.
The other estimates that multiply a duration are averages of samples, or have a maximum.

**Test.** `concurrent_slow_reads_raise_the_hedge_delay_only_to_their_latency` in `crates/pages/src/bulk/retry.rs`.
