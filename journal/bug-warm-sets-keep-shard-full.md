# Warm sets kept a shard full

**Found by** an independent model tester of pages and tiers.

**How it showed.** With 40 idle ledgers of 9 MiB and a budget lowered to 36 MiB, use stayed at 108% and every step got `hot_tier_full`. No fault was involved.

**Cause.** A warm set shrank only in a promotion, which needs new steps, which were refused. The shard never listed a session for its warm set, and counted those bytes as impossible to free, so it promoted small sessions instead.

**Fix.** The shard indexes warm sets by size. Above 66% use it lists those that exceed the current limit by a quarter, and leaves their excess out when it decides whether small sessions must go. A new job rebuilds the set from its own pages, or drops it if the shard has no room for the new one. The builder now takes the limit from the listing, because the credit account of an idle session has an old use. The same case now settles at 64%.

**Rejected or failed.** A promotion in place of the new job needs bulk storage whenever the session has a hot pack. Listing from 50% use rewrote warm sets while the shard had ample room.

**Test.** `warm_sets_of_idle_sessions_shrink_in_a_full_shard_without_bulk_storage` in `crates/pages/tests/owner/tiering.rs`.

**Cost.** A cold open after the shrink needs more bulk reads. The listing starts at cluster version 4.
