# A slow transaction repeated the external calls that its workflow held

**Found by** an independent model tester of the Rust SDK.

**How it showed.** Eight payments that never failed made 17 attempts, in the manual's loop over `race_all` with a transaction of 30 ms after each.

**Cause.** A transaction that is slow or misses a page is rolled back, and the workflow is replayed, unless that would drop an attempt. That check looked at the queue of awaited attempts, which lacks the suspended ones.

**Fix.** It counts every attempt that has begun.

**Test.** `closures::page_miss_does_not_repeat_a_held_attempt`.

**Cost.** Such a transaction takes a blocking thread.
