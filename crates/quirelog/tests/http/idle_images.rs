//! A base names the image of an idle session instead of copying it.

use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::path::Path;
use quirelog_format::ClusterId;
use quirelog_protocol::control::ClusterSettings;
use quirelog_state::MemoryStore;

use crate::backup_fixture::{BackupCluster, DAY_MS, LIST_SQL};
use crate::harness::wait_until;

/// A base is due after a quarter of the fixture's retention.
const BASE_INTERVAL_MS: u64 = 2 * DAY_MS;
const VALUE: &str = "value-of-the-idle-session";

/// The session has no bulk pack, so its only objects are images.
async fn list_image_paths(backup: &BackupCluster) -> Vec<Path> {
    let mut paths = backup.list_all_paths().await;
    paths.retain(|path| path.as_ref().parse::<quirelog_format::ObjectKey>().is_ok());
    paths
}

async fn advance_bases(backup: &BackupCluster, base_count: usize) {
    for _ in 0..base_count {
        backup.advance_to_next_base(BASE_INTERVAL_MS).await;
    }
}

/// Returns the LSN of `a`, and the object of its image.
async fn start_with_idle_session() -> (BackupCluster, u64, Path) {
    let backup = BackupCluster::start().await;
    let lsn = backup.insert_values(&[VALUE]).await;
    advance_bases(&backup, 2).await;
    let [path] = list_image_paths(&backup).await.try_into().unwrap();
    (backup, lsn, path)
}

async fn has_segment_with_data(backup: &BackupCluster) -> bool {
    for path in backup.list_paths("segments").await {
        if let Ok(object) = backup.cluster.bulk.get(&path).await
            && object.bytes().await.unwrap().windows(VALUE.len()).any(|bytes| bytes == VALUE.as_bytes())
        {
            return true;
        }
    }
    false
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_session_outlives_its_segments_without_another_copy() {
    let (backup, lsn, path) = start_with_idle_session().await;
    assert!(has_segment_with_data(&backup).await);
    backup.run_in_gap(async {}).await;
    advance_bases(&backup, 5).await;
    wait_until(async || !has_segment_with_data(&backup).await).await;
    assert_eq!(list_image_paths(&backup).await, [path]);

    let time_ms = backup.take_time_ms().await;
    let next_lsn = backup.insert_values(&["2"]).await;
    advance_bases(&backup, 1).await;
    assert_eq!(backup.list_values_at_lsn(lsn).await, VALUE);
    assert_eq!(backup.list_values_at_time(time_ms).await, VALUE);
    assert_eq!(backup.list_values_at_lsn(next_lsn).await, format!("{VALUE},2"));
    assert_eq!(backup.list_problems().await, [] as [String; 0]);
    let restored = backup.restore_into_new_cluster(time_ms).await;
    assert_eq!(restored.api.query_value("a", LIST_SQL).await, VALUE);
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_adds_the_later_records_to_an_image_object() {
    let (backup, ..) = start_with_idle_session().await;
    backup.insert_values(&["2", "3"]).await;
    backup.wait_for_backup().await;
    let restored = backup.restore_into_new_cluster(u64::MAX).await;
    assert_eq!(restored.api.query_value("a", LIST_SQL).await, format!("{VALUE},2,3"));
}

#[tokio::test(flavor = "multi_thread")]
async fn change_in_a_gap_ends_the_reuse_of_an_image() {
    let (backup, ..) = start_with_idle_session().await;
    backup.run_in_gap(backup.insert_values(&["2"])).await;
    let restored = backup.restore_into_new_cluster(u64::MAX).await;
    assert_eq!(restored.api.query_value("a", LIST_SQL).await, format!("{VALUE},2"));
}

#[tokio::test(flavor = "multi_thread")]
async fn outdated_image_is_deleted_when_its_last_base_expires() {
    let (backup, lsn, path) = start_with_idle_session().await;
    backup.insert_values(&["2"]).await;
    advance_bases(&backup, 3).await;
    assert_eq!(backup.list_values_at_lsn(lsn).await, VALUE);
    assert!(list_image_paths(&backup).await.contains(&path));
    advance_bases(&backup, 3).await;
    wait_until(async || !list_image_paths(&backup).await.contains(&path)).await;
    assert_eq!(backup.list_problems().await, [] as [String; 0]);

    assert_eq!(list_image_paths(&backup).await.len(), 1);
    backup.set_retention(0).await;
    wait_until(async || list_image_paths(&backup).await.is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn deleted_session_keeps_its_image_until_a_purge() {
    let (backup, lsn, _) = start_with_idle_session().await;
    let time_ms = backup.take_time_ms().await;
    backup.delete_session().await;
    advance_bases(&backup, 1).await;
    assert_eq!(backup.list_values_at_time(time_ms).await, VALUE);

    backup.api.send("POST", "/v1/sessions/a/purge", None, "").await.expect_ok();
    wait_until(async || backup.fetch_status().await.purges.is_empty()).await;
    assert_eq!(list_image_paths(&backup).await, []);
    assert!(!has_segment_with_data(&backup).await);
    assert_eq!(backup.list_values_at_lsn(lsn).await, "not_found");
    assert_eq!(backup.list_values_at_time(time_ms).await, "not_found");
    assert_eq!(backup.list_problems().await, [] as [String; 0]);
    assert_eq!(backup.plan_restore(time_ms).await.unwrap().count_sessions(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_image_costs_only_its_session_until_that_takes_a_step() {
    let (backup, _, path) = start_with_idle_session().await;
    backup.api.transact("b", &["CREATE TABLE items(value)"]).await.expect_ok();
    backup.wait_for_backup().await;
    backup.cluster.bulk.put(&path, "damaged".into()).await.unwrap();
    let problems = backup.list_problems().await;
    assert!(!problems.is_empty() && problems.iter().all(|line| line.contains(path.as_ref())), "{problems:?}");

    let restore = async |cluster_id| {
        let settings = ClusterSettings { cluster_id: ClusterId(cluster_id), ..backup.cluster.store.get_settings() };
        let (store, plan) = (Arc::new(MemoryStore::new(settings)), backup.plan_restore(u64::MAX).await.unwrap());
        assert_eq!(plan.count_sessions(), 2);
        plan.restore_cluster(&*store, settings, &|_| {}).await.unwrap()
    };
    let omissions = restore(1_001).await;
    assert!(matches!(&omissions[..], [line] if line.starts_with("session \"a\" was left out")), "{omissions:?}");
    backup.insert_values(&["2"]).await;
    advance_bases(&backup, 1).await;
    assert_eq!(restore(1_002).await, [] as [String; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_image_is_replaced_although_its_session_stays_idle() {
    let backup = BackupCluster::start_with(|config| config.sweep_interval = Duration::from_millis(25)).await;
    backup.insert_values(&[VALUE]).await;
    advance_bases(&backup, 2).await;
    let [path] = list_image_paths(&backup).await.try_into().unwrap();
    backup.cluster.bulk.delete(&path).await.unwrap();
    assert!(!backup.list_problems().await.is_empty(), "the latest cut does not need the object");
    // A verification waits 10 s for the missing object, so it is not the condition.
    wait_until(async || {
        advance_bases(&backup, 1).await;
        !list_image_paths(&backup).await.is_empty()
    })
    .await;
    // The bases that name the lost object expire.
    advance_bases(&backup, 6).await;
    wait_until(async || backup.list_problems().await.is_empty()).await;
    let time_ms = backup.take_time_ms().await;
    let restored = backup.restore_into_new_cluster(time_ms).await;
    assert_eq!(restored.api.query_value("a", LIST_SQL).await, VALUE);
}
