//! An import without `engine_state` discards nothing that a later request could need.

use quirelog::{App, Context};
use serde_json::json;

use crate::harness::{Cluster, wait_until};
use crate::restore::{KEEP, edit_file, export_session, import_session};

#[tokio::test(flavor = "multi_thread")]
async fn file_with_only_the_key_of_a_workflow_start_needs_a_choice() {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    let body = json!({"name": "sql_script", "input": {"steps": [{"statements": [{"sql": "CREATE TABLE items(a)"}]}]}});
    let path = "/v1/sessions/a/workflows/w";
    api.send("PUT", path, Some("start"), body.to_string()).await.expect_ok();
    wait_until(async || api.get(path).await.json()["status"] == "completed").await;
    // Release 0.3.0 stored the key there.
    let sql = "UPDATE _quirelog_journal SET reply = CAST('start' AS BLOB) WHERE kind = 'workflow_start'";
    let file = edit_file(&export_session(&api, "a").await, sql);
    import_session(&api, "c", KEEP, file.clone()).await.expect_ok();
    let reply = import_session(&api, "b", "", file).await;
    assert!(reply.expect_error(400, "invalid_request")["detail"].as_str().unwrap().contains("idempotency keys"));
}

#[tokio::test(flavor = "multi_thread")]
async fn file_with_only_a_finished_workflow_or_the_receipt_of_a_message_needs_a_choice() {
    let create_app = || {
        let fail = async |_: Context, (): ()| Err::<(), _>(quirelog::Error::new("declined"));
        let call =
            async |context: Context, (): ()| context.with_session_creation().call::<()>("target", "fail", &()).await;
        App::new().workflow("fail", fail).workflow("call", call)
    };
    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    let api = cluster.api(0);
    let start = api.send("PUT", "/v1/sessions/a/workflows/w?wait_ms=50000", None, r#"{"name": "call"}"#);
    assert_eq!(start.await.expect_ok()["status"], "failed");
    // The reply leaves the outbox only after the caller has it.
    wait_until(async || api.query_value("target", "SELECT count(*) FROM _quirelog_workflow_outbox").await == 0).await;
    let file = export_session(&api, "target").await;
    for (sql, expected_text) in [
        ("DELETE FROM _quirelog_workflow_senders", "finished workflows"),
        (
            "DELETE FROM _quirelog_workflow_senders; UPDATE _quirelog_workflows SET status = 'completed'",
            "finished workflows",
        ),
        ("DELETE FROM _quirelog_workflows", "receipts of messages"),
    ] {
        let problem = import_session(&api, "b", "", edit_file(&file, sql)).await.expect_error(400, "invalid_request");
        assert!(problem["detail"].as_str().unwrap().contains(&format!("holds {expected_text}")), "{problem}");
    }
}
