//! Workflows that a batch or an interactive transaction starts and signals. Node 1 owns the session, and node 0 forwards.

use serde_json::{Value, json};

use crate::harness::{Api, Cluster, HttpReply};
use crate::interactive::Transaction;

const COUNT: &str = "SELECT count(*) FROM items";

/// A workflow that inserts one row after the signal `paid`.
fn build_start(id: &str) -> Value {
    let step = json!({"signal": "paid", "statements": [{"sql": "INSERT INTO items VALUES ('paid')"}]});
    json!({"id": id, "name": "sql_script", "input": {"steps": [step]}})
}

fn build_signal(id: &str) -> Value {
    json!({"id": id, "name": "paid"})
}

/// Commits one row with `workflows`.
async fn commit(api: &Api, is_interactive: bool, key: &str, workflows: Value) -> HttpReply {
    let statements = json!([{"sql": "INSERT INTO items VALUES ('invoice')"}]);
    if !is_interactive {
        let body = json!({"statements": statements, "workflows": workflows});
        return api.send("POST", "/v1/sessions/a/transactions", Some(key), body.to_string()).await;
    }
    let mut transaction = Transaction::new(api, "a", None);
    transaction.send(json!({"statements": statements})).await.expect_ok();
    transaction.key = Some(key.into());
    transaction.send(json!({"end": "commit", "workflows": workflows})).await
}

async fn wait_for_workflow(api: &Api, id: &str) -> HttpReply {
    api.get(&format!("/v1/sessions/a/workflows/{id}?wait_ms=50000")).await
}

#[tokio::test(flavor = "multi_thread")]
async fn starts_and_signals_commit_once_with_the_statements() {
    for is_interactive in [false, true] {
        let cluster = Cluster::start(2).await;
        cluster.create_ledger("a", 1).await;
        let api = cluster.api(0);
        let workflows =
            json!({"start": [build_start("first"), build_start("second")], "signal": [build_signal("first")]});
        let reply = commit(&api, is_interactive, "key-1", workflows.clone()).await.expect_ok();
        assert_eq!(wait_for_workflow(&api, "first").await.json()["status"], "completed");
        assert_eq!(commit(&api, is_interactive, "key-1", workflows).await.expect_ok(), reply);
        assert_eq!(api.query_value("a", COUNT).await, 2);

        let workflows = json!({"start": [build_start("first")], "signal": [build_signal("second")]});
        commit(&api, is_interactive, "key-2", workflows).await.expect_ok();
        assert_eq!(wait_for_workflow(&api, "second").await.json()["status"], "completed");
        assert_eq!(api.query_value("a", COUNT).await, 4);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_start_or_signal_rolls_back_everything() {
    let cluster = Cluster::start(2).await;
    cluster.create_ledger("a", 1).await;
    let api = cluster.api(0);
    let body =
        json!({"statements": [], "workflows": {"start": [build_start("ended")], "signal": [build_signal("ended")]}});
    api.send("POST", "/v1/sessions/a/transactions", Some("first"), body.to_string()).await.expect_ok();
    assert_eq!(wait_for_workflow(&api, "ended").await.json()["status"], "completed");
    let other_input = json!({"id": "ended", "name": "sql_script", "input": {"steps": []}});
    let cases = [
        (json!([{"id": "other", "name": "unknown"}]), json!([]), 400, "invalid_request"),
        (json!([build_start("")]), json!([]), 400, "invalid_request"),
        (json!([other_input]), json!([]), 409, "idempotency_conflict"),
        (json!([]), json!([build_signal("absent")]), 404, "not_found"),
        (json!([]), json!([build_signal("ended")]), 409, "workflow_ended"),
        (json!([]), json!(vec![build_signal("new"); 1_000]), 413, "limit_exceeded"),
    ];
    for (mut starts, signals, status, code) in cases {
        starts.as_array_mut().unwrap().insert(0, build_start("new"));
        for is_interactive in [false, true] {
            let reply = commit(&api, is_interactive, "key", json!({"start": starts, "signal": signals})).await;
            assert_eq!(reply.expect_error(status, code)["outcome"], "not_committed");
        }
    }
    wait_for_workflow(&api, "new").await.expect_error(404, "not_found");
    assert_eq!(api.query_value("a", COUNT).await, 1);

    let changed = json!({"statements": [], "workflows": {"start": [build_start("ended")]}});
    let reply = api.send("POST", "/v1/sessions/a/transactions", Some("first"), changed.to_string()).await;
    reply.expect_error(409, "idempotency_conflict");
    api.post("/v1/sessions/a/query", changed).await.expect_error(400, "invalid_request");
}

#[tokio::test(flavor = "multi_thread")]
async fn next_owner_runs_a_workflow_whose_start_committed_just_before_a_crash() {
    let mut cluster = Cluster::start(2).await;
    cluster.create_ledger("a", 1).await;
    let api = cluster.api(0);
    commit(&api, true, "key", json!({"start": [build_start("w")], "signal": [build_signal("w")]})).await.expect_ok();
    cluster.crash_node(1);
    assert_eq!(wait_for_workflow(&api, "w").await.json()["status"], "completed");
    assert_eq!(api.query_value("a", COUNT).await, 2);
}
