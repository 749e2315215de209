//! Clients that send or read slowly, and steps that wait behind a slow one.

use std::time::Duration;

use futures::future::join_all;
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

use crate::harness::{Cluster, build_statements, wait_until};

const INSERT: &str = "INSERT INTO items VALUES (1)";
const COUNT: &str = "SELECT count(*) FROM items";
/// Larger than the kernel's socket buffers.
const REPLY_BYTES: usize = 12 << 20;

/// Sends a request that declares `declared_bytes`, of which `body` is the start.
async fn start_request(cluster: &Cluster, index: usize, path: &str, declared_bytes: usize, body: &str) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(64 << 10).unwrap();
    let address = cluster.api(index).url.strip_prefix("http://").unwrap().parse().unwrap();
    let mut stream = socket.connect(address).await.unwrap();
    let head =
        format!("POST /v1/sessions/{path} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {declared_bytes}\r\n\r\n");
    stream.write_all((head + body).as_bytes()).await.unwrap();
    stream
}

async fn read_status(stream: &mut TcpStream) -> u16 {
    let mut status_line = [0; 12];
    tokio::time::timeout(Duration::from_secs(60), stream.read_exact(&mut status_line)).await.unwrap().unwrap();
    str::from_utf8(&status_line[9..]).unwrap().parse().unwrap()
}

fn build_large_query() -> String {
    format!("SELECT printf('%.*c', {REPLY_BYTES}, 'a')")
}

/// Reads only the status of the reply to a step that inserts a row and returns `REPLY_BYTES`.
async fn start_large_step(cluster: &Cluster, index: usize, session: &str) -> (u16, TcpStream) {
    let body = build_statements(&[INSERT, &build_large_query()]).to_string();
    let mut stream = start_request(cluster, index, &format!("{session}/transactions"), body.len(), &body).await;
    (read_status(&mut stream).await, stream)
}

#[tokio::test(flavor = "multi_thread")]
async fn uploads_hold_only_the_bytes_that_have_arrived() {
    let cluster = Cluster::start_with(1, |config| config.limits.transfer_timeout = Duration::from_secs(3_600)).await;
    cluster.create_ledger("a", 0).await;
    let mut streams = Vec::new();
    for index in 0..64 {
        streams.push(start_request(&cluster, 0, &format!("slow-{index}/transactions"), 15 << 20, "{").await);
    }
    let insert = format!("INSERT INTO items VALUES ('{}')", "x".repeat(4 << 20));
    for _ in 0..3 {
        cluster.api(0).transact("a", &[&insert]).await.expect_ok();
    }
    assert!(streams.iter().all(|stream| stream.try_read(&mut [0]).is_err()), "an upload was refused");
}

#[tokio::test(flavor = "multi_thread")]
async fn upload_that_trickles_times_out() {
    let cluster = Cluster::start_with(1, |config| config.limits.transfer_timeout = Duration::from_secs(1)).await;
    let mut stream = start_request(&cluster, 0, "a/transactions", 1 << 20, "{").await;
    let mut status_line = [0; 12];
    wait_until(async || stream.write_all(b" ").await.is_err() || stream.try_read(&mut status_line).is_ok()).await;
    assert_eq!(&status_line, b"HTTP/1.1 400");
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_replies_of_steps_stay_in_the_budget_and_leave_capacity_for_smaller_ones() {
    let cluster = Cluster::start_with(1, |config| {
        config.limits.request_memory_bytes = 64 << 20;
        config.limits.transfer_timeout = Duration::from_secs(3_600);
    });
    let (cluster, mut streams) = (cluster.await, Vec::new());
    for index in 0..8 {
        let session = format!("slow-{index}");
        cluster.create_ledger(&session, 0).await;
        let (status, stream) = start_large_step(&cluster, 0, &session).await;
        streams.push(stream);
        // A quarter of the budget stays free, and a step that is refused has not committed.
        let expected = if index < 3 { (200, 1.into()) } else { (429, 0.into()) };
        assert_eq!((status, cluster.api(0).query_value(&session, COUNT).await), expected);
    }
    cluster.create_ledger("a", 0).await;
    cluster.api(0).query("a", "SELECT zeroblob(1000000)").await.expect_ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn client_that_stops_reading_is_disconnected_by_the_owner_and_by_a_forwarding_process() {
    let cluster = Cluster::start_with(2, |config| {
        config.limits.request_memory_bytes = 16 << 20;
        config.limits.transfer_timeout = Duration::from_secs(15);
    });
    let cluster = cluster.await;
    cluster.create_ledger("a", 0).await;
    for index in 0..2 {
        let (status, mut stream) = start_large_step(&cluster, index, "a").await;
        assert_eq!(status, 200);
        wait_until(async || cluster.api(index).query("a", &build_large_query()).await.status == 200).await;
        let mut received = Vec::new();
        _ = stream.read_to_end(&mut received).await;
        assert!(received.len() < REPLY_BYTES);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn client_that_pauses_keeps_its_reply_while_nothing_else_needs_the_memory() {
    let cluster = Cluster::start_with(1, |config| {
        config.limits.request_memory_bytes = 16 << 20;
        config.limits.transfer_timeout = Duration::from_secs(30);
    });
    let cluster = cluster.await;
    cluster.create_ledger("a", 0).await;
    let (status, mut stream) = start_large_step(&cluster, 0, "a").await;
    assert_eq!(status, 200);
    // Twice the timeout that applies while memory is scarce.
    tokio::time::sleep(Duration::from_secs(4)).await;
    stream.read_exact(&mut vec![0; REPLY_BYTES]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_http2_reply_frees_its_memory() {
    let cluster = Cluster::start_with(1, |config| {
        config.limits.request_memory_bytes = 16 << 20;
        config.limits.transfer_timeout = Duration::from_secs(15);
    });
    let cluster = cluster.await;
    cluster.create_ledger("a", 0).await;
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).http2_prior_knowledge().build().unwrap();
    let request = client.post(format!("{}/v1/sessions/a/query", cluster.api(0).url));
    let response = request.json(&build_statements(&[&build_large_query()])).send().await.unwrap();
    assert_eq!(response.status(), 200);
    wait_until(async || cluster.api(0).query("a", &build_large_query()).await.status == 200).await;
    assert!(response.bytes().await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn steps_behind_a_slow_one_do_not_time_out_for_its_run_time() {
    let cluster = Cluster::start_with(1, |config| {
        config.limits.throttle_timeout = Duration::from_secs(1);
        config.limits.sqlite.execution_timeout = Duration::from_secs(2);
        // Each step after the first then waits for the commit before it.
        config.pages.window_record_count = 1;
    });
    let cluster = cluster.await;
    cluster.create_ledger("a", 0).await;
    cluster.nodes[0].link.is_throttled.store(true, std::sync::atomic::Ordering::Relaxed);
    let api = cluster.api(0);
    let endless = ["WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n"];
    let slow_step = api.transact("a", &endless).map(std::sync::Arc::new).shared();
    let send_steps = async |_| {
        while slow_step.peek().is_none() {
            api.transact("a", &[INSERT]).await.expect_ok();
        }
    };
    let (reply, _) = tokio::join!(slow_step.clone(), join_all((0..4).map(send_steps)));
    reply.expect_error(422, "step_timeout");
}

#[tokio::test(flavor = "multi_thread")]
async fn waiting_step_of_a_client_that_left_never_runs() {
    let cluster = Cluster::start_with(1, |config| config.pages.window_record_count = 1).await;
    cluster.create_ledger("a", 0).await;
    let (api, link) = (cluster.api(0), &cluster.nodes[0].link);
    let body = build_statements(&[INSERT]).to_string();
    link.are_replies_held.send_replace(true);
    let mut committed = start_request(&cluster, 0, "a/transactions", body.len(), &body).await;
    wait_until(async || api.get_status("a").await["lsn"] == 2).await;
    let mut abandoned = start_request(&cluster, 0, "a/transactions", body.len(), &body).await;
    abandoned.shutdown().await.unwrap();
    assert_eq!(abandoned.read(&mut [0]).await.unwrap_or(0), 0);

    link.are_replies_held.send_replace(false);
    assert_eq!(read_status(&mut committed).await, 200);
    assert_eq!(api.transact("a", &[INSERT]).await.expect_ok()["lsn"], 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn http2_bodies_that_wait_unread_stay_in_the_budget() {
    let cluster = Cluster::start_with(1, |config| {
        (config.limits.request_memory_bytes, config.limits.transfer_timeout) = (16 << 20, Duration::from_secs(3_600));
    });
    let cluster = cluster.await;
    cluster.create_ledger("a", 0).await;
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).http2_prior_knowledge().build().unwrap();
    // An import reads its body only once its session is open.
    cluster.nodes[0].link.are_replies_held.send_replace(true);
    let start_import = |index| {
        let url = format!("{}/v1/sessions/import-{index}/database", cluster.api(0).url);
        let body = reqwest::Body::wrap_stream(stream::pending::<std::io::Result<Vec<u8>>>());
        client.put(url).body(body).send()
    };
    let mut imports: FuturesUnordered<_> = (0..64).map(start_import).collect();
    // Each stream's window is 1 MiB.
    for _ in 0..64 - 16 {
        let reply = tokio::time::timeout(Duration::from_secs(60), imports.next()).await.unwrap();
        assert_eq!(reply.unwrap().unwrap().status(), 429);
    }
    cluster.nodes[0].link.are_replies_held.send_replace(false);
    cluster.api(0).transact("a", &[INSERT]).await.expect_ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn forwarded_replies_that_wait_for_memory_delay_no_other_forwarded_step() {
    const LARGE_STEP_COUNT: usize = 5;
    let mut cluster =
        Cluster::start_with(1, |config| config.limits.transfer_timeout = Duration::from_secs(3_600)).await;
    let configure_forwarder = |config: &mut quirelog_engine::EngineConfig| {
        config.limits.request_memory_bytes = 16 << 20;
        config.limits.transfer_timeout = Duration::from_secs(3_600);
    };
    cluster.add_node("forwarder", quirelog::App::new(), configure_forwarder).await;
    for session in ["reports", "a"] {
        cluster.create_ledger(session, 0).await;
    }
    let (body, mut streams) = (build_statements(&[INSERT, &build_large_query()]).to_string(), Vec::new());
    for step_count in 1..=LARGE_STEP_COUNT {
        streams.push(start_request(&cluster, 1, "reports/transactions", body.len(), &body).await);
        wait_until(async || cluster.api(0).query_value("reports", COUNT).await == step_count).await;
    }
    for _ in 0..20 {
        let reply = tokio::time::timeout(Duration::from_secs(30), cluster.api(1).transact("a", &[INSERT])).await;
        reply.expect("the forwarded step is answered").expect_ok();
    }
}
