//! Expected failures of the backup, its restores and erasure.

use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::path::Path;
use quirelog::{App, Context};
use quirelog_format::{ClusterId, SessionId};
use quirelog_protocol::control::ClusterSettings;
use quirelog_state::MemoryStore;
use serde_json::{Value, json};

use crate::backup_fixture::{BackupCluster, LIST_SQL};
use crate::harness::{Cluster, wait_until};
use crate::recovered_history::insert_after_recovery;
use crate::restore::export_session;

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

/// See `journal/bug-verify-ignores-migrations-and-restore-records.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the damaged migrations were not reported")]
async fn known_issue_verification_reports_damaged_migrations() {
    let backup = BackupCluster::start().await;
    let path = register_two_revisions(&backup).await;
    let mut bytes = backup.cluster.bulk.get(&path).await.unwrap().bytes().await.unwrap().to_vec();
    let index = bytes.len() / 2;
    bytes[index] ^= 1;
    backup.cluster.bulk.put(&path, bytes.into()).await.unwrap();
    assert!(!backup.list_problems().await.is_empty(), "the damaged migrations were not reported");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the missing migrations were not reported")]
async fn known_issue_verification_reports_missing_migrations() {
    let backup = BackupCluster::start().await;
    backup.cluster.bulk.delete(&register_two_revisions(&backup).await).await.unwrap();
    assert!(!backup.list_problems().await.is_empty(), "the missing migrations were not reported");
}

/// See `journal/bug-recovery-discards-backup-queue.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the backup lacks a step that the survivor had queued")]
async fn known_issue_forced_recovery_uploads_the_queue_of_its_survivor() {
    let mut backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.wait_for_backup().await;
    backup.cluster.bulk.config_mut(|config| config.wait_put_per_call = Duration::from_secs(3_600));
    let queued_lsn = backup.insert_values(&["2"]).await;
    backup.insert_values(&["3"]).await;
    let survivor = backup.cluster.store.copy_shard(backup.shard);
    let link = Arc::downgrade(&backup.cluster.nodes[0].link);
    backup.cluster.crash_node(0);
    wait_until(async || link.strong_count() == 0).await;
    backup.cluster.store.recover_shard(backup.shard, survivor);
    backup.cluster.bulk.config_mut(|config| config.wait_put_per_call = Duration::ZERO);
    backup.cluster.add_node("server-0", App::new(), |config| config.backup_interval = Duration::from_millis(25)).await;
    backup.api = backup.cluster.api(backup.cluster.nodes.len() - 1);
    backup.wait_for_backup().await;
    let later_lsn = insert_after_recovery(&backup, "4").await;
    backup.wait_for_backup().await;
    assert_eq!(backup.list_values_at_lsn(later_lsn).await, "1,2,3,4");
    let values = backup.list_values_at_lsn(queued_lsn).await;
    assert_ne!(values, "not_found", "the backup lacks a step that the survivor had queued");
    assert_eq!(values, "1,2");
}

/// See `journal/bug-forced-recovery-loses-and-repeats-messages.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the message of a lost step was not delivered again")]
async fn known_issue_forced_recovery_delivers_the_message_of_a_lost_step_again() {
    let post = async |context: Context, item: String| {
        context.transact("post", |db| Ok(db.execute("INSERT INTO items VALUES (?1)", [&item])?)).await
    };
    let send = async |context: Context, item: String| context.send("a", "post", &item).await;
    let backup = BackupCluster::start_app(1, || App::new().workflow("post", post).workflow("send", send), |_| {}).await;
    let (api, store) = (&backup.api, &backup.cluster.store);
    let is_in_other_shard =
        |id: &String| SessionId::new(id).unwrap().slot().shard(store.get_settings().shard_count) != backup.shard;
    let sender = (0..).map(|index| format!("sender-{index}")).find(is_in_other_shard).unwrap();
    let deliver_item = async |item: &str| {
        let (path, body) = (format!("/v1/sessions/{sender}/workflows/{item}"), json!({"name": "send", "input": item}));
        api.send_bound(&sender, "PUT", &path, None, body.to_string()).await.expect_ok();
        let count_sql = format!("SELECT count(*) FROM items WHERE value = '{item}'");
        wait_until(async || api.query_value("a", &count_sql).await == 1).await;
        wait_until(async || api.query_value(&sender, "SELECT count(*) FROM _quirelog_workflow_outbox").await == 0)
            .await;
    };
    backup.insert_values(&["1"]).await;
    backup.wait_for_backup().await;
    let survivor = store.copy_shard(backup.shard);
    deliver_item("2").await;
    backup.wait_for_backup().await;
    store.recover_shard(backup.shard, survivor);
    backup.wait_for_backup().await;
    insert_after_recovery(&backup, "3").await;
    // The messages of one sender arrive in order.
    deliver_item("4").await;
    let count = api.query_value("a", "SELECT count(*) FROM items WHERE value = '2'").await;
    assert_ne!(count, 0, "the message of a lost step was not delivered again");
}

/// See `journal/bug-two-restores-share-a-timeline.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "two restored clusters have one timeline")]
async fn known_issue_each_restore_of_a_backup_has_its_own_timeline() {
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

/// See `journal/bug-session-restore-refuses-recent-state.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "older than the --retention")]
async fn known_issue_first_state_of_a_vacuumed_clone_can_be_restored() {
    let backup = BackupCluster::start().await;
    let api = &backup.api;
    api.transact("template", &["CREATE TABLE items AS SELECT 'first' AS value"]).await.expect_ok();
    api.post("/v1/sessions/template/clone", json!({"target": "a"})).await.expect_ok();
    api.run_maintenance("a", "vacuum").await;
    api.transact("a", &["DELETE FROM items"]).await.expect_ok();
    backup.wait_for_backup().await;
    api.post("/v1/sessions/a/restore", json!({"lsn": 1})).await.expect_ok();
    assert_eq!(api.query_value("a", LIST_SQL).await, "first");
}

/// See `journal/bug-deleted-rows-stay-in-journal-replies.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the export has the returned row")]
async fn known_issue_export_lacks_a_deleted_row_that_a_step_has_returned() {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    let inserts = [
        "CREATE TABLE items(value)",
        "INSERT INTO items VALUES ('plain-secret')",
        "INSERT INTO items VALUES ('returned-secret') RETURNING value",
    ];
    api.transact_with_key("a", "key", &inserts).await.expect_ok();
    api.transact("a", &["DELETE FROM items"]).await.expect_ok();
    api.run_maintenance("a", "vacuum").await;
    let export = export_session(&api, "a").await;
    let text = String::from_utf8_lossy(&export);
    assert!(!text.contains("plain-secret"));
    assert!(!text.contains("returned-secret"), "the export has the returned row");
}
