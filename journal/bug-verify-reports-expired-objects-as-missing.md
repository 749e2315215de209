# `backup verify --all-history` reported expired objects as missing

**Found by** an independent model tester of the backup.

**How it showed.** With a retention of 10 s and short outages of the bucket, 26 of 455 verifications reported a missing pack. Without a fault, 3 of 795 reported a segment or a catalog.

**Cause.** An object could expire between the listing and the read. Also, the garbage collector can delete a period's packs before the archiver deletes its catalog.

**Fix.** A missing object is a problem only if its period is still listed afterwards. For a pack of an older period, the verification waits up to 10 s for the catalog to go.
If the verified cut itself expires meanwhile, the command fails with that reason and reports no damage.

That still failed if the catalog could not be deleted for longer. From cluster version 4 the archiver therefore writes the expired position to the bucket before it deletes anything (`expiry_records.rs`), and the
verification skips the periods before it.

**What remains.** The packs are reported if the archiver can neither write that record nor delete the catalog for 10 s after the garbage collector has deleted them. The bucket alone cannot tell that case from a loss, and that
history is indeed unreadable. The expected failure is `packs_of_an_expired_period_whose_record_is_delayed_too_are_not_missing`.

**Rejected.** Making the record a precondition of the expiry. A full bucket could then never free space, and a retention that is raised between the two would leave retained history unverified.

**Tests.** `packs_of_an_expired_period_whose_deletion_is_delayed_are_not_missing`,
`segments_that_expire_after_the_listing_are_not_missing`, `packs_that_expire_before_their_catalog_are_not_missing` and `cut_that_expires_during_its_verification_is_refused`
in `crates/quirelog/tests/http/backup_verification.rs`.

**Cost.** A PUT, a listing and a DELETE for each base that expires. A verification takes four more listings per shard, and 10 s for each shard that has lost an old pack.
