**Status.** Ended by [the upgrade](../docs/upgrades.md), since nothing serves at cluster version 3 any more.

# `verify --all-history` passed although the oldest catalog was lost

**Found by** an independent model tester of the backup's fixes, who deleted each object of a backup in turn.

**How it showed.** Without the catalog of the oldest retained period, the command reported no problem.

**Cause.** The verification starts at the first catalog that is listed, so the loss looked like an expiry.

**Fix.** From cluster version 4, the shard lists its retained bases, and the archiver keeps a retention record in the bucket for each (`expiry_records.rs`). An expiry deletes the record first, so a record
without its catalog is a loss, whatever else is missing.

Below that version, the [expiry record](bug-verify-reports-expired-objects-as-missing.md) names the oldest retained base, from the backup's first base on. Its catalog is reported if it is absent for 10 s while its first
segment exists.

**Rejected.** Reporting every segment before the first catalog, or trusting the expiry record alone: an interrupted expiry in a full bucket, which refuses that record, leaves the same objects.

**What remains.** Below version 4, a catalog that is lost together with its first segment looks like an expiry. A process of the previous release may run the expiry then. It changes no record and deletes in that order, so
the two buckets are identical and no check can tell them apart. A backup that such a process started has no record either, until this release runs an expiry. The expected failure is
`loss_of_the_oldest_catalog_and_its_first_segment_is_reported_before_set_version`.

**Tests.** The other tests that start with `loss_of_the_oldest_` in `crates/quirelog/tests/http/backup_verification.rs`.

**Cost.** A PUT, a DELETE and three listings for each base. Below version 4, an expired catalog is reported if its archiver wrote no record and then could not delete the first segment for 10 s.
