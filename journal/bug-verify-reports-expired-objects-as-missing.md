**Status.** Ended by [the upgrade](../docs/upgrades.md), since nothing serves at cluster version 3 any more.

# `backup verify --all-history` reported expired objects as missing

**Found by** an independent model tester of the backup.

**How it showed.** With a retention of 10 s and short outages of the bucket, 26 of 455 verifications reported a missing pack. Without a fault, 3 of 795 reported a segment or a catalog.

**Cause.** An object could expire between the listing and the read. Also, the garbage collector can delete a period's packs before the archiver deletes its catalog.

**Fix.** A missing object is a problem only if its period is still listed afterwards. For a pack of an older period, the verification waits up to 10 s for the catalog to go.
If the verified cut itself expires meanwhile, the command fails with that reason and reports no damage.

That still failed if the catalog could not be deleted for longer. The archiver therefore writes the expired position to the bucket before it deletes anything (`expiry_records.rs`), and the
verification skips the periods before it.

That record follows the expiry, so it can lag behind the garbage collector too. From cluster version 4, the archiver deletes the base's [retention record](bug-verify-misses-oldest-catalog.md) before it lets the
base expire, and the periods before the first such record are skipped as well. If the retention is raised between the two, the same cleanup writes the record again. If the DELETE fails, the expiry goes ahead
provided that the bucket takes a PUT, so that one undeletable object cannot stop it.

**What remains.** Below version 4, the packs are reported if the archiver can neither write nor delete for 10 s after the garbage collector has deleted them. A process of the previous release changes nothing in the
bucket before an expiry, so that bucket is identical to one that has lost the packs. The expected failure is `packs_of_an_unrecorded_expiry_are_not_missing_before_set_version`.

**Rejected.** Making the expiry record a precondition of the expiry. A full bucket could then never free space.

**Tests.** `packs_of_an_expired_period_whose_deletion_is_delayed_are_not_missing`, `packs_of_an_expired_period_whose_record_is_delayed_too_are_not_missing`, `retention_record_is_deleted_before_its_base_expires`,
`segments_that_expire_after_the_listing_are_not_missing`, `packs_that_expire_before_their_catalog_are_not_missing` and `cut_that_expires_during_its_verification_is_refused`
in `crates/quirelog/tests/http/backup_verification.rs`.

**Cost.** A PUT, a listing and a DELETE for each base that expires, and nothing expires while the bucket takes neither. A verification takes about fifteen more listings per shard, and 10 s for each shard that has lost a pack.
