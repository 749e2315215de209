# A purge left the session's bulk objects

**Found by** an independent model tester of the backup.

**How it showed.** A snapshot had kept a deleted session for longer than the retention. The purge reported completion, and all 12 MB stayed for another retention.

**Cause.** The shard knew a dead pack only by its uid, and released the uids that the archiver had met in the segments. Those had expired. Besides, a pack that died with the last snapshot
was retained from that moment, although no event after the delete can name it.

**Fix.** From protocol version 4 the shard keeps the id and the position of each deleted session while it has objects (`archive/erasure.rs`). A purge releases by id and tombstone, and a pack
of a deleted session is retained only as long as its delete.

**Rejected.** Releasing every deleted uid that the archiver does not find in the bucket: an incomplete listing would delete other sessions' history.

**Test.** `purge_deletes_bulk_objects_that_a_snapshot_has_kept_beyond_the_history` in `crates/quirelog/tests/http/erasure.rs`.

**Cost.** One more value in each flush of a shard. Packs that died before version 4 are still found only through the segments.
