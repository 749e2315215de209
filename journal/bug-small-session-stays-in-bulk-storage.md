# A small session never returned to the hot tier

**Found by** an independent model tester of pages and tiers.

**How it showed.** A ledger that had shrunk to 1.7 MiB, or one of 5 MiB that a full shard had promoted, kept its bulk packs on an empty shard, and got `bulk_unavailable` in an outage.

**Cause.** No job moved pages from bulk storage to the hot tier.

**Fix.** The shard lists sessions under the threshold that have bulk packs, as many as fit within 70% use. Small sessions are promoted only above 73%, so none moves back and forth. A demotion is a merge of the bulk packs whose output is hot. It runs in the compaction lane, so an outage blocks no checkpoint. `POST /promote` first logs `KeepInBulk`, or the demotion would undo it within a second. A clone or a restored copy does not inherit that request.

**Rejected or failed.** Inferring a requested promotion from the use at the time of its edit is wrong whenever use falls during the upload. Letting the rewrite take the bulk packs would block checkpoints for as long as an outage lasts. In a first version a busy session was never demoted, because each listing ended with a rewrite.

**Test.** `session_that_has_shrunk_returns_to_the_hot_tier`, `session_promoted_by_a_full_shard_returns_once_there_is_room` and `small_session_promoted_on_request_stays_in_bulk_storage` in `crates/pages/tests/owner/tiering.rs`.

**Cost.** A new command, and a set in the shard's header, both from cluster version 4. Small sessions that were promoted on request before that version are demoted once.
