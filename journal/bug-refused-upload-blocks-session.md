# A large step blocked its session for ten minutes while its upload was refused

**Found by** an independent model tester of tiers and disk faults.

**How it showed.** While the bucket answered every request with `SlowDown`, a one-row step behind a step of 10 MB had no reply after 90 s.

**Cause.** A staged commit holds the session's lock, but its requests are maintenance, which retries `SlowDown` for 600 s.

**Fix.** During a staged commit, `SlowDown` counts as a failed attempt once none of the session's maintenance requests has succeeded for 15 s. The step is then not committed.
A slow request that is not refused has no new limit. A timeout on the whole upload, or between finished parts, would fail a slow link for good.

**Tests.** `staged_commit_fails_once_bulk_storage_has_refused_its_upload_for_the_demand_timeout` and `staged_commit_finishes_a_slow_upload_that_progresses` in `crates/pages/tests/owner/staged.rs`.

**Cost.** A vacuum or large step no longer outlasts 15 s of nothing but `SlowDown`.

**A silent bucket.** Each attempt of the large step then still blocked the others for 27 s, and its client repeated it. Two changes end that:

- An upload for which steps wait probes after its first timeout instead of its second, so it fails after 19 s. The probe keeps its 15 s, since a shorter one would fail a link with a long latency.
- For 60 s after such a failure, a large step in that process first sends a probe, and fails if that has not succeeded within 1 s. The probe continues, so a slow link passes at a later attempt.

The tests are `staged_commit_fails_after_the_demand_timeout_if_bulk_storage_is_silent`, `repeats_of_a_failed_staged_commit_fail_within_a_second_until_the_outage_ends` and `repeat_of_a_failed_staged_commit_passes_once_a_slow_link_has_answered`.

The first version repeated the upload only after that probe's answer, and the probe was a HEAD, whose 404 the store confirms with a GET. A model tester found that a step of 20 MB then took 50 s instead of 26 s at a latency of 6 s, and never committed at 7.5 s.
The probe is now one GET, and runs beside the repeated attempt. The test is `probe_does_not_delay_the_upload_of_a_step_on_a_slow_link`.

**Limit.** The first attempt cannot tell an outage from a slow link, and the other steps must follow its commit. A bucket that answers the probe but refuses uploads costs 15 s for each attempt.
