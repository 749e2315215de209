**Status.** Ended by [the upgrade](../docs/upgrades.md), since nothing serves at cluster version 3 any more.

# A purge completed while a replica was down

**Found by** an independent model tester of the operator's tools.

**How it showed.** A small deleted session with a snapshot was purged while a store node was down, and the count of pending purges reached 0. After a forced recovery from that node, the snapshot returned the rows.

**Cause.** A purge waited for the replicas only through its entries on the garbage list, which the leader withholds until every member has synced them. A session without bulk packs had none.

**Fix.** From cluster version 4, each requested purge ends by putting an unused pack id on the garbage list, and is pending until the collector has removed it. The segments are still erased while a replica is down.
A forced recovery can lose a purge that is pending, like any other command, so its steps now say to repeat those.

**Test.** `purge_without_bulk_objects_is_pending_while_a_replica_lags` in `crates/quirelog/tests/http/erasure.rs`.

**Cost.** One DELETE and about 2 s for each purge. While a replica is down, the purges of small sessions also count towards the shard's limit of 1,024 pending ones.

**Still open** at cluster version 3, where replicas of 0.2.0 must apply a purge in the same way. `recovery_undoes_no_complete_purge_before_set_version` is expected to fail.
