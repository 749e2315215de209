# A purge trusted an incomplete listing, and stopped at one bad object

**Found by** an independent model tester of the bucket, with a proxy that hid new keys from listings for 20 s, a flipped bit in an unrelated segment, and a DELETE that was refused.

**How it showed.** With the proxy, a purge completed without erasing anything, and an LSN selected an older session. With the bad segment or the refused DELETE, no purge of the shard erased anything.

**Cause.** A purge took the listed segments for all of them, and a cleanup returned at its first error.

**Fix.** A purge completes only once the listed segments join up to its position and all could be read. It erases the readable ones meanwhile, and leaves a damaged extent of another session as it is.
A hole counts as a lost segment once the listing has one that is 15 minutes newer, or nothing could end the purge; should the segment appear after all, a sweep erases it. A lookup that finds nothing in a
listing that ends before the shard's position, or at a time that the shard retains, answers `bulk_unavailable`. Expired objects are all attempted, and a failure no longer skips the purges.

**Rejected.** Deleting a segment whose index is damaged: an operator may have an intact copy.

**Tests.** `unlisted_or_damaged_segment_keeps_a_purge_pending_but_not_the_other_segments` in `crates/quirelog/tests/http/erasure.rs`, and
`expired_catalog_that_cannot_be_deleted_keeps_no_segment_and_stops_no_purge` in `crates/cli/tests/end_to_end/bucket_gateway.rs`.

**Cost.** A purge lists all segments of its shard, not only the earlier ones.
