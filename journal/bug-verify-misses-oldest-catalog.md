# `verify --all-history` passed although the oldest catalog was lost

**Found by** an independent model tester of the backup's fixes, who deleted each object of a backup in turn.

**How it showed.** Without the catalog of the oldest retained period, the command reported no problem.

**Cause.** The verification starts at the first catalog that is listed, so the loss looked like an expiry.

**Fix.** The [expiry record](bug-verify-reports-expired-objects-as-missing.md) names the oldest retained base. Its catalog is reported if it is absent for 10 s while its first segment exists.

**What remains.** A shard has no record before its first expiry at cluster version 4. Reporting every segment before the first catalog was rejected: an interrupted expiry of the previous release leaves the same objects.
The expected failure is `loss_of_the_oldest_catalog_is_reported_before_the_first_expiry`. A catalog that is lost together with its first segment still looks like an expiry in a full bucket, which refuses the record.
Its expected failure is `loss_of_the_oldest_retained_catalog_and_its_first_segment_is_reported`.

**Test.** `loss_of_the_oldest_retained_catalog_is_reported` in `crates/quirelog/tests/http/backup_verification.rs`.

**Cost.** Two listings per shard, and 10 s for a shard with such a loss. An expired catalog is reported too if the archiver deleted it, but could neither write the record nor delete that segment.
