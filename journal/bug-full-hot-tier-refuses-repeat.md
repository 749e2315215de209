# A full hot tier refused the repeat of a committed request

**Found by** an independent model tester of suspected bugs.

**Symptom.** A keyed step committed, and the shard then filled in an outage of the bucket. Its repeat got `hot_tier_full` and `not_committed` instead of the stored reply.

**Cause.** A write is admitted before its body looks up the key.

**Fix.** After that refusal, a read looks up the key. This covers transactions, interactive commits, starts of workflows, and signals and other keyed requests to a workflow.
Running every refused body to see whether it writes would cover all callers at once, but spends the session's lock on steps that cannot commit.

**Test.** `full_hot_tier_answers_the_repeats_of_committed_requests` in `crates/quirelog/tests/http/hot_budget.rs`.

**Cost.** One lookup for each refused request. A repeat still waits for credit first, about 2 s.
