//! Workflows and their messages in a database that is at its size limit.

use std::sync::atomic::Ordering;

use quirelog::workflow::race;
use quirelog::{App, Context};
use serde_json::{Value, json};

use crate::harness::{Api, Cluster, build_statements, wait_until};

const MAX_DATABASE_SIZE_BYTES: u64 = 256 << 10;

fn create_app() -> App {
    let call = async |context: Context, script: Value| {
        context.with_session_creation().call::<Value>("callee", "sql_script", &script).await
    };
    let send = async |context: Context, script: Value| {
        context.with_session_creation().send("caller", "sql_script", &script).await
    };
    App::new().workflow("call", call).workflow("send", send)
}

async fn start_cluster() -> Cluster {
    Cluster::start_app(1, create_app, |config| config.limits.sqlite.max_database_size_bytes = MAX_DATABASE_SIZE_BYTES)
        .await
}

async fn start_workflow(api: &Api, session: &str, id: &str, name: &str, steps: Value) {
    let (path, body) =
        (format!("/v1/sessions/{session}/workflows/{id}"), json!({"name": name, "input": {"steps": steps}}));
    api.send("PUT", &path, None, body.to_string()).await.expect_ok();
    wait_until(async || api.get(&path).await.expect_ok()["status"] != "running").await;
}

async fn fill_database(api: &Api, session: &str) {
    api.transact(session, &["CREATE TABLE padding(value)"]).await.expect_ok();
    wait_until(async || api.transact(session, &["INSERT INTO padding VALUES (randomblob(3000))"]).await.status == 413)
        .await;
}

async fn find_callee_path(api: &Api) -> String {
    wait_until(async || api.get("/v1/sessions/callee/workflows").await.json()["workflows"][0].is_object()).await;
    let workflows = api.get("/v1/sessions/callee/workflows").await.expect_ok();
    format!("/v1/sessions/callee/workflows/{}", workflows["workflows"][0]["id"].as_str().unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn reply_is_not_blocked_by_a_start_at_the_size_limit() {
    let cluster = start_cluster().await;
    let api = cluster.api(0);
    start_workflow(&api, "caller", "w", "call", json!([{"signal": "go"}])).await;
    let callee_path = find_callee_path(&api).await;
    fill_database(&api, "caller").await;
    start_workflow(&api, "callee", "sender", "send", json!([{"name": "x".repeat(9_000)}])).await;
    api.post(&format!("{callee_path}/signals/go"), Value::Null).await.expect_ok();
    assert_eq!(api.get("/v1/sessions/caller/workflows/w?wait_ms=20000").await.expect_ok()["status"], "completed");
}

#[tokio::test(flavor = "multi_thread")]
async fn records_of_the_engine_fail_no_step_cancellation_or_retry_at_the_size_limit() {
    const STEP_COUNT: usize = 200;
    let cluster = start_cluster().await;
    let api = cluster.api(0);
    api.transact("a", &["CREATE TABLE counter AS SELECT 1000 AS value"]).await.expect_ok();
    let mut steps = vec![build_statements(&["UPDATE counter SET value = value + 1"]); STEP_COUNT];
    steps[0]["sleep_ms"] = json!(3_600_000);
    steps.push(build_statements(&["INSERT INTO padding VALUES (randomblob(30000))"]));
    start_workflow(&api, "a", "w", "sql_script", json!(steps)).await;
    for index in 0..50 {
        start_workflow(&api, "a", &format!("other-{index}"), "sql_script", json!([{"signal": "go"}])).await;
    }
    fill_database(&api, "a").await;
    cluster.clock.offset_ms.store(3_600_000, Ordering::Relaxed);

    let mut workflow = api.get("/v1/sessions/a/workflows/w?wait_ms=50000").await.expect_ok();
    assert_eq!(api.query_value("a", "SELECT value FROM counter").await, 1_000 + STEP_COUNT);
    for index in 0..50 {
        assert!(workflow["error"].as_str().unwrap().contains("size limit"), "{workflow}");
        api.post(&format!("/v1/sessions/a/workflows/other-{index}/cancel?force=true"), Value::Null).await.expect_ok();
        workflow = api.post("/v1/sessions/a/workflows/w/retry?wait_ms=50000", Value::Null).await.expect_ok();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn workflows_with_suspended_attempts_leave_memory_for_a_backlog() {
    const ORDER_COUNT: usize = 2_100;
    let order_stock = async |context: Context, (): ()| {
        let has_begun = tokio::sync::Notify::new();
        let mut loser = std::pin::pin!(context.run("slow", async |_| {
            has_begun.notify_one();
            std::future::pending::<quirelog::Result<()>>().await
        }));
        let winner = context.run("fast", async |_| {
            has_begun.notified().await;
            Ok(())
        });
        race(&mut loser, winner).await;
        context.wait_for_signal::<()>("delivered").await
    };
    let cluster = Cluster::start_app(1, || App::new().workflow("order_stock", order_stock), |_| {}).await;
    let api = cluster.api(0);
    for first_index in (0..ORDER_COUNT).step_by(300) {
        let build_start = |index: usize| json!({"id": index.to_string(), "name": "order_stock"});
        let starts = Vec::from_iter((first_index..first_index + 300).map(build_start));
        api.post("/v1/sessions/a/transactions", json!({"statements": [], "workflows": {"start": starts}}))
            .await
            .expect_ok();
    }
    let list_running = async || api.get("/v1/sessions/a/workflows?status=running&limit=1").await.expect_ok();
    wait_until(async || list_running().await["workflows"] == json!([])).await;
}
