//! Expected failures of the backup, its restores and erasure.

use serde_json::json;

use crate::backup_fixture::{BackupCluster, LIST_SQL};
use crate::harness::Cluster;
use crate::restore::export_session;

#[tokio::test(flavor = "multi_thread")]
async fn first_state_of_a_vacuumed_clone_can_be_restored() {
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

/// See `journal/bug-earliest-backup-time-is-refused.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "has no complete state at or before that time")]
async fn known_issue_earliest_time_of_the_status_can_be_restored() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.wait_for_backup().await;
    let status = backup.api.get("/v1/cluster").await.expect_ok();
    let earliest_ms = quirelog_engine::clock::parse_time(status["backup"]["earliest_at"].as_str().unwrap()).unwrap();
    backup.plan_restore(earliest_ms).await.map(drop).unwrap();
}
