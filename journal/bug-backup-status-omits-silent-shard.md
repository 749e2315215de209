# The backup's status left out a shard that did not answer

**Found by** an independent model tester who followed earlier leads.

**How it showed.** A shard lost its quorum after a purge request. `pending_purge_count` was 0 with the data in the bucket, and `latest_at` was later than any cut that could be restored.

**Cause.** The fields were sums and intersections over the shards that answered.

**Fix.** The count, the age and both times are null unless every shard answers. The age metric continues from its last complete value, so `BackupBehind` fires.

**Test.** `silent_shard_leaves_purges_and_times_unknown_and_lets_the_reported_age_grow` in `crates/engine/src/engine/backup/status.rs`.

**Cost.** `pending_purge_count` can be null in the HTTP API.
