//! What a restore of the cluster takes from the bucket besides the sessions, and what tells two restores apart.

use std::sync::Arc;

use object_store::ObjectStoreExt;
use object_store::path::Path;
use quirelog::App;
use quirelog_format::ClusterId;
use quirelog_protocol::control::ClusterSettings;
use quirelog_state::MemoryStore;
use serde_json::{Value, json};

use crate::backup_fixture::{BackupCluster, LIST_SQL};
use crate::harness::{Cluster, wait_until};

/// Returns the newest copy of the registered migrations.
async fn register_two_revisions(backup: &BackupCluster) -> Path {
    let migrations = [
        json!({"version": 1, "sql": "CREATE TABLE items(value)"}),
        json!({"version": 2, "sql": "UPDATE items SET value = value * 100"}),
    ];
    let mut paths = Vec::new();
    for count in 1..=migrations.len() {
        let (body, old_path_count) = (json!({"migrations": migrations[..count]}), paths.len());
        backup.api.send("PUT", "/v1/migrations", None, body.to_string()).await.expect_ok();
        wait_until(async || {
            paths = backup.list_all_paths().await;
            paths.retain(|path| path.as_ref().contains("/meta/migrations/"));
            paths.len() > old_path_count
        })
        .await;
    }
    backup.wait_for_backup().await;
    assert_eq!(backup.list_problems().await, [] as [String; 0]);
    paths.pop().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn verification_reports_damaged_migrations() {
    let backup = BackupCluster::start().await;
    let path = register_two_revisions(&backup).await;
    let mut bytes = backup.cluster.bulk.get(&path).await.unwrap().bytes().await.unwrap().to_vec();
    let index = bytes.len() / 2;
    bytes[index] ^= 1;
    backup.cluster.bulk.put(&path, bytes.into()).await.unwrap();
    assert!(!backup.list_problems().await.is_empty(), "the damaged migrations were not reported");
}

#[tokio::test(flavor = "multi_thread")]
async fn verification_reports_missing_migrations() {
    let backup = BackupCluster::start().await;
    backup.cluster.bulk.delete(&register_two_revisions(&backup).await).await.unwrap();
    assert!(!backup.list_problems().await.is_empty(), "the missing migrations were not reported");

    let restored = backup.restore_into_new_cluster(u64::MAX).await;
    let list = restored.api.get("/v1/migrations").await.expect_ok();
    assert_eq!(list["migrations"].as_array().unwrap().len(), 2, "{list}");
}

#[tokio::test(flavor = "multi_thread")]
async fn each_restore_of_a_backup_has_its_own_timeline() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.wait_for_backup().await;
    let (source, plan) = (&backup.cluster, backup.plan_restore(u64::MAX).await.unwrap());
    let mut timelines = Vec::new();
    for offset in 1..=2 {
        let settings = source.store.get_settings();
        let settings = ClusterSettings { cluster_id: ClusterId(settings.cluster_id.0 + offset), ..settings };
        let store = Arc::new(MemoryStore::new(settings));
        plan.restore_cluster(&*store, settings, &|_| {}).await.unwrap();
        let mut cluster = Cluster { nodes: Vec::new(), store, bulk: source.bulk.clone(), clock: source.clock.clone() };
        cluster.add_node("server-0", App::new(), |_| {}).await;
        timelines.push(cluster.api(0).query("a", LIST_SQL).await.expect_ok()["timeline"].take());
    }
    assert!(!timelines.contains(&Value::Null));
    assert_ne!(timelines[0], timelines[1], "two restored clusters have one timeline");
}
