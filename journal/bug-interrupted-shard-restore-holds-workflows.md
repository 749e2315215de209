# An interrupted `restore-shard` whose cut expires holds the shard's workflows for good

**Status.** Fixed.

**Found by** an independent model tester of the backup and its restores.

**Symptom.** The command was killed after the shard's sessions served again. Then one retention passed, or `backup retention --discard-history` ran. Each repeat failed with "has no
complete state at or before that time", and `release-workflows` asked for that repeat. No option overrides either.

**Cause.** By reading: the repeat plans the old cut before it writes a settlement (`crates/cli/src/operator/backup/shard_restore.rs`), and `settle_shard`
(`crates/engine/src/backup/shard_restore.rs`) needs one. Nothing retains the cut of an unsettled restore.

**Fix.** If all named shards are filled and their cut cannot be planned, the command stores a settlement without it. That keeps the messages and holds of an earlier run, and the report lists the cut under "could not be checked".
Retaining the cut was rejected: `--discard-history` must end it, and the other shards' states are needed too.

**Cost.** That report has no list of sessions, and the objects of sessions that were deleted before the cut stay until the lost history is discarded.

**Test.** `interrupted_command_continues_after_its_cut_has_been_discarded` in `examples/ledger/tests/ledger/shard_restore/records.rs`.
