**Status.** Ended by [the upgrade](../docs/upgrades.md), since nothing serves at cluster version 3 any more.

# A recovery that leaves the backup off deleted packs that the lost backup named

**Found by** an independent model tester of the backup after a forced recovery.

**How it showed.** The backup was turned on while a store node was down, and was off again after a forced recovery from that node. After a vacuum of a session with an older bulk pack,
`backup verify --at` reported that pack as missing from a state of the lost history.

**Cause.** With a retention of 0, the shard retains no dead pack. The survivor does not know that the bucket has a backup.

**Fix.** From cluster version 4, a recovered shard without a backup assumes that the lost history had one: while it has [the placeholder span](bug-recovery-expires-lost-history.md), it retains the dead packs of earlier generations.
That alone would keep deleted data for good in a cluster that never had a backup. So the archiver looks for a catalog of the lost history, in the listing and through the `latest-catalog` record, and sends `ForgetLostBackup` if there is none.
The command names the generation, so a late copy has no effect after another recovery. Packs are retained before the report, so none depends on how soon it comes.

**What remains.** At cluster version 3 a shard must release packs as the previous release does. The expected failure is `packs_of_a_lost_backup_stay_after_a_recovery_before_set_version`.

**Tests.** `packs_of_a_lost_backup_stay_after_a_recovery_that_leaves_the_backup_off` and `recovery_of_a_shard_without_any_backup_retains_no_pack` in `crates/quirelog/tests/http/erasure.rs`, and
`report_of_an_earlier_generation_releases_no_pack_of_a_lost_backup` in `crates/state/tests/state/history.rs`.

**Cost.** A command and a field of `RetentionStatus` at cluster version 4. While such a backup exists, one listing for each sweep, and the bulk objects from before the recovery stay until a purge or a new retention.
