# The status of a shard lacked a documented field

**Found by** an independent model tester of pages and tiers.

**How it showed.** The manual names `enforced_hot_budget_bytes` in each of `shards`, but `GET /v1/cluster` had it only in total.

**Cause.** The field was named `hot_budget_bytes` there.

**Fix.** Each shard has both names.

**Test.** `each_shard_reports_its_enforced_budget` in `crates/quirelog/tests/http/hot_budget.rs`.

**Cost.** None.
