# After an outage, a session stayed locked for as long again

**Found by** an independent model tester of a fleet, with a bucket that answered nothing for 65 s during a step of 12 MiB.

**How it showed.** A one-row step that was sent 20 s after the outage waited another 40 s.

**Cause.** The timeout doubled after each timeout, so attempts started at 0, 4, 12, 28, 60 and 124 s. Nothing replaced the one that was sent
during the outage, and the large step held the session's write lock. Promotions kept their permits in the same way.

**Fix.** An attempt with a timeout above 12 s is sent only after bulk storage has answered a probe, which is a HEAD every 2 s. If none is
answered within 15 s, the operation fails with `bulk_unavailable`, which frees the lock.

**Rejected.** A cap on the timeout: an upload that needs longer to drain its buffers, or a large copy, would never finish.

**Test.** `upload_ends_soon_after_an_outage_without_responses` and `upload_outlasts_a_latency_far_above_the_first_timeout` in
`crates/pages/tests/reads/scheduler.rs`.

**Cost.** An upload gives up after about 27 s without any response, not after ten minutes, and its promotion or step starts again. A bucket
whose every response takes more than 15 s counts as down.
