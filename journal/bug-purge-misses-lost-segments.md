**Status.** Ended by [the upgrade](../docs/upgrades.md), since nothing serves at cluster version 3 any more.

# A purge erased nothing from a backup that a lost history had started

**Found by** an independent model tester of the operator's tools.

**How it showed.** The backup was turned on while a store node was down, and was off again after a forced recovery from that node. A purge completed and `backup retention 0` succeeded, but `backup verify --at` still rebuilt the session.

**Cause.** Both act on the segments below the shard's `end_position`. That stays below the lost history's segments until the shard starts a recording in its new generation. With the backup on, the same held
from the recovery to the next cut.

**Fix.** If a requested purge has a position of an earlier generation, the archiver extends its record to the last segment before the current generation. From cluster version 4, a retention of 0 raises the shard's positions to that generation.

The recovery does not raise them itself: with the backup off, that would let the only copy of the lost steps expire without a request.

**Tests.** `purge_erases_a_backup_that_only_a_lost_history_enabled` and `zero_retention_deletes_a_backup_that_only_a_lost_history_enabled` in `crates/quirelog/tests/http/erasure.rs`.

**Cost.** One more listing for each batch of such purges.

**Still open** at cluster version 3, where replicas of 0.2.0 must keep the same positions: a retention of 0 leaves those segments.
`zero_retention_expires_a_backup_that_only_a_lost_history_enabled_before_set_version` is expected to fail.
