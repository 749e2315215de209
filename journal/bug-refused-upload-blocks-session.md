# A large step blocked its session for ten minutes while its upload was refused

**Found by** an independent model tester of tiers and disk faults.

**How it showed.** While the bucket answered every request with `SlowDown`, a one-row step behind a step of 10 MB had no reply after 90 s.

**Cause.** A staged commit holds the session's lock, but its requests are maintenance, which retries `SlowDown` for 600 s.

**Fix.** During a staged commit, `SlowDown` counts as a failed attempt once none of the session's maintenance requests has succeeded for 15 s. The step is then not committed.
A slow request that is not refused has no new limit. A timeout on the whole upload, or between finished parts, would fail a slow link for good.

**Tests.** `staged_commit_fails_once_bulk_storage_has_refused_its_upload_for_the_demand_timeout` and `staged_commit_finishes_a_slow_upload_that_progresses` in `crates/pages/tests/owner/staged.rs`.

**Cost.** A vacuum or large step no longer outlasts 15 s of nothing but `SlowDown`.

**Still open.** Other steps wait for each attempt of the large one: those 15 s, or about 27 s if the bucket does not respond. A shorter probe would fail uploads on a link with a long latency,
and was not tried. The expected failure is `known_issue_staged_commit_fails_after_the_demand_timeout_if_bulk_storage_is_silent`.
