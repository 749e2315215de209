//! Signals that an ended workflow has refused, and that are sent again under their key.

use std::sync::atomic::Ordering;

use http::Request;
use serde_json::json;

use crate::harness::{Api, Cluster, wait_until};

const WORKFLOWS_PATH: &str = "/v1/sessions/a/workflows";
const DAY_MS: u64 = 86_400_000;
const REQUEST_IDS: [&str; 2] = ["3f2c1a9e-5b7d-4c8e-9a10-000000000001", "3f2c1a9e-5b7d-4c8e-9a10-000000000002"];

/// Returns the HTTP status.
async fn send_signal(api: &Api, workflow_id: &str, request_id: &str) -> u16 {
    let request = Request::post(format!("{}{WORKFLOWS_PATH}/{workflow_id}/signals/paid", api.url));
    let request = request.header("Idempotency-Key", "payment-1").header("Quirelog-Request-Id", request_id);
    api.client.request(request.body("".into()).unwrap()).await.unwrap().status().as_u16()
}

async fn start_script(api: &Api, workflow_id: &str) {
    let statements = json!([{"sql": "INSERT INTO postings VALUES (1)"}]);
    let steps = json!([{"statements": statements}, {"signal": "paid", "statements": statements}]);
    let body = json!({"name": "sql_script", "input": {"steps": steps}});
    api.send_bound("a", "PUT", &format!("{WORKFLOWS_PATH}/{workflow_id}"), None, body.to_string()).await.expect_ok();
}

async fn assert_final_status(api: &Api, workflow_id: &str, expected_status: &str) {
    let workflow = api.get(&format!("{WORKFLOWS_PATH}/{workflow_id}?wait_ms=50000")).await.expect_ok();
    assert_eq!(workflow["status"], expected_status);
}

/// Returns a cluster in which the cancelled workflow `first` has refused the signal.
async fn start_cluster_with_refused_signal() -> Cluster {
    let cluster = Cluster::start(2).await;
    let api = cluster.api(0);
    api.transact("a", &["CREATE TABLE postings(value)"]).await.expect_ok();
    start_script(&api, "first").await;
    api.post(&format!("{WORKFLOWS_PATH}/first/cancel"), json!({})).await.expect_ok();
    assert_final_status(&api, "first", "cancelled").await;
    for _ in 0..2 {
        assert_eq!(send_signal(&api, "first", REQUEST_IDS[0]).await, 409);
    }
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn new_request_with_the_same_key_reaches_a_replacement_workflow() {
    let cluster = start_cluster_with_refused_signal().await;
    let api = cluster.api(0);
    api.post(&format!("{WORKFLOWS_PATH}/first/signals/paid"), json!({})).await.expect_error(409, "workflow_ended");
    start_script(&api, "second").await;
    assert_eq!(send_signal(&api, "second", REQUEST_IDS[1]).await, 200);
    assert_final_status(&api, "second", "completed").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_new_request_with_the_same_key_reaches_the_next_workflow_with_that_id() {
    let cluster = start_cluster_with_refused_signal().await;
    let api = cluster.api(0);
    // This refusal outlasts the workflow.
    let request_id = "3f2c1a9e-5b7d-4c8e-9a10-000000000003";
    cluster.clock.offset_ms.store(44 * DAY_MS, Ordering::Relaxed);
    assert_eq!(send_signal(&api, "first", request_id).await, 409);
    cluster.clock.offset_ms.store(47 * DAY_MS, Ordering::Relaxed);
    wait_until(async || api.get(&format!("{WORKFLOWS_PATH}/first")).await.status == 404).await;
    start_script(&api, "first").await;
    assert_eq!(send_signal(&api, "first", request_id).await, 409);
    assert_eq!(api.query_value("a", "SELECT count(*) FROM _quirelog_workflow_inbox").await, 0);
    assert_eq!(send_signal(&api, "first", REQUEST_IDS[1]).await, 200);
    assert_final_status(&api, "first", "completed").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn late_copy_does_not_reach_a_recreated_session() {
    let cluster = start_cluster_with_refused_signal().await;
    let (api, path) = (cluster.api(0), format!("{WORKFLOWS_PATH}/first/signals/paid"));
    let fetch_sequence = async || api.get("/v1/sessions/a/sequence").await.expect_ok()["sequence"].to_string();
    let send_request = async |request_id, sequence: Option<&str>| {
        let mut headers = vec![("Idempotency-Key", "payment-1"), ("Quirelog-Request-Id", request_id)];
        headers.extend(sequence.map(|sequence| ("Quirelog-Bound-Sequence", sequence)));
        api.send_with_headers("POST", &path, &headers, "").await
    };
    let old_sequence = fetch_sequence().await;
    send_request(REQUEST_IDS[0], Some(&old_sequence)).await.expect_error(409, "workflow_ended");
    api.send("DELETE", "/v1/sessions/a", None, "").await.expect_ok();
    api.transact("a", &["CREATE TABLE postings(value)"]).await.expect_ok();
    start_script(&api, "first").await;
    wait_until(async || api.get(&format!("{WORKFLOWS_PATH}/first")).await.json()["status"] == "waiting").await;

    let lsn = api.get_status("a").await["lsn"].clone();
    send_request(REQUEST_IDS[0], None).await.expect_error(409, "idempotency_conflict");
    send_request(REQUEST_IDS[0], Some(&old_sequence)).await.expect_error(404, "session_deleted");
    assert_eq!(api.get_status("a").await["lsn"], lsn);
    send_request(REQUEST_IDS[1], Some(&fetch_sequence().await)).await.expect_ok();
    assert_final_status(&api, "first", "completed").await;
}
