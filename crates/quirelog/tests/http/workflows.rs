//! Workflows across several processes and under faults of the infrastructure.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use quirelog::workflow::join_all;
use quirelog::{App, Context};
use quirelog_format::SessionId;
use serde_json::{Value, json};

use crate::harness::{Api, Cluster, build_bulk_insert, build_statements, wait_until};

const WORKFLOW_PATH: &str = "/v1/sessions/a/workflows/script";
const INSERT: &str = "INSERT INTO items VALUES (1)";

async fn start_script(api: Api, steps: Value) -> Value {
    let body = json!({"name": "sql_script", "input": {"steps": steps}});
    api.send("PUT", WORKFLOW_PATH, None, body.to_string()).await.expect_ok()
}

async fn wait_for_script(api: Api) -> Value {
    api.get(&format!("{WORKFLOW_PATH}?wait_ms=50000")).await.expect_ok()
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_clock_prunes_no_finished_workflow_early() {
    const DAY_MS: i64 = 86_400_000;
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    cluster.clock.lead_ms.store(-50 * DAY_MS, Ordering::Relaxed);
    start_script(api.clone(), json!([])).await;
    assert_eq!(wait_for_script(api.clone()).await["status"], "completed");
    let get_wake_ms = async || {
        let status = api.get_status("a").await;
        status["wake_at"].as_str().map(|time| time.parse::<quirelog::jiff::Timestamp>().unwrap().as_millisecond())
    };
    let now_ms = quirelog::jiff::Timestamp::now().as_millisecond();
    assert!(get_wake_ms().await > Some(now_ms + 44 * DAY_MS));

    // The session is due by this clock, and must neither prune nor stay due.
    cluster.clock.lead_ms.store(50 * DAY_MS, Ordering::Relaxed);
    wait_until(async || get_wake_ms().await.is_none_or(|wake_ms| wake_ms > now_ms + 94 * DAY_MS)).await;
    api.get(WORKFLOW_PATH).await.expect_ok();
    cluster.clock.offset_ms.store(47 * DAY_MS as u64, Ordering::Relaxed);
    wait_until(async || api.get(WORKFLOW_PATH).await.status == 404).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn fast_clock_refuses_no_retry_of_a_caller_or_its_callee() {
    const DAY_MS: i64 = 86_400_000;
    let create_app = || {
        let callee = async |context: Context, (): ()| context.transact("post", |db| Ok(db.execute(INSERT, [])?)).await;
        let caller =
            async |context: Context, (): ()| context.with_session_creation().call::<usize>("b", "callee", &()).await;
        App::new().workflow("callee", callee).workflow("caller", caller)
    };
    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    let api = cluster.api(0);
    api.send("PUT", WORKFLOW_PATH, None, r#"{"name": "caller"}"#).await.expect_ok();
    assert_eq!(wait_for_script(api.clone()).await["status"], "failed");
    cluster.create_ledger("b", 0).await;

    cluster.clock.lead_ms.store(60 * DAY_MS, Ordering::Relaxed);
    api.post(&format!("{WORKFLOW_PATH}/retry"), Value::Null).await.expect_ok();
    assert_eq!(wait_for_script(api).await["output"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn consecutive_transactions_do_not_wait_for_durability() {
    let cluster = Cluster::start(1).await;
    cluster.create_ledger("a", 0).await;
    cluster.nodes[0].link.are_replies_held.send_replace(true);
    let start = tokio::spawn(start_script(cluster.api(0), json!(vec![build_statements(&[INSERT]); 10])));

    // The table, the start, ten steps and the end.
    wait_until(async || cluster.api(0).get_status("a").await["lsn"] == 13).await;
    assert!(!start.is_finished());
    cluster.nodes[0].link.are_replies_held.send_replace(false);
    start.await.unwrap();
    assert_eq!(wait_for_script(cluster.api(0)).await["status"], "completed");
}

#[tokio::test(flavor = "multi_thread")]
async fn new_owner_fires_a_timer_without_any_request() {
    let mut cluster = Cluster::start(2).await;
    cluster.create_ledger("a", 1).await;
    start_script(cluster.api(0), json!([{"sleep_ms": 3_600_000, "statements": [{"sql": INSERT}]}])).await;
    wait_until(async || cluster.api(0).get(WORKFLOW_PATH).await.json()["status"] == "waiting").await;
    let lsn = cluster.api(0).get_status("a").await["lsn"].as_u64().unwrap();
    cluster.crash_node(1);
    cluster.clock.offset_ms.store(3_600_001, Ordering::Relaxed);

    // The status route does not open the session.
    wait_until(async || cluster.api(0).get_status("a").await["lsn"] == lsn + 2).await;
    assert_eq!(cluster.api(0).query_value("a", "SELECT count(*) FROM items").await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn wait_for_a_workflow_follows_its_session_to_another_owner() {
    let cluster = Cluster::start(3).await;
    cluster.create_ledger("a", 1).await;
    start_script(cluster.api(0), json!([{"signal": "go", "statements": [{"sql": INSERT}]}])).await;
    let wait = tokio::spawn(wait_for_script(cluster.api(0)));
    cluster.move_session("a", 2).await;
    cluster.api(1).post(&format!("{WORKFLOW_PATH}/signals/go"), json!(null)).await.expect_ok();
    assert_eq!(wait.await.unwrap()["status"], "completed");
}

#[tokio::test(flavor = "multi_thread")]
async fn unreadable_page_delays_a_step_and_is_not_its_result() {
    let mut cluster = Cluster::start(2).await;
    let (api, scan) = (cluster.api(0), "SELECT sum(length(hex(value))) FROM items");
    cluster.create_ledger("a", 1).await;
    api.transact("a", &[&build_bulk_insert(10_000)]).await.expect_ok();
    api.run_maintenance("a", "promote").await;
    start_script(cluster.api(0), json!([{"signal": "go", "statements": [{"sql": scan}]}])).await;
    cluster.crash_node(1);
    let mut objects = Vec::new();
    for object in cluster.bulk.list(None).try_collect::<Vec<_>>().await.unwrap() {
        let bytes = cluster.bulk.get(&object.location).await.unwrap().bytes().await.unwrap();
        cluster.bulk.delete(&object.location).await.unwrap();
        objects.push((object.location, bytes));
    }

    api.post(&format!("{WORKFLOW_PATH}/signals/go"), json!(null)).await.expect_ok();
    assert!(api.query("a", scan).await.status >= 500);
    assert_eq!(api.get(&format!("{WORKFLOW_PATH}?wait_ms=200")).await.expect_ok()["status"], "running");
    for (location, bytes) in objects {
        cluster.bulk.put(&location, bytes.into()).await.unwrap();
    }
    assert_eq!(wait_for_script(api).await["output"]["results"][0][0]["rows"], json!([[20_000_000]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn sessions_with_failed_workflows_are_listed() {
    let cluster = Cluster::start(2).await;
    cluster.create_ledger("b", 0).await;
    start_script(cluster.api(0), json!([build_statements(&[INSERT])])).await;
    assert_eq!(wait_for_script(cluster.api(1)).await["status"], "failed");
    let sessions = cluster.api(1).get("/v1/sessions?workflows=failed").await.expect_ok()["sessions"].clone();
    assert_eq!(sessions.as_array().unwrap().iter().map(|session| &session["id"]).collect::<Vec<_>>(), ["a"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn message_leaves_only_once_its_sender_is_durable() {
    async fn send_insert(context: Context, (): ()) -> quirelog::Result<String> {
        context.with_session_creation().send("b", "sql_script", &json!({"steps": [build_statements(&[INSERT])]})).await
    }
    let cluster = Cluster::start_app(2, || App::new().workflow("send_insert", send_insert), |_| {}).await;
    cluster.create_ledger("a", 0).await;
    cluster.create_ledger("b", 1).await;
    cluster.nodes[0].link.are_replies_held.send_replace(true);
    let api = cluster.api(0);
    let start = tokio::spawn(async move { api.send("PUT", WORKFLOW_PATH, None, r#"{"name": "send_insert"}"#).await });

    let api = cluster.api(1);
    wait_until(async || api.get_status("a").await["lsn"].as_u64() >= Some(3)).await;
    // Each round trip takes about as long as a delivery would.
    for _ in 0..50 {
        assert_eq!(api.get_status("b").await["lsn"], 1);
    }
    cluster.nodes[0].link.are_replies_held.send_replace(false);
    start.await.unwrap().expect_ok();
    wait_until(async || api.query_value("b", "SELECT count(*) FROM items").await == 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn messages_after_a_forced_recovery_of_their_sender_are_not_taken_for_duplicates() {
    async fn send_insert(context: Context, target: String) -> quirelog::Result<String> {
        context
            .with_session_creation()
            .send(&target, "sql_script", &json!({"steps": [build_statements(&[INSERT])]}))
            .await
    }
    let cluster = Cluster::start_app(1, || App::new().workflow("send_insert", send_insert), |_| {}).await;
    let find_shard = |id: &str| SessionId::new(id).unwrap().slot().shard(cluster.store.get_settings().shard_count);
    let target = (0..).map(|index| format!("b{index}")).find(|id| find_shard(id) != find_shard("a")).unwrap();
    cluster.create_ledger(&target, 0).await;
    let api = cluster.api(0);
    let send_message = async |number: u64| {
        let body = json!({"name": "send_insert", "input": target}).to_string();
        let path = format!("/v1/sessions/a/workflows/send-{number}");
        wait_until(async || api.send("PUT", &path, None, body.clone()).await.status == 200).await;
        wait_until(async || api.query_value(&target, "SELECT count(*) FROM items").await == number).await;
    };
    send_message(1).await;
    let lagging_replica = cluster.store.copy_shard(find_shard("a"));
    send_message(2).await;
    cluster.store.recover_shard(find_shard("a"), lagging_replica);
    send_message(3).await;
    send_message(4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn largest_messages_are_delivered_under_a_small_request_limit() {
    async fn call_echo(context: Context, (): ()) -> quirelog::Result<bool> {
        // Quotes double in size each time that they are encoded. The first message almost fills a batch.
        let texts = [250_000, (1 << 19) - 1].map(|length| "\"".repeat(length));
        let context = context.with_session_creation();
        let replies = join_all(texts.iter().map(|text| context.call::<String>("b", "echo", text))).await;
        Ok(replies.into_iter().collect::<quirelog::Result<Vec<_>>>()? == texts)
    }
    let create_app =
        || App::new().workflow("call_echo", call_echo).workflow("echo", async |_: Context, text: String| Ok(text));
    let cluster = Cluster::start_app(2, create_app, |config| config.limits.max_request_bytes = 4 << 10).await;
    cluster.create_ledger("a", 0).await;
    cluster.create_ledger("b", 1).await;
    cluster.api(0).send("PUT", WORKFLOW_PATH, None, r#"{"name": "call_echo"}"#).await.expect_ok();
    assert_eq!(wait_for_script(cluster.api(0)).await["output"], true);
}

#[tokio::test(flavor = "multi_thread")]
async fn result_of_an_external_call_is_journaled_at_the_size_limit() {
    const MAX_DATABASE_SIZE_BYTES: usize = 256 << 10;
    static CALL_COUNT: AtomicU32 = AtomicU32::new(0);
    async fn call_and_post(context: Context, (): ()) -> quirelog::Result<(usize, String)> {
        let call = context.run("call", async |_| {
            CALL_COUNT.fetch_add(1, Ordering::Relaxed);
            Ok("x".repeat(MAX_DATABASE_SIZE_BYTES))
        });
        let reply = call.await?;
        // The reply is still in the buffer, and must not fail the step that frees space.
        let deleted_count = context.transact("delete", |db| Ok(db.execute("DELETE FROM items", [])?)).await?;
        let error = context.transact("grow", |db| Ok(db.execute(&build_bulk_insert(500), [])?)).await.unwrap_err();
        assert_eq!(deleted_count, 20);
        Ok((reply.len(), error.to_string()))
    }
    let create_app = || App::new().workflow("main", call_and_post);
    let cluster = Cluster::start_app(1, create_app, |config| {
        config.limits.sqlite.max_database_size_bytes = MAX_DATABASE_SIZE_BYTES as u64;
    })
    .await;
    cluster.create_ledger("a", 0).await;
    let api = cluster.api(0);
    api.transact("a", &[&build_bulk_insert(20)]).await.expect_ok();

    let start = json!({"name": "main", "input": null}).to_string();
    let workflow = api.send("PUT", "/v1/sessions/a/workflows/w?wait_ms=20000", None, start).await.expect_ok();
    let expected_error = format!("the database would exceed its size limit of {MAX_DATABASE_SIZE_BYTES} bytes");
    assert_eq!(workflow["output"], json!([MAX_DATABASE_SIZE_BYTES, expected_error]), "{workflow}");
    assert_eq!(CALL_COUNT.load(Ordering::Relaxed), 1);
    api.transact("a", &[&build_bulk_insert(500)]).await.expect_error(413, "limit_exceeded");
}

/// The workflows that hold some but not all of their results, and the most that did so at once.
static LOADING_COUNT: AtomicU32 = AtomicU32::new(0);
static MAX_LOADING_COUNT: AtomicU32 = AtomicU32::new(0);

struct Loading;

impl Drop for Loading {
    fn drop(&mut self) {
        LOADING_COUNT.fetch_sub(1, Ordering::Relaxed);
    }
}

/// Has a journal of 4 MiB when it waits.
async fn collect_documents(context: Context, (): ()) -> quirelog::Result<usize> {
    let (mut documents, mut loading) = (Vec::new(), None);
    for _ in 0..8 {
        documents.push(context.transact("read", |_| Ok("x".repeat(512 << 10))).await?);
        loading.get_or_insert_with(|| {
            MAX_LOADING_COUNT.fetch_max(LOADING_COUNT.fetch_add(1, Ordering::Relaxed) + 1, Ordering::Relaxed);
            Loading
        });
    }
    drop(loading);
    context.sleep("wait", Duration::from_secs(3_600)).await?;
    Ok(documents.iter().map(String::len).sum())
}

#[tokio::test(flavor = "multi_thread")]
async fn replays_of_large_journals_take_turns_within_their_memory() {
    let create_app = || App::new().workflow("collect", collect_documents);
    let cluster = Cluster::start_app(1, create_app, |config| config.limits.work_memory_bytes = 16 << 20).await;
    let (api, paths) =
        (cluster.api(0), Vec::from_iter((0..24).map(|index| format!("/v1/sessions/s{index}/workflows/w"))));
    for path in &paths {
        api.send("PUT", path, None, r#"{"name": "collect"}"#).await.expect_ok();
        wait_until(async || api.get(path).await.expect_ok()["status"] == "waiting").await;
    }
    cluster.clock.offset_ms.store(7_200_000, Ordering::Relaxed);
    for path in &paths {
        assert_eq!(api.get(&format!("{path}?wait_ms=50000")).await.expect_ok()["output"], 4 << 20);
    }
    // Three journals fit beside the quarter that stays free for small ones.
    assert!((1..=3).contains(&MAX_LOADING_COUNT.load(Ordering::Relaxed)), "{MAX_LOADING_COUNT:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn retried_call_ignores_the_resent_reply_to_its_earlier_failure() {
    async fn call_script(context: Context, (): ()) -> quirelog::Result<Value> {
        let script = json!({"steps": [{"signal": "go", "statements": [{"sql": INSERT}]}]});
        context.with_session_creation().call("callee", "sql_script", &script).await
    }
    let cluster = Cluster::start_app(2, || App::new().workflow("main", call_script), |_| {}).await;
    let api = cluster.api(0);
    cluster.create_ledger("a", 0).await;
    api.transact("callee", &["CREATE TABLE other(value)"]).await.expect_ok();
    cluster.move_session("callee", 1).await;
    api.send("PUT", WORKFLOW_PATH, None, r#"{"name": "main"}"#).await.expect_ok();
    let list_callees = async || api.get("/v1/sessions/callee/workflows").await.expect_ok()["workflows"].clone();
    wait_until(async || list_callees().await[0].is_object()).await;
    let callee_id = list_callees().await[0]["id"].as_str().unwrap().to_owned();
    let count_messages =
        async |session| api.query_value(session, "SELECT count(*) FROM _quirelog_workflow_outbox").await;
    wait_until(async || count_messages("a").await == 0).await;

    // The caller's request for the reply cannot leave, because its commit is not confirmed.
    let lsn = api.get_status("a").await["lsn"].as_u64().unwrap();
    cluster.nodes[0].link.are_replies_held.send_replace(true);
    cluster.clock.offset_ms.store(3_600_000, Ordering::Relaxed);
    wait_until(async || api.get_status("a").await["lsn"].as_u64() > Some(lsn)).await;
    let callee_path = format!("/v1/sessions/callee/workflows/{callee_id}");
    cluster.api(1).post(&format!("{callee_path}/signals/go"), Value::Null).await.expect_ok();
    assert_eq!(cluster.api(1).get(&format!("{callee_path}?wait_ms=30000")).await.expect_ok()["status"], "failed");
    cluster.api(1).transact("callee", &["CREATE TABLE items(value)"]).await.expect_ok();
    wait_until(async || api.get_status("a").await["failed_workflow_count"] == 1).await;
    // The callee's answer to that request cannot leave either, until the caller has been retried.
    cluster.nodes[1].link.are_replies_held.send_replace(true);
    cluster.nodes[0].link.are_replies_held.send_replace(false);
    api.post(&format!("{WORKFLOW_PATH}/retry"), Value::Null).await.expect_ok();
    cluster.nodes[1].link.are_replies_held.send_replace(false);
    let workflow = api.get(&format!("{WORKFLOW_PATH}?wait_ms=30000")).await.expect_ok();
    assert_eq!(workflow["status"], "completed", "{workflow}");
}
