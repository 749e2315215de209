//! Signals that a failed workflow has ignored, and that are sent again under their key.

use http::Request;
use serde_json::json;

use crate::harness::{Api, Cluster};
use crate::incarnations::displace_recent_keys;

const WORKFLOWS_PATH: &str = "/v1/sessions/a/workflows";
const REQUEST_IDS: [&str; 2] = ["3f2c1a9e-5b7d-4c8e-9a10-000000000001", "3f2c1a9e-5b7d-4c8e-9a10-000000000002"];

/// Returns the HTTP status.
async fn send_signal(api: &Api, workflow_id: &str, request_id: &str) -> u16 {
    let request = Request::post(format!("{}{WORKFLOWS_PATH}/{workflow_id}/signals/paid", api.url));
    let request = request.header("Idempotency-Key", "payment-1").header("Quirelog-Request-Id", request_id);
    api.client.request(request.body("".into()).unwrap()).await.unwrap().status().as_u16()
}

/// The workflow fails unless the table `postings` exists.
async fn start_script(api: &Api, workflow_id: &str) {
    let statements = json!([{"sql": "INSERT INTO postings VALUES (1)"}]);
    let steps = json!([{"statements": statements}, {"signal": "paid", "statements": statements}]);
    let body = json!({"name": "sql_script", "input": {"steps": steps}});
    api.send("PUT", &format!("{WORKFLOWS_PATH}/{workflow_id}"), None, body.to_string()).await.expect_ok();
}

async fn assert_final_status(api: &Api, workflow_id: &str, expected_status: &str) {
    let workflow = api.get(&format!("{WORKFLOWS_PATH}/{workflow_id}?wait_ms=50000")).await.expect_ok();
    assert_eq!(workflow["status"], expected_status);
}

/// Returns a cluster in which `first` has ignored the signal, and the cause of its failure is repaired.
async fn start_cluster_with_ignored_signal() -> Cluster {
    let cluster = Cluster::start(2).await;
    let api = cluster.api(0);
    cluster.create_ledger("a", 1).await;
    start_script(&api, "first").await;
    assert_final_status(&api, "first", "failed").await;
    for _ in 0..2 {
        assert_eq!(send_signal(&api, "first", REQUEST_IDS[0]).await, 200);
    }
    api.transact("a", &["CREATE TABLE postings(value)"]).await.expect_ok();
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn new_call_reaches_the_retried_workflow_and_a_delayed_duplicate_does_not() {
    let cluster = start_cluster_with_ignored_signal().await;
    let api = cluster.api(0);
    api.post(&format!("{WORKFLOWS_PATH}/first/retry"), json!({})).await.expect_ok();
    assert_eq!(send_signal(&api, "first", REQUEST_IDS[0]).await, 409);
    assert_eq!(api.query_value("a", "SELECT count(*) FROM _quirelog_workflow_inbox").await, 0);
    assert_eq!(send_signal(&api, "first", REQUEST_IDS[1]).await, 200);
    assert_final_status(&api, "first", "completed").await;
    assert_eq!(api.query_value("a", "SELECT count(*) FROM postings").await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn new_call_reaches_a_replacement_workflow() {
    let cluster = start_cluster_with_ignored_signal().await;
    let api = cluster.api(0);
    start_script(&api, "second").await;
    assert_eq!(send_signal(&api, "second", REQUEST_IDS[1]).await, 200);
    assert_final_status(&api, "second", "completed").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn delayed_duplicate_does_not_reach_a_recreated_session() {
    let cluster = start_cluster_with_ignored_signal().await;
    let api = cluster.api(0);
    api.send("DELETE", "/v1/sessions/a", None, "").await.expect_ok();
    api.transact("a", &["CREATE TABLE postings(value)"]).await.expect_ok();
    start_script(&api, "first").await;
    assert_eq!(send_signal(&api, "first", REQUEST_IDS[0]).await, 409);
    assert_eq!(send_signal(&api, "first", REQUEST_IDS[1]).await, 200);
    assert_final_status(&api, "first", "completed").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn random_request_id_is_accepted_although_a_delete_recorded_only_the_last_keys() {
    let cluster = start_cluster_with_ignored_signal().await;
    let api = cluster.api(0);
    displace_recent_keys(&api).await;
    api.send("DELETE", "/v1/sessions/a", None, "").await.expect_ok();
    api.transact("a", &["CREATE TABLE postings(value)"]).await.expect_ok();
    start_script(&api, "first").await;
    let request = Request::post(format!("{}{WORKFLOWS_PATH}/first/signals/paid", api.url));
    let request = request.header("Idempotency-Key", uuid::Uuid::now_v7().to_string());
    let request = request.header("Quirelog-Request-Id", REQUEST_IDS[1]).body("".into()).unwrap();
    assert_eq!(api.client.request(request).await.unwrap().status(), 200);
    assert_final_status(&api, "first", "completed").await;
}

/// Version 0.2.0 answers a repeat with 200 only if the recorded hash is that of an applied request.
#[tokio::test(flavor = "multi_thread")]
async fn cancellation_that_a_cancelled_workflow_ignores_has_the_hash_of_an_applied_one() {
    let cluster = start_cluster_with_ignored_signal().await;
    let api = cluster.api(0);
    start_script(&api, "second").await;
    for key in ["cancel-1", "cancel-2"] {
        api.send("POST", &format!("{WORKFLOWS_PATH}/second/cancel"), Some(key), "{}").await.expect_ok();
        assert_final_status(&api, "second", "cancelled").await;
    }
    let sql =
        "SELECT count(*) || ' ' || count(DISTINCT request_hash) FROM _quirelog_journal WHERE name LIKE 'cancel-_'";
    assert_eq!(api.query_value("a", sql).await, "2 1");
}
