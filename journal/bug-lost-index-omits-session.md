# A ledger that served normally dropped out of the backup

**Found by** an independent model tester of tiers and disk faults.

**How it showed.** The hot copy of one bulk pack's index was damaged on every store node. Queries, steps and exports went on, because they fall back to the index in the bulk object.
After the next staged commit the backup recorded an omission, and a restore left out the whole ledger. A clone got `corrupt_data`.

**Cause.** The archiver took any lost blob for a lost session, and could rebuild an image only from commit records, which a staged commit does not have. The clone read only the hot copy.

**Fix.** The archiver completes the pinned image with other copies: the blobs of the previous image, and the index at the end of a bulk object. A clone reads that index too.
`verify` of the session still reports the lost copy.

**Tests.** `backup_includes_a_session_that_has_lost_only_the_hot_index_of_a_bulk_pack` and `clone_needs_no_hot_index_of_a_bulk_pack` in `crates/quirelog/tests/http/past_state_faults.rs`.

**Cost.** Each image of a damaged session is loaded twice.
