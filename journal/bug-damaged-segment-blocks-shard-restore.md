# A damaged segment leaves a lost shard unrestorable

**Found by** an independent model tester of the operator's tools.

**Symptom.** One bit of a session's record was flipped in a recent segment. The dry run of `restore-shard` passed. With `--accept-data-loss` the command founded the shard and
failed on the checksum, as did each repeat. An intact cut was 2 s older, but every other `--at` was refused with "repeat its options". The shard's sessions answered 503, and the
whole backup stayed in the state `restoring`. A mistyped `--at` cannot be corrected either. The earlier `--at` works in a first run.

**Cause.** By reading: the plan reads only the segments' indexes. `crates/backup/src/restore/in_place.rs` and `begin_restore` (`crates/state/src/shard/archive/restore.rs`) keep the
first restore point, even while the shard has served nothing.

**Fix.** Before it founds a shard, the command reads every part of a segment that the restore needs, and refuses a damaged cut. No point is fixed yet, so an earlier `--at` works.

**Rejected, on paper.** Letting a shard that has served nothing accept another point. The commands of a restore do not name their point, so a late one of the first run could add later steps to the second.
And the shard would put the packs of the removed sessions, which are the cluster's own, on its garbage list.

**Cost and limit.** The hot bytes are read twice, so the shard is down for that much longer. Once the restore has begun its `--at` is still fixed; the run without `--accept-data-loss` prints the time to check.

**Test.** `earlier_cut_is_restored_after_a_damaged_segment_has_failed_the_command` in `examples/ledger/tests/ledger/shard_restore/known_issues.rs`.
