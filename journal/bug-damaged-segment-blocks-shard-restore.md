# A damaged segment leaves a lost shard unrestorable

**Status.** Open.

**Found by** an independent model tester of the operator's tools.

**Symptom.** One bit of a session's record was flipped in a recent segment. The dry run of `restore-shard` passed. With `--accept-data-loss` the command founded the shard and
failed on the checksum, as did each repeat. An intact cut was 2 s older, but every other `--at` was refused with "repeat its options". The shard's sessions answered 503, and the
whole backup stayed in the state `restoring`. A mistyped `--at` cannot be corrected either. The earlier `--at` works in a first run.

**Cause.** By reading: the plan reads only the segments' indexes. `crates/backup/src/restore/in_place.rs` and `begin_restore` (`crates/state/src/shard/archive/restore.rs`) keep the
first restore point, even while the shard has served nothing.

**Not fixed.** Not yet attempted. A shard that has served nothing could accept another point.

**Test.** `known_issue_earlier_cut_is_restored_after_a_damaged_segment_has_failed_the_command` in `examples/ledger/tests/ledger/shard_restore/known_issues.rs`.
