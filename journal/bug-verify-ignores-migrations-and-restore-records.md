# `backup verify` ignores the migrations and the records of shard restores

**Found by** an independent model tester of the operator's tools.

**Symptom.** `backup verify --all-history` exited with 0 in each of these cases:

| Object | Fault | The restore |
| --- | --- | --- |
| The newest under `meta/migrations/` | A flipped bit | Fails for every cut since that migration |
| The same | Missing | Succeeds with the previous revision, so an idle ledger read 5 where the source read 500 |
| `meta/restored-*` of a released shard restore | A flipped bit | Fails for a later cut, which needs the object only for a warning |

**Cause.** Only `restore_migrations` (`crates/backup/src/migration_catalogs.rs`) and `list_unsettled_shards` (`restore/in_place.rs`) read these objects. No cut records
its revision of the migrations, and a process uploads each revision once.

**Fix.** The verification reads both. Each revision is also stored under `meta/migration-copies/`, which shows the loss of the first object, and from which a restore continues.
A number in the cut would need a new format, and could only refuse the restore. A damaged record of a shard's restore is now a warning in a restore of the cluster.

**Test.** `restore_sources::verification_reports_damaged_migrations` and `verification_reports_missing_migrations`, and ledger
`shard_restore::records::verification_reports_the_damaged_record_of_a_shard_restore`.

**Cost.** One more PUT for each revision and process. The loss of both objects, or of a revision that only 0.4.0 has stored, is not noticed.
