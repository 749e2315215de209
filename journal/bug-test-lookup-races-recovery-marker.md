# A test's lookup raced with the record of a forced recovery

**Found by** the full test suite, in one run.

**Symptom.** `longer_retention_that_is_set_again_after_a_recovery_keeps_the_lost_steps` got `bulk_unavailable` in place of the past state. It repeated in 3 of 120 runs on a loaded machine.

**Cause.** The test recovers an in-memory shard under a running process, which notices that at a later poll. It then refuses the bucket until it has written the marker, with a retryable 503.
That is intended. The test's only lookup, about 2 s after its start, could fall into that window. Eight of eight captured failures had that detail.

**Fix.** The fixture's `query_past_value` repeats that one refusal, for up to 30 s. Every other reply is returned as before, and no assertion changed.

**Cost.** None in the product.
