# A restore never finished under `SlowDown`

**Found by** an independent model tester of bulk storage, with a bucket that accepted 100 requests a second.

**How it showed.** Each of five runs sent ten times the accepted rate and failed after 1.6 s.

**Cause.** The backup had a retry loop of its own: six attempts in 1.5 s, no rate limit, and no special case for `SlowDown`.

**Fix.** It uses `RequestRunner`, so it paces its requests, does not count a `SlowDown`, and in a restore retries for ten minutes.
Verification, past snapshots and purges get the same.

**Rejected.** Skipping the copies that an interrupted run has made. It saves only time, and would trust an object by its size.

**Test.** `restore_outlasts_requests_to_slow_down_and_sends_no_marker_outside_a_prefix` in `crates/cli/tests/end_to_end/bucket_gateway.rs`.

**Cost.** While the bucket answers 503, a past snapshot fails after ten attempts, not six.
