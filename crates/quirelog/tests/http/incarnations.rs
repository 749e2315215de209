//! Requests that are in progress while their session is deleted, and perhaps created again.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::StreamExt;
use quirelog::{App, Context};
use quirelog_client::{Client, ClientOptions, Session, Statement};
use quirelog_format::{ClusterId, SessionId};
use quirelog_protocol::Store;
use quirelog_protocol::control::ClusterSettings;
use quirelog_protocol::shard::{Query, Reply};
use quirelog_protocol::version::{BASE_VERSION, PROTOCOL_VERSION};
use quirelog_state::MemoryStore;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::backup_fixture::BackupCluster;
use crate::harness::{Api, Cluster, HttpReply, build_bulk_insert, build_statements, wait_until};
use crate::restore::{edit_file, export_session, import_session};

const CREATE: &str = "CREATE TABLE IF NOT EXISTS items(value)";
const INSERT: &str = "INSERT INTO items VALUES (1)";
const COUNT: &str = "SELECT count(*) FROM items";
const SESSION_PATH: &str = "/v1/sessions/a";
const HOUR_MS: u64 = 3_600_000;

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
        context.send("b", "sql_script", &json!({"steps": [build_statements(&[INSERT])]})).await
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
async fn connect_through_proxy(api: &Api, loses_reply: Arc<AtomicBool>) -> Client {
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
    Client::with_options([proxy_url], ClientOptions { uses_only_given_urls: true, ..ClientOptions::default() }).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_reply_is_retried_in_a_session_that_was_deleted_and_created_earlier() {
    let cluster = start_cluster().await;
    let api = cluster.api(0);
    delete_session(&api).await;
    api.transact("a", &[CREATE]).await.expect_ok();
    // On a loaded machine, a client may stop waiting for the sequences.
    wait_until(async || {
        let client = connect_through_proxy(&api, Arc::new(true.into())).await;
        client.session("a").transact(&[Statement::new(INSERT)]).await.is_ok()
    })
    .await;
    assert_eq!(api.query_value("a", COUNT).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_reply_is_retried_right_after_the_session_was_created_again() {
    lose_replies_after_recreations(async |session| session.transact(&[Statement::new(INSERT)]).await.map(drop)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn uncommitted_write_is_not_bound_again_if_the_delete_is_younger_than_the_call() {
    let cluster = start_cluster().await;
    let (api, loses_reply) = (cluster.api(0), Arc::new(AtomicBool::new(false)));
    let session = connect_through_proxy(&api, loses_reply.clone()).await.session("a");
    // A round succeeds if the client happens to fetch the sequences between the delete and its write.
    wait_until(async || {
        cluster.clock.offset_ms.store(HOUR_MS, Ordering::Relaxed);
        delete_session(&api).await;
        api.transact("a", &[CREATE]).await.expect_ok();
        cluster.clock.offset_ms.store(0, Ordering::Relaxed);
        loses_reply.store(true, Ordering::Relaxed);
        session.transact(&[Statement::new(INSERT)]).await.is_err_and(|error| error.code() == Some("session_deleted"))
    })
    .await;
    assert_eq!(api.query_value("a", COUNT).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_that_a_delete_overtakes_does_not_run_in_the_next_incarnation() {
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
                if request.starts_with(b"POST ") {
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

    let options = ClientOptions { uses_only_given_urls: true, ..ClientOptions::default() };
    let (session, started_at) = (Client::with_options([proxy_url], options).unwrap().session("a"), Instant::now());
    let recreate_session = async {
        attempt_count.subscribe().wait_for(|count| *count > 1).await.unwrap();
        delete_session(&api).await;
        api.transact("a", &[CREATE]).await.expect_ok();
        // The delete becomes older than the call was when it sent its retry.
        tokio::time::sleep(started_at.elapsed()).await;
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

#[tokio::test(flavor = "multi_thread")]
async fn refusal_has_the_delete_age_only_for_an_uncommitted_key_of_a_recreated_session() {
    let cluster = start_cluster().await;
    let api = cluster.api(0);
    let has_delete_age = async |key: &str| {
        let request = http::Request::post(format!("{}{SESSION_PATH}/transactions", api.url));
        let request = request.header("Idempotency-Key", key).header("Quirelog-Bound-Sequence", 0);
        let response = api.client.request(request.body(build_statements(&[CREATE]).to_string().into()).unwrap());
        let response = response.await.unwrap();
        assert_eq!(response.status(), 404);
        response.headers().contains_key("Quirelog-Delete-Age-Ms")
    };
    api.transact_with_key("a", "committed", &[CREATE]).await.expect_ok();
    delete_session(&api).await;
    assert!(!has_delete_age("unused").await, "a retry must not create the session again");
    for _ in 0..2 {
        api.transact("a", &[CREATE]).await.expect_ok();
        assert_eq!([has_delete_age("committed").await, has_delete_age("unused").await], [false, true]);
        delete_session(&api).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_reply_to_a_start_is_retried_right_after_the_session_was_created_again() {
    let input = json!({"steps": [build_statements(&[INSERT])]});
    lose_replies_after_recreations(async |session| {
        session.start_workflow("w", "sql_script", input.clone()).await.map(drop)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_reply_to_maintenance_is_retried_right_after_the_session_was_created_again() {
    lose_replies_after_recreations(async |session| {
        session.run_maintenance("checkpoint").await?;
        session.transact(&[Statement::new(INSERT)]).await.map(drop)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn keyed_start_in_a_utf16_session_does_not_run_again_after_a_delete() {
    let body = json!({"name": "sql_script", "input": {"steps": [build_statements(&[INSERT])]}}).to_string();
    for encoding in ["UTF-16le", "UTF-16be"] {
        let cluster = Cluster::start(1).await;
        let api = cluster.api(0);
        let file = edit_file(&Default::default(), &format!("PRAGMA encoding = '{encoding}'; {CREATE}"));
        import_session(&api, "a", "", file).await.expect_ok();
        let start_workflow = async |key| api.send("PUT", "/v1/sessions/a/workflows/w", Some(key), body.clone()).await;
        let keys = ["first", "repeat"];
        for key in keys {
            start_workflow(key).await.expect_ok();
        }
        api.transact_with_key("a", "transaction", &[INSERT]).await.expect_ok();
        delete_session(&api).await;
        for key in keys {
            start_workflow(key).await.expect_error(409, "idempotency_conflict");
        }
        api.transact_with_key("a", "transaction", &[INSERT]).await.expect_error(409, "idempotency_conflict");
        start_workflow("new").await.expect_ok();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn keyed_start_does_not_run_again_after_a_delete() {
    const PATH: &str = "/v1/sessions/a/workflows/w?wait_ms=30000";
    let cluster = start_cluster().await;
    let api = cluster.api(0);
    let body = json!({"name": "sql_script", "input": {"steps": [build_statements(&[CREATE, INSERT])]}}).to_string();
    let start_workflow = async |key| api.send("PUT", PATH, Some(key), body.clone()).await;
    let has_delete_age = async |key: Option<&str>| {
        let request = http::Request::put(format!("{}{PATH}", api.url)).header("Quirelog-Bound-Sequence", 0);
        let request = key.into_iter().fold(request, |request, key| request.header("Idempotency-Key", key));
        let response = api.client.request(request.body(body.clone().into()).unwrap()).await.unwrap();
        assert_eq!(response.status(), 404);
        response.headers().contains_key("Quirelog-Delete-Age-Ms")
    };
    start_workflow("w").await.expect_ok();
    start_workflow("repeat").await.expect_ok();
    let lsn = api.get_status("a").await["lsn"].clone();
    start_workflow("\"repeat\"").await.expect_ok();
    assert_eq!(api.get_status("a").await["lsn"], lsn);
    // The key of a start stays free, also if it is the workflow's id.
    api.send("PUT", "/v1/sessions/a/workflows/other", Some("other"), body.clone()).await.expect_ok();
    api.transact_with_key("a", "other", &[INSERT]).await.expect_ok();
    delete_session(&api).await;
    for key in ["w", "repeat"] {
        start_workflow(key).await.expect_error(409, "idempotency_conflict");
    }
    api.get(SESSION_PATH).await.expect_error(404, "not_found");
    start_workflow("new").await.expect_ok();
    assert_eq!(
        [has_delete_age(Some("w")).await, has_delete_age(None).await, has_delete_age(Some("unused")).await],
        [false, false, true]
    );

    displace_recent_keys(&cluster.api(1)).await;
    delete_session(&api).await;
    start_workflow("new").await.expect_error(409, "idempotency_conflict");
}

/// `write` must insert one row.
async fn lose_replies_after_recreations(write: impl AsyncFn(&Session) -> Result<(), quirelog_client::Error>) {
    let cluster = start_cluster().await;
    let (api, loses_reply) = (cluster.api(0), Arc::new(AtomicBool::new(false)));
    let session = connect_through_proxy(&api, loses_reply.clone()).await.session("a");
    // A round tests nothing if the client happens to fetch the sequences between the delete and its write.
    for _ in 0..50 {
        delete_session(&api).await;
        api.transact("a", &[CREATE]).await.expect_ok();
        // The age of the delete is compared in whole milliseconds.
        cluster.clock.offset_ms.fetch_add(10, Ordering::Relaxed);
        loses_reply.store(true, Ordering::Relaxed);
        if let Err(error) = write(&session).await {
            assert_eq!(error.code(), Some("session_deleted"));
            panic!("a live session was reported as deleted");
        }
        wait_until(async || api.query_value("a", COUNT).await == 1).await;
    }
}

/// Commits as many steps as a delete records keys for.
pub async fn displace_recent_keys(api: &Api) {
    let run_steps = async |_| {
        for _ in 0..512 {
            wait_until(async || api.transact("a", &["SELECT 1"]).await.status == 200).await;
        }
    };
    futures::future::join_all((0..8).map(run_steps)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_session_accepts_new_keys_although_its_delete_recorded_only_the_last() {
    let cluster = start_cluster().await;
    let api = cluster.api(1);
    let first_reply = api.transact_with_key("a", "old", &[CREATE, INSERT]).await.expect_ok();
    let file = export_session(&api, "a").await;
    displace_recent_keys(&api).await;
    api.transact_with_key("a", "last", &[INSERT]).await.expect_ok();
    delete_session(&api).await;
    import_session(&api, "a", "?engine_state=keep", file).await.expect_ok();
    api.transact_with_key("a", "new", &[INSERT]).await.expect_ok();
    assert_eq!(api.transact_with_key("a", "old", &[CREATE, INSERT]).await.expect_ok(), first_reply);
    api.transact_with_key("a", "last", &[INSERT]).await.expect_error(409, "idempotency_conflict");
    assert_eq!(api.query_value("a", COUNT).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn older_key_is_refused_after_the_export_of_a_clone_is_restored() {
    let cluster = start_cluster().await;
    let api = cluster.api(1);
    api.transact_with_key("a", "old", &[INSERT]).await.expect_ok();
    api.post(&format!("{SESSION_PATH}/clone"), json!({"target": "repair"})).await.expect_ok();
    api.transact("repair", &["CREATE TABLE corrections(value)"]).await.expect_ok();
    displace_recent_keys(&api).await;
    delete_session(&api).await;
    import_session(&api, "a", "?engine_state=keep", export_session(&api, "repair").await).await.expect_ok();
    api.transact_with_key("a", "old", &[INSERT]).await.expect_error(409, "idempotency_conflict");
    assert_eq!(api.query_value("a", COUNT).await, 1);
}

/// A known issue: see journal/bug-recreated-session-refuses-new-keys.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "an unused key was refused")]
async fn recreated_session_accepts_new_keys_although_its_delete_recorded_only_the_last() {
    let cluster = start_cluster().await;
    let api = cluster.api(1);
    api.transact_with_key("a", "old", &[INSERT]).await.expect_ok();
    displace_recent_keys(&api).await;
    delete_session(&api).await;
    api.transact("a", &[CREATE]).await.expect_ok();
    assert_eq!(api.transact_with_key("a", "new", &[INSERT]).await.status, 200, "an unused key was refused");
}

#[tokio::test(flavor = "multi_thread")]
async fn older_key_of_a_deleted_incarnation_is_refused() {
    const OLD_UUID: &str = "01890000-0000-7000-8000-000000000000";
    const NEW_UUID: &str = "ffff0000-0000-7000-8000-000000000000";
    let cluster = start_cluster().await;
    let api = cluster.api(1);
    for key in ["old", OLD_UUID] {
        api.transact_with_key("a", key, &[CREATE, INSERT]).await.expect_ok();
    }
    displace_recent_keys(&api).await;
    delete_session(&api).await;
    for key in ["old", OLD_UUID] {
        let problem =
            api.transact_with_key("a", key, &[CREATE, INSERT]).await.expect_error(409, "idempotency_conflict");
        assert!(problem["detail"].as_str().unwrap().contains("Quirelog-Bound-Sequence"), "{problem}");
    }
    api.transact_with_key("a", NEW_UUID, &[CREATE]).await.expect_ok();
    cluster.clock.offset_ms.store(46 * 86_400_000, Ordering::Relaxed);
    wait_until(async || api.transact_with_key("a", "old", &[CREATE, INSERT]).await.status == 200).await;
}

async fn assert_keyed_retry_is_refused(api: &Api) {
    let reply = api.transact_with_key("a", "key", &[CREATE, INSERT]).await;
    assert_ne!(reply.status, 200, "the keyed retry ran again");
    reply.expect_error(409, "idempotency_conflict");
}

/// A known issue: see journal/bug-keyed-retry-after-delete.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the keyed retry ran again")]
async fn key_of_an_incarnation_that_was_deleted_before_set_version_is_refused() {
    let cluster = Cluster::start_at_version(BASE_VERSION, 1, App::new, |_| {}).await;
    let api = cluster.api(0);
    api.transact_with_key("a", "key", &[CREATE, INSERT]).await.expect_ok();
    delete_session(&api).await;
    assert_keyed_retry_is_refused(&api).await;
}

/// A known issue: see journal/bug-keyed-start-before-set-version.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the keyed start ran again")]
async fn key_of_a_start_from_before_set_version_is_refused_after_a_later_delete() {
    let mut cluster = Cluster::start_at_version(BASE_VERSION, 1, App::new, |_| {}).await;
    let body = json!({"name": "sql_script", "input": {"steps": [build_statements(&[CREATE, INSERT])]}}).to_string();
    let start_workflow =
        async |api: &Api| api.send("PUT", "/v1/sessions/a/workflows/w", Some("start"), body.clone()).await;
    cluster.api(0).transact_with_key("a", "key", &[CREATE, INSERT]).await.expect_ok();
    start_workflow(&cluster.api(0)).await.expect_ok();
    cluster.set_version(PROTOCOL_VERSION).await;
    cluster.add_node("upgraded", App::new(), |_| {}).await;
    cluster.move_session("a", 1).await;
    let api = cluster.api(1);
    delete_session(&api).await;
    assert_keyed_retry_is_refused(&api).await;
    assert_ne!(start_workflow(&api).await.status, 200, "the keyed start ran again");
}

/// Restores the state of `backup` at `time_ms` into a new cluster, whose backup is off.
async fn restore_cluster(backup: BackupCluster, time_ms: u64) -> BackupCluster {
    let settings = backup.cluster.store.get_settings();
    let settings = ClusterSettings { cluster_id: ClusterId(settings.cluster_id.0 + 1), ..settings };
    let (store, plan) = (Arc::new(MemoryStore::new(settings)), backup.plan_restore(time_ms).await.unwrap());
    plan.restore_cluster(&*store, settings.cluster_id, &|_| {}).await.unwrap();
    let mut cluster = Cluster { nodes: Vec::new(), store, ..backup.cluster };
    cluster.add_node("server-0", App::new(), |config| config.backup_interval = Duration::from_millis(25)).await;
    cluster.api(0).get(SESSION_PATH).await.expect_error(404, "not_found");
    BackupCluster { api: cluster.api(0), cluster, shard: backup.shard }
}

#[tokio::test(flavor = "multi_thread")]
async fn key_of_a_deleted_incarnation_is_refused_after_a_restore_of_the_cluster() {
    let backup = BackupCluster::start().await;
    backup.api.transact_with_key("a", "key", &[CREATE, INSERT]).await.expect_ok();
    backup.delete_session().await;
    backup.api.transact_with_key("a", "key", &[CREATE, INSERT]).await.expect_error(409, "idempotency_conflict");
    backup.wait_for_backup().await;
    let target = restore_cluster(backup, u64::MAX).await;
    assert_keyed_retry_is_refused(&target.api).await;

    target.set_retention(HOUR_MS).await;
    target.wait_for_backup().await;
    assert_keyed_retry_is_refused(&restore_cluster(target, u64::MAX).await.api).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_has_the_keys_of_a_delete_in_a_gap_but_none_from_after_its_cut() {
    let backup = BackupCluster::start().await;
    backup.api.transact_with_key("a", "key", &[CREATE, INSERT]).await.expect_ok();
    backup.run_in_gap(backup.delete_session()).await;
    let time_ms = backup.take_time_ms().await;
    backup.wait_for_backup().await;
    backup.api.transact_with_key("a", "lost", &[CREATE, INSERT]).await.expect_ok();
    backup.delete_session().await;
    backup.wait_for_backup().await;
    assert_eq!(backup.list_problems().await, [] as [String; 0]);
    let target = restore_cluster(backup, time_ms).await;
    assert_keyed_retry_is_refused(&target.api).await;
    target.api.transact_with_key("a", "lost", &[CREATE, INSERT]).await.expect_ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn key_of_a_purged_incarnation_is_refused_after_a_restore_to_before_its_delete() {
    let backup = BackupCluster::start().await;
    backup.api.transact_with_key("a", "key", &[CREATE, INSERT]).await.expect_ok();
    backup.wait_for_backup().await;
    let time_ms = backup.take_time_ms().await;
    backup.wait_for_backup().await;
    backup.delete_session().await;
    backup.api.send("POST", "/v1/sessions/a/purge", None, "").await.expect_ok();
    wait_until(async || backup.fetch_status().await.purges.is_empty()).await;
    let target = restore_cluster(backup, time_ms).await;
    assert_keyed_retry_is_refused(&target.api).await;
    target.api.transact_with_key("a", "unused", &[CREATE, INSERT]).await.expect_ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn refusal_has_no_age_of_an_earlier_delete_after_a_restore_to_before_a_purged_one() {
    let backup = BackupCluster::start().await;
    backup.api.transact("a", &[CREATE]).await.expect_ok();
    backup.delete_session().await;
    let sequence = backup.api.get("/v1/sessions/a/sequence").await.expect_ok()["sequence"].to_string();
    let send_bound_request = async |api: &Api| {
        let request = http::Request::post(format!("{}{SESSION_PATH}/transactions", api.url));
        let request = request.header("Idempotency-Key", "key").header("Quirelog-Bound-Sequence", &sequence);
        api.client.request(request.body(build_statements(&[CREATE, INSERT]).to_string().into()).unwrap()).await.unwrap()
    };
    assert_eq!(send_bound_request(&backup.api).await.status(), 200);
    backup.wait_for_backup().await;
    let time_ms = backup.take_time_ms().await;
    backup.wait_for_backup().await;
    backup.delete_session().await;
    backup.api.send("POST", "/v1/sessions/a/purge", None, "").await.expect_ok();
    wait_until(async || backup.fetch_status().await.purges.is_empty()).await;
    let target = restore_cluster(backup, time_ms).await;
    target.api.transact("a", &[CREATE]).await.expect_ok();
    let response = send_bound_request(&target.api).await;
    assert_eq!(response.status(), 404);
    assert_eq!(response.headers().get("Quirelog-Delete-Age-Ms"), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn key_of_a_deleted_incarnation_is_refused_unless_the_request_is_bound() {
    let cluster = start_cluster().await;
    let start = json!({"name": "sql_script", "input": {"steps": [{"signal": "approval"}]}}).to_string();
    for (api, key) in [(cluster.api(0), "forwarded"), (cluster.api(1), "direct")] {
        let (quoted_key, signal_key) = (format!("\"{key}\""), format!("{key}-signal"));
        let start_workflow =
            async || api.send("PUT", "/v1/sessions/a/workflows/w", None, start.clone()).await.expect_ok();
        let signal = async || api.send("POST", "/v1/sessions/a/workflows/w/signals/other", Some(&signal_key), "").await;
        let reply = api.transact_with_key("a", key, &[CREATE, INSERT]).await.expect_ok();
        start_workflow().await;
        signal().await.expect_ok();
        let file = api.get("/v1/sessions/a/database").await.body;
        delete_session(&api).await;
        api.transact_with_key("a", &quoted_key, &[CREATE, INSERT]).await.expect_error(409, "idempotency_conflict");
        api.get(SESSION_PATH).await.expect_error(404, "not_found");

        api.send("PUT", "/v1/sessions/a/database?engine_state=keep", None, file).await.expect_ok();
        assert_eq!(api.transact_with_key("a", key, &[CREATE, INSERT]).await.expect_ok(), reply);
        delete_session(&api).await;
        api.transact_with_key("a", &format!("{key}-new"), &[CREATE]).await.expect_ok();
        start_workflow().await;
        api.transact_with_key("a", key, &[CREATE, INSERT]).await.expect_error(409, "idempotency_conflict");
        signal().await.expect_error(409, "idempotency_conflict");

        let session = Client::new([&api.url]).unwrap().session("a");
        session.transact_with_key(key, &[Statement::new(INSERT)]).await.unwrap();
        assert_eq!(api.query_value("a", COUNT).await, 1);
    }
}

/// Node 1 owns `a`, whose last step has the key "last". Most of its journal is in bulk storage, which does not respond.
async fn start_outage_with_cold_journal() -> Cluster {
    let cluster = Cluster::start_with(2, |config| {
        let bulk = &mut config.pages.read.bulk;
        (bulk.demand_timeout, bulk.scan_timeout) = (Duration::from_secs(2), Duration::from_secs(2));
        config.pages.warm_set_bytes = 0;
    });
    let cluster = cluster.await;
    cluster.create_ledger("a", 0).await;
    for _ in 0..40 {
        cluster.api(0).transact("a", &[&build_bulk_insert(100), "SELECT hex(randomblob(1000))"]).await.expect_ok();
    }
    cluster.api(0).run_maintenance("a", "promote").await;
    cluster.move_session("a", 1).await;
    for (key, sql) in [("rows", &*build_bulk_insert(200)), ("last", CREATE)] {
        wait_until(async || cluster.api(1).transact_with_key("a", key, &[sql]).await.status == 200).await;
    }
    cluster.bulk.config_mut(|config| config.wait_get_per_call = Duration::from_secs(600));
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn delete_is_refused_until_it_can_read_the_keys() {
    let cluster = start_outage_with_cold_journal().await;
    let api = cluster.api(1);
    let problem = api.send("DELETE", SESSION_PATH, None, "").await.expect_error(503, "bulk_unavailable");
    assert_eq!(problem["outcome"], "not_committed");
    cluster.bulk.config_mut(|config| config.wait_get_per_call = Duration::ZERO);
    wait_until(async || api.send("DELETE", SESSION_PATH, None, "").await.status == 200).await;
    api.transact_with_key("a", "last", &[CREATE]).await.expect_error(409, "idempotency_conflict");
}

#[tokio::test(flavor = "multi_thread")]
async fn key_is_refused_after_a_delete_from_a_full_shard_during_an_outage() {
    let cluster = start_outage_with_cold_journal().await;
    let (api, settings) = (cluster.api(1), cluster.store.get_settings());
    let set_budget = async |budget_bytes: u64| {
        let body = json!({"hot_budget_bytes": budget_bytes}).to_string();
        api.send("PUT", "/v1/cluster/hot_budget", None, body).await.expect_ok();
        let has_budget = async |shard| {
            matches!(cluster.store.query(shard, Query::GetUsage).await,
                Ok(Reply::Usage(usage)) if usage.share_bytes * u64::from(settings.shard_count) == budget_bytes)
        };
        wait_until(async || has_budget(SessionId::new("a").unwrap().slot().shard(settings.shard_count)).await).await;
    };
    // The snapshot keeps the session's tail in the hot tier.
    api.post("/v1/sessions/a/snapshots", json!({"ttl_ms": 600_000})).await.expect_ok();
    set_budget(u64::from(settings.shard_count) << 16).await;
    delete_session(&api).await;
    set_budget(settings.hot_budget_bytes).await;
    let retry = async || api.transact_with_key("a", "last", &[CREATE]).await.status;
    wait_until(async || retry().await != 503).await;
    assert_eq!(retry().await, 409, "a keyed retry ran again");
}
