# `backup verify` passed although the newest segment or catalog was lost

**Found by** an independent model tester of the backup's fixes, who killed the serving process and then deleted each object in turn.

**How it showed.** Without a shard's newest segment, or the catalog of a base that had just started, the command reported no problem. A restore took the earlier cut for the latest.

**Cause.** Only later objects show a loss: a segment, the mark that names a complete base, or the [latest cut](bug-verify-misses-lost-last-segments.md), which a separate task writes up to an
interval later. After a kill none of them comes.

**Fix.** After each upload, and before it acknowledges the segment, the archiver writes the object's name to a fixed key (`latest_uploads.rs`). A verification without `--at` requires both objects unless they have
expired, and a restore without `--at` requires the segment. A PUT that arrives late can set a record back until the next upload, but no record names an object that was never stored.

The last segment before a gap had no witness either. The archiver now copies its name to a record of its own when it uploads the base after the gap.

**Tests.** `loss_of_the_last_segment_before_a_gap_is_reported`, `loss_of_the_newest_catalog_is_reported_after_a_kill` and `loss_of_the_newest_segment_is_reported_and_refuses_a_restore_after_a_kill` in `crates/quirelog/tests/http/backup_verification.rs`.

**Cost.** A second, small PUT for each segment and catalog, which doubles the backup's PUTs and delays each acknowledgement by one request. A GET for each base, and a PUT for each gap.
