//! Lookups in the backup of a shard whose survivor had missed a change of the retention.

use quirelog_backup::submit_command;
use quirelog_protocol::shard::{ArchiveCommand, Cut};

use crate::backup_fixture::{BackupCluster, DAY_MS};
use crate::harness::wait_until;

/// Inserts `value` once `a` is open again after a forced recovery, and returns the LSN.
pub async fn insert_after_recovery(backup: &BackupCluster, value: &str) -> u64 {
    let sql = format!("INSERT INTO items VALUES ('{value}')");
    wait_until(async || backup.api.transact("a", &["SELECT count(*) FROM items"]).await.status == 200).await;
    backup.api.transact("a", &[&sql]).await.expect_ok()["lsn"].as_u64().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn lsn_selects_no_lost_step_after_a_cut_that_the_recovered_shard_did_not_record() {
    let backup = BackupCluster::start().await;
    let store = &backup.cluster.store;
    backup.set_retention(0).await;
    backup.insert_values(&["1"]).await;
    let survivor = store.copy_shard(backup.shard);
    backup.set_retention(8 * DAY_MS).await;
    backup.wait_for_backup().await;
    let lost_lsn = backup.insert_values(&["lost"; 3]).await;
    backup.wait_for_backup().await;
    let lost_number = backup.fetch_status().await.announced.number;
    store.recover_shard(backup.shard, survivor);
    let lsn = insert_after_recovery(&backup, "2").await;
    assert!(lsn <= lost_lsn);
    backup.insert_values(&["3"]).await;
    // A shard marks the cuts of the others although its own backup is off.
    let cut = Cut { number: lost_number + 1, time_ms: backup.take_time_ms().await };
    for command in [ArchiveCommand::AnnounceCut(cut), ArchiveCommand::MarkCut(cut)] {
        submit_command(&**store, backup.shard, command).await.unwrap();
    }
    backup.set_retention(8 * DAY_MS).await;
    backup.wait_for_backup().await;
    assert_eq!(backup.list_values_at_lsn(lsn).await, "not_found");
    assert_eq!(backup.list_problems().await, [] as [String; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_that_a_lost_history_turned_off_and_on_is_retained_and_gives_no_lsn_a_lost_step() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.wait_for_backup().await;
    let survivor = backup.cluster.store.copy_shard(backup.shard);
    backup.set_retention(0).await;
    wait_until(async || backup.list_paths("segments").await.is_empty()).await;
    backup.set_retention(8 * DAY_MS).await;
    backup.wait_for_backup().await;
    let lost_lsn = backup.insert_values(&["lost"; 3]).await;
    backup.wait_for_backup().await;
    let time_ms = backup.take_time_ms().await;
    backup.wait_for_backup().await;
    backup.cluster.store.recover_shard(backup.shard, survivor);
    backup.wait_for_backup().await;
    let lsn = insert_after_recovery(&backup, "2").await;
    assert!(lsn <= lost_lsn);
    backup.insert_values(&["3"]).await;
    backup.advance_to_next_base(3 * DAY_MS).await;
    assert_eq!(backup.list_values_at_lsn(lsn).await, "1,2");
    assert_eq!(backup.list_values_at_time(time_ms).await, "1,lost,lost,lost");
    assert_eq!(backup.list_problems().await, [] as [String; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn longer_retention_that_is_set_again_after_a_recovery_keeps_the_lost_steps() {
    let backup = BackupCluster::start().await;
    backup.set_retention(DAY_MS).await;
    backup.insert_values(&["1"]).await;
    backup.wait_for_backup().await;
    let survivor = backup.cluster.store.copy_shard(backup.shard);
    backup.set_retention(30 * DAY_MS).await;
    backup.insert_values(&["lost"]).await;
    backup.wait_for_backup().await;
    let time_ms = backup.take_time_ms().await;
    backup.wait_for_backup().await;
    backup.advance_to_next_base(10 * DAY_MS).await;
    backup.cluster.store.recover_shard(backup.shard, survivor);
    backup.wait_for_backup().await;
    let now_ms = backup.take_time_ms().await;
    wait_until(async || backup.fetch_status().await.next_expiry_ms.is_some_and(|expiry_ms| expiry_ms > now_ms)).await;
    backup.set_retention(30 * DAY_MS).await;
    backup.advance_to_next_base(10 * DAY_MS).await;
    assert_eq!(backup.list_values_at_time(time_ms).await, "1,lost");
}
