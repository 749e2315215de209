//! Runaway queries and requests past each limit, on a serving process whose memory the kernel caps.

mod recursion;

use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::join_all;
use quirelog_client::Statement;
use quirelog_testkit::{Role, TestCluster, wait_until};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fixture::*;

const SQL_MEMORY_MIB: u64 = 128;
/// The runaway queries together would take more than twice this, even within their own limits.
const MAX_RESIDENT_MIB: u64 = 1024;
/// The kernel counts the allocator's reserved address space and the threads' stacks too.
const DATA_LIMIT_BYTES: u64 = 3 << 30;
const RUNAWAY_SESSION_COUNT: usize = 10;
const NUMBERS: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n)";

struct CappedServer {
    cluster: TestCluster,
    url: String,
    pid: u32,
    http: reqwest::Client,
}

impl CappedServer {
    async fn start(arguments: &[&str]) -> Self {
        let cluster = TestCluster::start(|options| {
            (options.servers, options.stores) = (1, Some(1));
            options.server_arguments = arguments.iter().map(ToString::to_string).collect();
            options.server_arguments.push(format!("--sql-memory={SQL_MEMORY_MIB}MiB"));
        });
        let cluster = cluster.await.unwrap();
        let node = cluster.list_nodes(Role::Server).remove(0);
        let (url, pid) = (node.url, node.pid.unwrap());
        let limit = Rlimit { current: Some(DATA_LIMIT_BYTES), maximum: Some(DATA_LIMIT_BYTES) };
        prlimit(Pid::from_raw(pid as i32), Resource::Data, limit).unwrap();
        Self { cluster, url, pid, http: reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap() }
    }

    /// Returns the reply's error code.
    async fn send_statements(&self, path: &str, statements: Value) -> String {
        let request = self.http.post(format!("{}/v1/sessions/{path}", self.url));
        let response = request.json(&json!({ "statements": statements })).send().await.unwrap();
        let problem: Value = response.json().await.unwrap();
        println!("{path}: {:.300}", problem["detail"].to_string());
        problem["code"].as_str().unwrap_or("none").into()
    }

    /// Sends a request's head and no body, and returns the status of the reply.
    async fn send_head(&self, request_line: &str, header: &str) -> String {
        self.send_text(&format!("{request_line} HTTP/1.1\r\nHost: localhost\r\n{header}\r\n\r\n")).await
    }

    async fn send_text(&self, text: &str) -> String {
        let mut stream = TcpStream::connect(self.url.trim_start_matches("http://")).await.unwrap();
        stream.write_all(text.as_bytes()).await.unwrap();
        let mut status_line = [0; 12];
        stream.read_exact(&mut status_line).await.unwrap();
        String::from_utf8_lossy(&status_line[9..]).into()
    }

    fn assert_memory_was_bounded(&mut self) {
        assert_eq!(self.cluster.take_exited_nodes(), []);
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.pid)).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB")).unwrap();
        let peak_mib = peak.trim().parse::<u64>().unwrap() >> 10;
        println!("peak resident memory: {peak_mib} MiB");
        assert!(peak_mib <= MAX_RESIDENT_MIB, "the serving process had {peak_mib} MiB");
    }
}

/// Runs `sql` four times at once on each of several sessions, while every step of another session must succeed.
async fn run_beside_ledger(server: &CappedServer, sql: &str) -> Vec<String> {
    let client = build_single_attempt_client(&server.cluster);
    let ledger = client.session("ledger");
    execute_sql(&ledger, "CREATE TABLE IF NOT EXISTS invoice (cents)").await;
    execute_sql(&ledger, "DELETE FROM invoice").await;
    for index in 0..RUNAWAY_SESSION_COUNT {
        execute_sql(&client.session(format!("runaway-{index}")), "CREATE TABLE IF NOT EXISTS item (value)").await;
    }
    let is_finished = AtomicBool::new(false);
    let run_queries = async {
        let send_query = async |index| {
            let route = if index < RUNAWAY_SESSION_COUNT { "transactions" } else { "query" };
            let path = format!("runaway-{}/{route}", index % RUNAWAY_SESSION_COUNT);
            server.send_statements(&path, json!([{ "sql": sql }])).await
        };
        let codes = join_all((0..4 * RUNAWAY_SESSION_COUNT).map(send_query)).await;
        is_finished.store(true, Ordering::Relaxed);
        codes
    };
    let post_invoices = async {
        let mut step_count = 0;
        while !is_finished.load(Ordering::Relaxed) {
            ledger.transact(&[Statement::new("INSERT INTO invoice VALUES (1)")]).await.unwrap();
            step_count += 1;
        }
        step_count
    };
    let (codes, step_count) = tokio::join!(run_queries, post_invoices);
    assert_eq!(query_value(&ledger, "SELECT count(*) FROM invoice").await, step_count);
    codes
}

#[tokio::test]
async fn queries_that_exhaust_memory_are_stopped_and_spare_another_ledger() {
    let mut server = CappedServer::start(&[]).await;
    let large_values = ["randomblob(20000000)"; 8].join(", ");
    for sql in [
        format!("{NUMBERS} SELECT group_concat(zeroblob(9999)), group_concat(zeroblob(9998)) FROM n"),
        format!("SELECT length(max({large_values}))"),
        format!("{NUMBERS} SELECT zeroblob(10000) FROM n"),
        // JSON needs six bytes for each of these.
        "SELECT CAST(zeroblob(20000000) AS TEXT)".into(),
    ] {
        let codes = run_beside_ledger(&server, &sql).await;
        assert!(codes.iter().all(|code| code == "limit_exceeded" || code == "overloaded"), "{sql}: {codes:?}");
        // Alone it gets the error that no client retries, which also shows that the others returned their memory.
        assert_eq!(server.send_statements("ledger/query", json!([{ "sql": sql }])).await, "limit_exceeded", "{sql}");
    }
    server.assert_memory_was_bounded();
}

#[tokio::test]
async fn endless_queries_time_out_and_spare_another_ledger() {
    let mut server = CappedServer::start(&["--step-timeout=1s"]).await;
    let codes = run_beside_ledger(&server, &format!("{NUMBERS} SELECT count(*) FROM n")).await;
    assert!(codes.iter().all(|code| code == "step_timeout"), "{codes:?}");
    server.assert_memory_was_bounded();
}

#[tokio::test]
async fn requests_past_each_limit_are_refused_before_they_take_memory() {
    let mut server = CappedServer::start(&["--max-database-size=4MiB"]).await;
    // No body follows, so a server that waited for it would not answer with these statuses.
    for request_line in
        ["POST /v1/sessions/a/transactions", "PUT /v1/sessions/a/database", "PUT /v1/cluster/hot_budget"]
    {
        assert_eq!(server.send_head(request_line, "Content-Length: 100000000000").await, "413", "{request_line}");
    }
    assert_eq!(server.send_text(&format!("GET /healthz HTTP/1.1\r\nPadding: {}", "x".repeat(64 << 10))).await, "431");
    assert_eq!(server.send_head(&format!("GET /v1/sessions/{}", "x".repeat(257)), "Accept: */*").await, "400");

    let oversized_statements = [
        json!(vec![json!({"sql": ""}); 100_001]),
        json!([{"sql": "SELECT zeroblob(25000000)"}]),
        json!([{"sql": "SELECT length(randomblob(70000000))"}]),
        json!([{"sql": format!("CREATE TABLE item AS {NUMBERS} SELECT randomblob(1000) FROM n")}]),
    ];
    for statements in oversized_statements {
        assert_eq!(server.send_statements("a/transactions", statements).await, "limit_exceeded");
    }

    // Each value takes two bytes as JSON, and many times that once it is parsed.
    let body =
        bytes::Bytes::from(format!(r#"{{"statements": [{{"sql": "", "params": [{}1]}}]}}"#, "1,".repeat(8_000_000)));
    let send_values = async |index| {
        let request = server.http.post(format!("{}/v1/sessions/values-{index}/transactions", server.url));
        request.body(body.clone()).send().await.unwrap().status().as_u16()
    };
    let statuses = join_all((0..8).map(send_values)).await;
    assert!(statuses.iter().all(|status| *status == 413), "{statuses:?}");

    execute_sql(&server.cluster.client.session("a"), "CREATE TABLE item (value)").await;
    server.assert_memory_was_bounded();
}

#[tokio::test]
async fn unread_replies_take_bounded_memory_until_their_clients_leave() {
    let mut server = CappedServer::start(&[]).await;
    let ledger = build_single_attempt_client(&server.cluster).session("ledger");
    execute_sql(&ledger, "CREATE TABLE invoice (cents)").await;
    let send_query = async || {
        let request = server.http.post(format!("{}/v1/sessions/ledger/query", server.url));
        request.json(&json!({"statements": [{"sql": "SELECT zeroblob(18000000)"}]})).send().await.unwrap()
    };
    let mut responses = Vec::new();
    for _ in 0..6 {
        responses.push(send_query().await);
    }
    assert_eq!([&responses[0], &responses[5]].map(|response| response.status().as_u16()), [200, 429]);
    execute_sql(&ledger, "INSERT INTO invoice VALUES (1)").await;

    drop(responses);
    let response = wait_until("the replies are freed", async || send_query().await.error_for_status().ok()).await;
    assert!(response.bytes().await.unwrap().len() > 24_000_000);
    server.assert_memory_was_bounded();
}
