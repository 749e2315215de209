# A restore after a forced recovery deleted the backup of the lost steps

**Found by** an independent model reviewer of the [retention of a lost backup](bug-recovery-expires-lost-history.md).

**How it showed.** A store node was down during a restore, and was later the only survivor. The operator repeated the restore. A snapshot at a time of the lost steps was `not_found`, and their base was deleted within seconds.

**Cause.** A restore dropped all spans, so that the empty shard's history would not pass for its backup. That included the span that retains a lost history.

**Fix.** From cluster version 4, a restore replaces the spans with a placeholder if the oldest is from an earlier generation. At version 3 the lost history [expires early](bug-recovery-expires-lost-history.md) in any case.

**Test.** `restore_after_a_forced_recovery_lets_the_lost_history_expire_only_after_the_retention` in `crates/state/tests/state/history.rs`.

**Cost.** If the recovered shard did not await a restore, its empty history stays for one retention too. It is the newest cut in the bucket until the restored shard has a complete base.
