# A truncated bulk object was reported as an outage

**Found by** an independent model tester of the documented limits.

**How it showed.** Queries and `verify` got a retryable 503 for good.

**Cause.** A read past the end gets 416, which was retried like any error.

**Fix.** A 416 with the code `InvalidRange` counts as a failed verification, so five of them are `corrupt_data`. The backup's reads treat it
in the same way.

**Test.** `truncated_object_is_corrupt` in `crates/pages/tests/reads/gateway.rs`.

**Cost.** None.
