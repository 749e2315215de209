//! Requests that are in progress while their session is deleted, and perhaps created again.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::StreamExt;
use quirelog::{App, Context};
use quirelog_client::{Client, ClientOptions, Statement};
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::harness::{Api, Cluster, HttpReply, build_statements, wait_until};

const CREATE: &str = "CREATE TABLE IF NOT EXISTS items(value)";
const INSERT: &str = "INSERT INTO items VALUES (1)";
const COUNT: &str = "SELECT count(*) FROM items";
const SESSION_PATH: &str = "/v1/sessions/a";

async fn delete_session(api: &Api) {
    api.send("DELETE", SESSION_PATH, None, "").await.expect_ok();
}

/// Sends an insert through server 0 to server 1, which crashes once it is durable. Server 0 gets the new map, and so
/// can retry, only after `change_session` has run on server 2. Returns the reply of server 0.
async fn interrupt_forwarded_insert(cluster: &mut Cluster, change_session: impl AsyncFnOnce(&Api)) -> HttpReply {
    let (forwarder, successor) = (cluster.api(0), cluster.api(2));
    let old_lsn = successor.get(SESSION_PATH).await.json()["lsn"].clone();
    cluster.nodes[0].link.is_control_cut.send_replace(true);
    cluster.nodes[1].link.are_replies_held.send_replace(true);
    let interruption = async {
        wait_until(async || successor.get(SESSION_PATH).await.json()["lsn"] != old_lsn).await;
        cluster.crash_node(1);
        successor.post("/v1/sessions/a/move", json!({"server": "server-2"})).await.expect_ok();
        change_session(&successor).await;
        cluster.nodes[0].link.is_control_cut.send_replace(false);
    };
    tokio::join!(forwarder.transact("a", &[CREATE, INSERT]), interruption).0
}

async fn start_cluster() -> Cluster {
    let cluster = Cluster::start(3).await;
    cluster.create_ledger("a", 1).await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn long_poll_does_not_restart_its_workflow_after_a_delete() {
    let cluster = start_cluster().await;
    let steps = json!([build_statements(&[CREATE, INSERT]), {"signal": "approval"}]);
    let body = json!({"name": "sql_script", "input": {"steps": steps}}).to_string();
    let (api, owner) = (cluster.api(0), cluster.api(1));
    for api in [&api, &owner] {
        // The start has no sequence, so the retention after the last round's delete must have ended.
        cluster.clock.offset_ms.fetch_add(46 * 86_400_000, Ordering::Relaxed);
        owner.transact("a", &[CREATE]).await.expect_ok();
        let long_poll = api.send("PUT", "/v1/sessions/a/workflows/pay?wait_ms=20000", None, body.clone());
        let delete = async {
            wait_until(async || api.query_value("a", COUNT).await == 1).await;
            delete_session(api).await;
        };
        let (reply, ()) = tokio::join!(long_poll, delete);
        assert_eq!(reply.expect_error(404, "session_deleted")["outcome"], "unknown");
        api.get(SESSION_PATH).await.expect_error(404, "not_found");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_does_not_recreate_a_deleted_session() {
    let mut cluster = start_cluster().await;
    let reply = interrupt_forwarded_insert(&mut cluster, delete_session).await;
    assert_eq!(reply.expect_error(404, "session_deleted")["outcome"], "unknown");
    cluster.api(0).get(SESSION_PATH).await.expect_error(404, "not_found");
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_does_not_reach_a_recreated_session() {
    let mut cluster = start_cluster().await;
    let recreate = async |api: &Api| {
        delete_session(api).await;
        api.transact("a", &[CREATE]).await.expect_ok();
    };
    let reply = interrupt_forwarded_insert(&mut cluster, recreate).await;
    assert_eq!(reply.expect_error(404, "session_deleted")["outcome"], "unknown");
    assert_eq!(cluster.api(0).query_value("a", COUNT).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn failover_is_transparent_for_the_write_that_recreates_a_session() {
    let mut cluster = start_cluster().await;
    delete_session(&cluster.api(0)).await;
    let reply = interrupt_forwarded_insert(&mut cluster, async |_| {}).await;
    assert_eq!(reply.expect_ok()["lsn"], 1);
    assert_eq!(cluster.api(0).query_value("a", COUNT).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn new_write_recreates_a_session_through_a_server_that_missed_the_delete() {
    let cluster = start_cluster().await;
    let (owner, other) = (cluster.api(1), cluster.api(0));
    owner.transact("source", &[CREATE]).await.expect_ok();

    delete_session(&owner).await;
    other.transact("a", &[CREATE]).await.expect_ok();
    delete_session(&owner).await;
    other.post("/v1/sessions/source/clone", json!({"target": "a"})).await.expect_ok();
    let file = owner.get("/v1/sessions/a/database").await.body;
    delete_session(&owner).await;
    other.send("PUT", "/v1/sessions/a/database", None, file).await.expect_ok();
    delete_session(&cluster.api(2)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn read_through_a_former_owner_finds_the_session_that_was_created_again() {
    let cluster = start_cluster().await;
    let (former_owner, owner, link) = (cluster.api(1), cluster.api(2), &cluster.nodes[1].link);
    link.is_control_cut.send_replace(true);
    owner.post("/v1/sessions/a/move", json!({"server": "server-2"})).await.expect_ok();
    delete_session(&owner).await;
    owner.transact("a", &[CREATE, INSERT]).await.expect_ok();

    // The first attempts of the reads are fenced while these requests run.
    let reconnect = async {
        for _ in 0..20 {
            former_owner.get_status("a").await;
        }
        link.is_control_cut.send_replace(false);
    };
    let (row_count, journal, ()) =
        tokio::join!(former_owner.query_value("a", COUNT), former_owner.get("/v1/sessions/a/journal"), reconnect);
    assert_eq!((row_count, &journal.expect_ok()["entries"][0]["lsn"]), (1.into(), &1.into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn client_retry_does_not_reach_a_later_incarnation() {
    let cluster = start_cluster().await;
    let api = cluster.api(0);
    // The second round starts on a recreated session, whose sequence the new client has to learn first.
    for _ in 0..2 {
        let options = ClientOptions { attempt_timeout: Duration::from_millis(500), ..ClientOptions::default() };
        let session = Client::with_options([&api.url], options).unwrap().session("a");
        cluster.move_session("a", 1).await;
        session.transact(&[Statement::new(CREATE)]).await.unwrap();
        let lsn = api.get_status("a").await["lsn"].clone();
        cluster.nodes[1].link.are_replies_held.send_replace(true);
        let statements = [Statement::new(CREATE), Statement::new(INSERT)];
        let mut insert = std::pin::pin!(session.transact(&statements));
        // The owner never replies. The client can time out and retry only once it is polled again, below.
        tokio::select! {
            result = &mut insert => panic!("the reply is held, but the result is {result:?}"),
            () = wait_until(async || api.get_status("a").await["lsn"] != lsn) => {}
        }
        cluster.move_session("a", 2).await;
        delete_session(&api).await;
        api.transact("a", &[CREATE]).await.expect_ok();

        let error = insert.await.unwrap_err();
        assert_eq!((error.code(), error.outcome()), (Some("session_deleted"), quirelog_client::Outcome::Unknown));
        assert_eq!(api.query_value("a", COUNT).await, 0);
        cluster.nodes[1].link.are_replies_held.send_replace(false);
    }
}

/// Returns the first DELETE that `listener` receives, and closes its connection without a reply.
async fn intercept_delete(listener: &TcpListener) -> String {
    loop {
        let (mut stream, mut head) = (BufReader::new(listener.accept().await.unwrap().0), String::new());
        while !head.ends_with("\r\n\r\n") && stream.read_line(&mut head).await.unwrap() > 0 {}
        if head.starts_with("DELETE") {
            return head;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn delete_that_its_client_gave_up_on_spares_a_later_incarnation() {
    let cluster = start_cluster().await;
    let (api, balancer) = (cluster.api(0), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let session = Client::new([format!("http://{}", balancer.local_addr().unwrap())]).unwrap().session("a");
    let (result, late_request) = tokio::join!(session.delete(), intercept_delete(&balancer));
    assert_eq!(result.unwrap_err().outcome(), quirelog_client::Outcome::Unknown);
    // The second delete learns the sequence of the first from a refusal.
    for _ in 0..2 {
        Client::new([&api.url]).unwrap().session("a").delete().await.unwrap();
        api.transact("a", &[CREATE, INSERT]).await.expect_ok();
    }

    let mut stream = TcpStream::connect(api.url.trim_start_matches("http://")).await.unwrap();
    stream.write_all(late_request.as_bytes()).await.unwrap();
    let status_line = BufReader::new(stream).lines().next_line().await.unwrap().unwrap();
    assert_eq!(status_line, "HTTP/1.1 404 Not Found");
    assert_eq!(api.query_value("a", COUNT).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn send_does_not_complete_before_its_message_is_bound_to_an_incarnation() {
    async fn send_insert(context: Context, (): ()) -> quirelog::Result<String> {
        context.with_session_creation().send("b", "sql_script", &json!({"steps": [build_statements(&[INSERT])]})).await
    }
    let cluster = Cluster::start_app(1, || App::new().workflow("send_insert", send_insert), |_| {}).await;
    let (api, link) = (cluster.api(0), &cluster.nodes[0].link);
    api.transact("b", &[CREATE]).await.expect_ok();
    api.send("DELETE", "/v1/sessions/b", None, "").await.expect_ok();
    api.transact("b", &[CREATE]).await.expect_ok();

    link.are_tombstones_held.send_replace(true);
    let start = api.send("PUT", "/v1/sessions/a/workflows/w?wait_ms=2500", None, r#"{"name": "send_insert"}"#);
    assert_eq!(start.await.expect_ok()["status"], "running");
    assert_eq!(api.query_value("a", "SELECT count(*) FROM _quirelog_workflow_outbox").await, 0);
    assert_eq!(api.query_value("b", COUNT).await, 0);
    link.are_tombstones_held.send_replace(false);
    assert_eq!(api.get("/v1/sessions/a/workflows/w?wait_ms=30000").await.expect_ok()["status"], "completed");
    wait_until(async || api.query_value("b", COUNT).await == 1).await;
}

/// Returns a client of `api` whose next reply for a session is lost whenever `loses_reply` is set.
async fn connect_through_proxy(api: &Api, loses_reply: Arc<AtomicBool>, uses_stream: bool) -> Client {
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (proxy_url, address) = (format!("http://{}", proxy.local_addr().unwrap()), api.url.replace("http://", ""));
    tokio::spawn(async move {
        while let Ok((client, _)) = proxy.accept().await {
            let (mut client_reader, mut client_writer) = client.into_split();
            let (mut server_reader, mut server_writer) = TcpStream::connect(&address).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut client_reader, &mut server_writer).await });
            let loses_reply = loses_reply.clone();
            tokio::spawn(async move {
                // A shorter read could split the header's name.
                let mut reply = Vec::with_capacity(1 << 16);
                while server_reader.read_buf(&mut reply).await? > 0 {
                    let is_session_reply = String::from_utf8_lossy(&reply).contains("quirelog-owner");
                    if is_session_reply && loses_reply.swap(false, Ordering::Relaxed) {
                        break;
                    }
                    client_writer.write_all(&reply).await?;
                    reply.clear();
                }
                std::io::Result::Ok(())
            });
        }
    });
    Client::with_options(
        [proxy_url],
        ClientOptions { uses_stream, uses_only_given_urls: true, ..ClientOptions::default() },
    )
    .unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_reply_is_retried_in_a_session_that_was_deleted_and_created_earlier() {
    let cluster = start_cluster().await;
    let api = cluster.api(0);
    delete_session(&api).await;
    api.transact("a", &[CREATE]).await.expect_ok();
    // On a loaded machine, a client may stop waiting for the sequences.
    for (uses_stream, expected_count) in [(false, 1), (true, 2)] {
        wait_until(async || {
            let client = connect_through_proxy(&api, Arc::new(true.into()), uses_stream).await;
            client.session("a").transact(&[Statement::new(INSERT)]).await.is_ok()
        })
        .await;
        assert_eq!(api.query_value("a", COUNT).await, expected_count);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_that_a_delete_overtakes_does_not_run_in_the_next_incarnation() {
    for uses_stream in [false, true] {
        check_retry_that_a_delete_overtakes(uses_stream).await;
    }
}

/// One read can hold a ping and the request after it. Such a frame has 6 bytes of header and at most 125 of text.
fn skip_short_frames(mut bytes: &[u8]) -> &[u8] {
    while let [0x81, masked_length @ 0x80..=0xfd, ..] = bytes {
        bytes = bytes.get(6 + usize::from(masked_length & 0x7f)..).unwrap_or_default();
    }
    bytes
}

async fn check_retry_that_a_delete_overtakes(uses_stream: bool) {
    // A WebSocket text frame of more than 125 bytes, which is too long for a ping.
    let attempt_prefix: &[u8] = if uses_stream { b"\x81\xfe" } else { b"POST " };
    let cluster = start_cluster().await;
    let (api, proxy) = (cluster.api(0), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (proxy_url, address) = (format!("http://{}", proxy.local_addr().unwrap()), api.url.replace("http://", ""));
    let (attempt_count, is_released) = (watch::Sender::new(0), watch::Sender::new(false));
    // Drops the first attempt, and holds the later ones until `is_released`.
    let forward_connection = async |client: TcpStream| {
        let (mut client_reader, mut client_writer) = client.into_split();
        let (mut server_reader, mut server_writer) = TcpStream::connect(&address).await?.into_split();
        let forward_requests = async {
            let mut request = Vec::with_capacity(1 << 16);
            while client_reader.read_buf(&mut request).await? > 0 {
                if skip_short_frames(&request).starts_with(attempt_prefix) {
                    attempt_count.send_modify(|count| *count += 1);
                    if *attempt_count.borrow() == 1 {
                        break;
                    }
                    is_released.subscribe().wait_for(|is_released| *is_released).await.unwrap();
                }
                server_writer.write_all(&request).await?;
                request.clear();
            }
            Ok(0)
        };
        tokio::select! {
            result = forward_requests => result,
            result = tokio::io::copy(&mut server_reader, &mut client_writer) => result,
        }
    };
    let connections = futures::stream::repeat(()).then(async |()| proxy.accept().await.unwrap().0);
    let run_proxy = connections.for_each_concurrent(None, async |client| drop(forward_connection(client).await));

    let options = ClientOptions { uses_stream, uses_only_given_urls: true, ..ClientOptions::default() };
    let session = Client::with_options([proxy_url], options).unwrap().session("a");
    let recreate_session = async {
        attempt_count.subscribe().wait_for(|count| *count > 1).await.unwrap();
        delete_session(&api).await;
        api.transact("a", &[CREATE]).await.expect_ok();
        is_released.send_replace(true);
    };
    let statements = [Statement::new(INSERT)];
    let (result, ()) = tokio::select! {
        results = futures::future::join(session.transact(&statements), recreate_session) => results,
        () = run_proxy => unreachable!(),
    };
    assert_eq!(api.query_value("a", COUNT).await, 0, "the retry ran in the next incarnation");
    assert_eq!(result.unwrap_err().code(), Some("session_deleted"));
}
