# `backup verify` ignores the migrations and the records of shard restores

**Status.** Open.

**Found by** an independent model tester of the operator's tools.

**Symptom.** `backup verify --all-history` exited with 0 in each of these cases:

| Object | Fault | The restore |
| --- | --- | --- |
| The newest under `meta/migrations/` | A flipped bit | Fails for every cut since that migration |
| The same | Missing | Succeeds with the previous revision, so an idle ledger read 5 where the source read 500 |
| `meta/restored-*` of a released shard restore | A flipped bit | Fails for a later cut, which needs the object only for a warning |

**Cause.** By reading: only `restore_migrations` (`crates/backup/src/migration_catalogs.rs`) and `list_unsettled_shards` (`restore/in_place.rs`) read these objects. No cut records
its revision of the migrations, and a process uploads each revision once.

**Not fixed.** Not yet attempted. Reading them in the verification would find the damage. Finding a missing revision needs its number in the cut.

**Test.** `known_issue_verification_reports_damaged_migrations` and `known_issue_verification_reports_missing_migrations` in `crates/quirelog/tests/http/known_issues.rs`, and
`known_issue_verification_reports_the_damaged_record_of_a_shard_restore` in `examples/ledger/tests/ledger/shard_restore/known_issues.rs`.
