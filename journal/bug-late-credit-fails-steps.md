# Steps failed with "no credit within 2s" on a loaded machine

**Found by** an independent model tester of tiers and disk faults, and by two `resource_limits` tests at a load average near 400.

**How it showed.** Steps got 503 `unavailable` from a healthy store. On two cores shared with 16 busy loops, `queries_that_exhaust_memory_are_stopped_and_spare_another_ledger` failed in one of two runs.

**Cause.** Credit expires after 5 s, so the first step after a pause needs a logged command. It waited 2 s for that, the limit that is meant for a full shard, whereas a commit waits 10 s for
its reply. Which process was late in the failed run was not established.

**Fix.** A step waits for up to 10 s while its shard has denied nothing and is not congested. Only acknowledgements end a congestion, so it counts only while commits of the process are pending.
Without that condition, `endless_queries_time_out_and_spare_another_ledger` once got "0 commits of this process await it" at a load average above 100.
A model tester then noticed that a commit that waits for credit counted itself as pending. Only commits that have been sent count now.

**Tests.** `step_waits_for_late_credit_as_long_as_a_commit_waits_for_its_reply` in `crates/pages/tests/owner/budget.rs`, and `step_waits_for_late_credit_after_an_overload_has_ended` and `commits_wait_for_late_credit_after_an_overload_has_ended` in `backlog.rs`.

**Cost.** The first steps on a shard that has stopped answering fail after 10 s instead of 2 s.
