//! An import without `engine_state` discards nothing that a later request could need.

use serde_json::json;

use crate::harness::{Cluster, wait_until};
use crate::restore::{export_session, import_session};

#[tokio::test(flavor = "multi_thread")]
async fn file_with_only_the_key_of_a_workflow_start_needs_a_choice() {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    let body = json!({"name": "sql_script", "input": {"steps": [{"statements": [{"sql": "CREATE TABLE items(a)"}]}]}});
    let path = "/v1/sessions/a/workflows/w";
    api.send("PUT", path, Some("start"), body.to_string()).await.expect_ok();
    wait_until(async || api.get(path).await.json()["status"] == "completed").await;
    let reply = import_session(&api, "b", "", export_session(&api, "a").await).await;
    assert!(reply.expect_error(400, "invalid_request")["detail"].as_str().unwrap().contains("idempotency keys"));
}
