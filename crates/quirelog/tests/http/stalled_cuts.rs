//! A restore of the latest state while one shard's backup ends before the others'.

use std::sync::atomic::Ordering;

use quirelog_backup::{Bucket, MAX_OMITTED_DURATION_MS, RestorePlan};
use quirelog_format::{ClusterId, ShardId};
use quirelog_protocol::control::ClusterSettings;
use quirelog_state::MemoryStore;

use crate::backup_fixture::{BackupCluster, LIST_SQL};
use crate::harness::wait_until;

/// Commits "1", stops the other shard, and commits `later_values` after `outage_ms`.
async fn commit_during_shard_outage(outage_ms: u64, later_values: &[&str]) -> BackupCluster {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.wait_for_backup().await;
    *backup.cluster.nodes[0].link.unavailable_shard.lock() = Some(ShardId(1 - backup.shard.0));
    let wait_for_later_cut = async || {
        let time_ms = backup.take_time_ms().await;
        wait_until(async || backup.fetch_status().await.ranges_ms.last().unwrap().1 > time_ms).await;
    };
    wait_for_later_cut().await;
    backup.cluster.clock.offset_ms.fetch_add(outage_ms, Ordering::Relaxed);
    backup.insert_values(later_values).await;
    wait_for_later_cut().await;
    backup
}

async fn plan_latest_restore(backup: &BackupCluster) -> quirelog_backup::Result<RestorePlan> {
    let source = backup.cluster.store.get_settings();
    let settings = ClusterSettings { cluster_id: ClusterId(source.cluster_id.0 + 1), ..source };
    let bucket = Bucket::new(backup.cluster.bulk.clone());
    RestorePlan::create_for_cluster(&bucket, source.cluster_id, None, &MemoryStore::new(settings), settings).await
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_refuses_to_omit_the_steps_of_a_healthy_shard_until_the_operator_names_the_time() {
    let backup = commit_during_shard_outage(2 * MAX_OMITTED_DURATION_MS, &["2", "3"]).await;
    let error = plan_latest_restore(&backup).await.map(|plan| plan.point).unwrap_err().to_string();
    for expected_text in [&format!("shard {} ends there", ShardId(1 - backup.shard.0)), "(\"a\")", "with 2 steps"] {
        assert!(error.contains(expected_text), "{error}");
    }
    let time = error.split_once("--at ").unwrap().1.split(' ').next().unwrap();
    let target = backup.restore_into_new_cluster(quirelog_engine::clock::parse_time(time).unwrap()).await;
    assert_eq!(target.api.query_value("a", LIST_SQL).await, "1");
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_accepts_an_old_cut_if_no_session_has_changed_since() {
    let backup = commit_during_shard_outage(2 * MAX_OMITTED_DURATION_MS, &[]).await;
    assert_eq!(plan_latest_restore(&backup).await.unwrap().get_omitted_changes().describe(), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_counts_the_steps_of_the_last_seconds_that_it_omits() {
    let backup = commit_during_shard_outage(0, &["2", "3", "4"]).await;
    assert_eq!(backup.plan_restore(u64::MAX).await.unwrap().get_omitted_changes().step_count, 3);
}
