# A wake that found no room for its whole read took a round trip for each block

**Found by** an independent model tester of the fix for [concurrent wakes](bug-concurrent-wakes-swamp-the-bucket.md), which caused it.

**Symptom.** At a latency of 1 s and unlimited bandwidth, 120 ledgers of 3 MB woke within 3 s, and each step read 20 rows. The p90 was 24 s, against 1.9 s in 0.4.0.

**Cause.** The window counts bytes in flight, so latency alone fills it. A refused whole read was never tried again, although the window was empty a second later. Ledgers of up to 5 MiB also got
no prefetch of their statements, which assumed that one GET had fetched them.

**Fix.** After three misses, and one more for each 5 MiB of the pack, every miss asks the window again. A miss waits for a whole read that is in flight and not late, instead of sending its own GET.
Ledgers over 128 KiB get the prefetch. A retry at the first miss would be faster here, but a mass wake of small steps would then download every ledger.

| The tester's script, p90 | 0.4.0 (tester) | Before (tester) | Now (debug build, loaded machine) |
| --- | --- | --- | --- |
| 120 ledgers of 3 MB, latency 1 s | 1.9 s | 23.6 s, 23.9 s | 10.0 s, 5.0 s, 4.7 s |
| 300 ledgers of 800 KB in 2 s, latency 1 s | 4.6 s | 20.4 s | 15.3 s |
| 120 ledgers of 3 MB at once, latency 40 ms (median) | 0.5 s | 2.6 s | 0.5 s |

**Tests.** `wake_that_finds_no_room_reads_its_pack_whole_if_the_step_keeps_missing` in `crates/pages/tests/reads/slow_bucket.rs`.

**Cost.** A step that needs exactly four blocks of such a ledger fetches all of it.

## The rest of it

Such a burst stayed slower than in 0.4.0: a refused wake spent four round trips before its retry, and the [limit on reads](slow-bucket.md#the-number-of-reads-in-flight) fell to 24 before it learned that 1 s is the bucket's own latency.
[wake-cost.md](wake-cost.md#a-burst-on-a-slow-bucket) has the fixes of both, and `burst_of_wakes_beyond_the_window_takes_a_few_round_trips` is no longer an expected failure.
