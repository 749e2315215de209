# `migrate-all --progress-file` skips sessions whose migration a restore has undone

**Found by** an independent model tester of the operator's tools.

**Symptom.** Sessions were migrated with a progress file, and then restored to an earlier state by `restore-shard` or `session restore`. A second run with that file skipped them,
and exited with 0. They migrated only at their next use.

**Cause.** A line of the file has the cluster map's generation and the session's uid (`crates/cli/src/operator/session/fleet.rs`). Neither restore changes those, unlike [a forced
recovery](bug-progress-file-outlives-recovery.md).

**Fix.** A line also has the LSN and the epoch's generation of the migrated state, which the reply to `migrate` now names. A session's restore is a step, and a shard's starts a generation,
so either makes the listing differ from the line.

**Test.** `progress_file_skips_no_session_whose_migration_a_restore_has_undone` in `crates/cli/tests/commands/migrations.rs`.

**Cost.** A repeated command visits each session that has taken a step since, and all that an earlier release's file or server has recorded.
