//! What a process does while its CPU or a shard is saturated.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use serde_json::{Value, json};

use crate::harness::{Cluster, HttpReply, build_statements, wait_until};
use crate::security::send_request;

const CLIENT_COUNT: usize = 400;
const COUNT: &str = "SELECT count(*) FROM items";
const EXPENSIVE_QUERY: &str =
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 8000) SELECT max(i) FROM n";

/// No transaction moves to a blocking thread, so the whole backlog forms on the async worker.
async fn start_inline_cluster() -> Cluster {
    Cluster::start_with(1, |config| config.limits.inline_budget = Duration::from_secs(60)).await
}

#[derive(Default)]
struct Flood {
    has_refusal: AtomicBool,
    is_stopping: AtomicBool,
}

impl Flood {
    /// Calls `send_request` without pause from each client, and returns how many requests succeeded.
    async fn send_requests(&self, send_request: impl AsyncFn(usize) -> HttpReply) -> u64 {
        let clients = (0..CLIENT_COUNT).map(async |client_index| {
            let mut success_count = 0;
            while !self.is_stopping.load(Ordering::Relaxed) {
                let reply = send_request(client_index).await;
                if reply.status == 200 {
                    success_count += 1;
                } else {
                    reply.expect_error(429, "overloaded");
                    self.has_refusal.store(true, Ordering::Relaxed);
                }
            }
            success_count
        });
        join_all(clients).await.into_iter().sum()
    }

    async fn wait_for_refusal(&self) {
        wait_until(async || self.has_refusal.load(Ordering::Relaxed)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn saturated_process_refuses_steps_without_running_them_and_recovers_at_once() {
    let (cluster, flood) = (start_inline_cluster().await, Flood::default());
    let (api, ledgers) = (cluster.api(0), Vec::from_iter((0..CLIENT_COUNT).map(|index| format!("ledger-{index}"))));
    for ledger in &ledgers {
        api.transact(ledger, &["CREATE TABLE items(value)"]).await.expect_ok();
    }
    let insert = format!("INSERT INTO items {EXPENSIVE_QUERY}");
    let steps = flood.send_requests(async |client_index| {
        let reply = api.transact(&ledgers[client_index], &[&insert]).await;
        assert!(reply.status == 200 || reply.json()["outcome"] == "not_committed");
        if reply.headers.get("quirelog-overload-scope").is_some_and(|scope| scope == "process") {
            flood.is_stopping.store(true, Ordering::Relaxed);
        }
        reply
    });
    let (step_count, ()) = tokio::join!(steps, wait_until(async || flood.is_stopping.load(Ordering::Relaxed)));
    let mut row_count = 0;
    for ledger in &ledgers {
        row_count += api.query_value(ledger, COUNT).await.as_u64().unwrap();
    }
    assert_eq!(row_count, step_count);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn only_the_session_that_saturates_the_process_is_refused() {
    let (cluster, flood) = (start_inline_cluster().await, Flood::default());
    let api = cluster.api(0);
    cluster.create_ledger("flooded", 0).await;
    cluster.create_ledger("quiet", 0).await;
    let send_quiet_steps = async {
        flood.wait_for_refusal().await;
        for _ in 0..10 {
            api.transact("quiet", &["INSERT INTO items VALUES (1)"]).await.expect_ok();
        }
        flood.is_stopping.store(true, Ordering::Relaxed);
    };
    let queries = flood.send_requests(async |_| {
        let reply = api.query("flooded", EXPENSIVE_QUERY).await;
        assert_eq!(reply.json().get("outcome"), None);
        assert!(reply.status == 200 || reply.headers["quirelog-overload-scope"] == "session");
        reply
    });
    tokio::join!(queries, send_quiet_steps);
    assert_eq!(api.query_value("flooded", EXPENSIVE_QUERY).await, 8000);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn burst_on_one_http2_connection_gets_a_reply_for_every_stream() {
    let cluster = start_inline_cluster().await;
    cluster.create_ledger("a", 0).await;
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).http2_prior_knowledge().build().unwrap();
    let url = format!("{}/v1/sessions/a/transactions", cluster.api(0).url);
    let body = build_statements(&[&format!("INSERT INTO items VALUES ('{}')", "x".repeat(500))]).to_string();
    let send_step = async || send_request(client.post(&url).body(body.clone())).await;
    send_step().await.expect_ok();
    let mut row_count = 1;
    for reply in join_all((0..12_000).map(|_| send_step())).await {
        if reply.status == 200 {
            row_count += 1;
        } else {
            assert_eq!(reply.expect_error(429, "overloaded")["outcome"], "not_committed");
        }
    }
    assert_eq!(cluster.api(0).query_value("a", COUNT).await, row_count);
}

#[tokio::test(flavor = "multi_thread")]
async fn saturated_shard_gets_steps_refused_without_running_them() {
    let (cluster, flood) = (Cluster::start(1).await, Flood::default());
    let api = cluster.api(0);
    cluster.create_ledger("a", 0).await;
    cluster.nodes[0].link.is_throttled.store(true, Ordering::Relaxed);
    let steps = flood.send_requests(async |_| {
        let reply = api.transact("a", &["INSERT INTO items VALUES (1)"]).await;
        if reply.json()["detail"].as_str().is_some_and(|detail| detail.contains("shard is saturated")) {
            assert_eq!(reply.json()["outcome"], "not_committed");
            assert_eq!(reply.headers["quirelog-overload-scope"], "shard");
            flood.is_stopping.store(true, Ordering::Relaxed);
        }
        reply
    });
    let (step_count, ()) = tokio::join!(steps, wait_until(async || flood.is_stopping.load(Ordering::Relaxed)));
    assert_eq!(api.query_value("a", COUNT).await, step_count);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn overload_fails_libsql_statements_as_busy_and_refuses_no_rollback() {
    let cluster = start_inline_cluster().await;
    let (api, has_refusal) = (cluster.api(0), [(); 2].map(|()| AtomicBool::new(false)));
    cluster.create_ledger("flooded", 0).await;
    let send_statement = async |baton: &Value, sql: &str| {
        let requests = json!([{"type": "execute", "stmt": {"sql": sql}}]);
        api.post("/libsql/flooded/db/v2/pipeline", json!({"baton": baton, "requests": requests})).await
    };
    let baton = send_statement(&json!(null), "BEGIN READONLY").await.expect_ok()["baton"].take();
    let schema = ["CREATE TABLE p(id PRIMARY KEY)", "CREATE TABLE c(id REFERENCES p DEFERRABLE INITIALLY DEFERRED)"];
    api.transact("flooded", &schema).await.expect_ok();
    let mut failed_commit_baton = json!(null);
    for sql in ["BEGIN", "INSERT INTO c VALUES (1)", "COMMIT"] {
        failed_commit_baton = send_statement(&failed_commit_baton, sql).await.expect_ok()["baton"].take();
    }
    let clients = (0..CLIENT_COUNT).map(async |client_index| {
        while !has_refusal.iter().all(|flag| flag.load(Ordering::Relaxed)) {
            let reply = send_statement(&json!(null), EXPENSIVE_QUERY).await;
            if reply.status != 200 {
                // A client reads the code only in this form.
                assert_eq!(reply.headers["content-type"], "application/json");
                assert_eq!((reply.status, &reply.json()["code"]), (429, &json!("SQLITE_BUSY")));
                has_refusal[0].store(true, Ordering::Relaxed);
                // A client that closes its stream with the commit sends the `ROLLBACK` without a baton.
                let (baton, expected_type) = [(&failed_commit_baton, "ok"), (&Value::Null, "error")][client_index % 2];
                let result = send_statement(baton, "ROLLBACK").await.expect_ok()["results"][0].take();
                assert!(result["type"] == expected_type && result["error"]["code"] != "SQLITE_BUSY", "{result}");
            }
            let mut reply = send_statement(&baton, "SELECT 1").await.expect_ok();
            let error = reply["results"][0]["error"].take();
            assert!(error.is_null() || error["code"] == "SQLITE_BUSY", "{error}");
            has_refusal[1].fetch_or(error.to_string().contains("CPU is saturated"), Ordering::Relaxed);
            assert_eq!(send_statement(&reply["baton"], "ROLLBACK").await.expect_ok()["results"][0]["type"], "ok");
        }
    });
    tokio::time::timeout(Duration::from_secs(60), join_all(clients)).await.unwrap();
}

/// See `journal/bug-libsql-overload-is-not-busy.md`.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[should_panic(expected = "left: 429\n right: 200")]
async fn known_issue_large_request_of_a_libsql_transaction_gets_no_http_error_under_overload() {
    let cluster = start_inline_cluster().await;
    let api = cluster.api(0);
    cluster.create_ledger("flooded", 0).await;
    let send_statement = async |baton: &Value, sql: &str| {
        let requests = json!([{"type": "execute", "stmt": {"sql": sql}}]);
        api.post("/libsql/flooded/db/v2/pipeline", json!({"baton": baton, "requests": requests})).await
    };
    let baton = send_statement(&Value::Null, "BEGIN READONLY").await.expect_ok()["baton"].take();
    let (large_query, has_refusal) = (format!("SELECT 1 -- {}", "x".repeat(9 << 10)), AtomicBool::new(false));
    let clients = (0..CLIENT_COUNT).map(async |_| {
        while !has_refusal.load(Ordering::Relaxed) {
            send_statement(&Value::Null, EXPENSIVE_QUERY).await;
            let reply = send_statement(&baton, &large_query).await;
            assert_eq!(reply.status, 200);
            let reply = reply.expect_ok();
            has_refusal.fetch_or(reply["results"].to_string().contains("CPU is saturated"), Ordering::Relaxed);
            send_statement(&reply["baton"], "ROLLBACK").await;
        }
    });
    tokio::time::timeout(Duration::from_secs(60), join_all(clients)).await.unwrap();
}
