use serde_json::json;

use crate::harness::{Cluster, build_statements};

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_outlives_rewrites_a_failover_and_a_delete() {
    let mut cluster = Cluster::start(2).await;
    cluster.create_ledger("a", 1).await;
    let api = cluster.api(0);
    api.transact("a", &["INSERT INTO items VALUES ('old')"]).await.expect_ok();
    api.run_maintenance("a", "promote").await;
    let snapshot = cluster.api(1).send("POST", "/v1/sessions/a/snapshots", None, "").await.expect_ok();
    assert_eq!(snapshot["lsn"], 2);
    let path = format!("/v1/sessions/a/snapshots/{}", snapshot["snapshot_id"].as_str().unwrap());

    api.transact("a", &["UPDATE items SET value = 'new'"]).await.expect_ok();
    cluster.crash_node(1);
    for operation in ["checkpoint", "promote", "compact", "cleanup"] {
        api.run_maintenance("a", operation).await;
    }
    api.send("DELETE", "/v1/sessions/a", None, "").await.expect_ok();
    api.query("a", "SELECT 1").await.expect_error(404, "not_found");

    let query = async |sql| api.post(&format!("{path}/query"), build_statements(&[sql])).await;
    let reply = query("SELECT value FROM items").await;
    assert_eq!((reply.get_first_value(), &reply.json()["lsn"]), (json!("old"), &json!(2)));
    query("DELETE FROM items").await.expect_error(400, "sql_error");
    for _ in 0..2 {
        api.send("DELETE", &path, None, "").await.expect_ok();
    }
    query("SELECT value FROM items").await.expect_error(410, "snapshot_expired");
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_is_reachable_only_through_its_own_session() {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    cluster.create_ledger("a", 0).await;
    let snapshot = api.post("/v1/sessions/a/snapshots", json!({"ttl_ms": 60_000})).await.expect_ok();
    let build_path =
        |session| format!("/v1/sessions/{session}/snapshots/{}", snapshot["snapshot_id"].as_str().unwrap());
    let query =
        async |session| api.post(&format!("{}/query", build_path(session)), build_statements(&["SELECT 1"])).await;
    for other in ["b", "c", "d", "e"] {
        assert!(matches!(query(other).await.status, 404 | 410));
        api.send("DELETE", &build_path(other), None, "").await;
    }
    assert_eq!(query("a").await.get_first_value(), 1);
    api.post("/v1/sessions/b/snapshots", json!({})).await.expect_error(404, "not_found");
}
