**Status.** Ended by [the upgrade](../docs/upgrades.md), since nothing serves at cluster version 3 any more.

# A client's write recreated, empty, a session that a restore had left out

**Found by** the model developer who fixed [the report of omissions](bug-restore-omission-unreported.md).

**How it showed.** A session's bulk object was lost, so the restore left it out. A transaction that began with `CREATE TABLE IF NOT EXISTS` then succeeded at LSN 1, and continued the ledger from nothing.

**Cause.** The omission's tombstone looked like that of a delete, after which a write may create the id.

**Fix.** The tombstone is the uid's sequence with bit 39 set, which a shard's counter does not reach. A transaction or a workflow's start for an absent session with such a tombstone gets `corrupt_data`.
An import or a clone creates the id, and its next delete replaces the tombstone. The mark is in the value, so the backup of the restored cluster keeps it without a new format.

**Rejected.** Restoring the session without its object: a serving process refuses a bucket that lacks a shard's objects.

**Limits.** A target below cluster version 4 gets the old tombstone. Its shard would keep the marked one if a later run restored the session, and a purge would then cover that live session.

**Tests.** `only_an_import_or_a_clone_creates_a_session_that_a_restore_left_out` and `continued_restore_adds_a_session_that_an_earlier_run_left_out`, in `crates/quirelog/tests/http/restore_plans.rs`.

**Cost.** An operator who wants such a session empty must import an empty database or clone a template.
