use std::time::{Duration, Instant};

use http_body_util::BodyExt;
use quirelog_protocol::Store;
use quirelog_protocol::control::{ControlReply, ControlRequest};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{Cluster, wait_until};

#[tokio::test(flavor = "multi_thread")]
async fn listing_merges_the_shards_in_id_order() {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    let expected_ids: Vec<_> = (0..10).map(|index| format!("eu-{index}")).collect();
    for id in expected_ids.iter().map(String::as_str).chain(["asia", "us"]) {
        api.transact(id, &["SELECT 1"]).await.expect_ok();
    }
    let (mut listed_ids, mut cursor) = (Vec::new(), json!(""));
    while let Some(text) = cursor.as_str() {
        let page = api.get(&format!("/v1/sessions?prefix=eu-&limit=3&cursor={text}")).await.expect_ok();
        listed_ids.extend(page["sessions"].as_array().unwrap().iter().map(|session| session["id"].clone()));
        cursor = page["next_cursor"].clone();
    }
    assert_eq!(listed_ids, expected_ids);
    assert_eq!(api.get("/v1/sessions?workflows=paused").await.expect_ok()["sessions"], json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn status_reports_usage_and_a_changed_budget() {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    cluster.create_ledger("a", 0).await;
    api.send("PUT", "/v1/cluster/hot_budget", None, r#"{"hot_budget_bytes": 123456789}"#).await.expect_ok();
    let status = api.get("/v1/cluster").await.expect_ok();
    assert_eq!((&status["hot_budget_bytes"], &status["session_count"]), (&json!(123_456_789), &json!(1)));
    assert!(status["hot_bytes"].as_u64().unwrap() > 0);
    assert_eq!(status["nodes"][0]["slot_count"], 16_384);
}

#[tokio::test(flavor = "multi_thread")]
async fn drained_server_is_healthy_but_not_ready_and_still_forwards() {
    let cluster = Cluster::start(2).await;
    let api = cluster.api(1);
    cluster.create_ledger("a", 1).await;
    api.get("/readyz").await.expect_ok();
    api.send("POST", "/v1/cluster/servers/server-1/drain", None, "").await.expect_ok();
    wait_until(async || api.get_status("a").await["owner"] == "server-0").await;
    api.get("/healthz").await.expect_ok();
    api.get("/readyz").await.expect_error(503, "unavailable");
    assert_eq!(api.transact("a", &["SELECT 1"]).await.expect_ok()["lsn"], 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn slot_map_names_each_owner_unless_the_client_has_its_version() {
    let cluster = Cluster::start(2).await;
    let api = cluster.api(1);
    cluster.create_ledger("a", 1).await;
    let slot = api.get_status("a").await["slot"].as_u64().unwrap() as usize;
    let map = api.get("/v1/slots?known_version=1").await.expect_ok();
    assert_eq!(map["urls"][map["owners"][slot].as_u64().unwrap() as usize], api.url);
    let known_map = api.get(&format!("/v1/slots?known_version={}", u64::MAX)).await.expect_ok();
    assert_eq!((known_map.get("owners"), &known_map["urls"]), (None, &map["urls"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn server_stays_ready_while_sessions_commit_without_the_control_group() {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    cluster.create_ledger("a", 0).await;
    cluster.nodes[0].link.is_control_cut.send_replace(true);
    // Longer than the silence of the store after which a process is not ready.
    let deadline = Instant::now() + Duration::from_secs(6);
    wait_until(async || {
        api.transact("a", &["SELECT 1"]).await.expect_ok();
        api.get("/readyz").await.expect_ok();
        Instant::now() > deadline
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn owner_that_has_stopped_tells_the_forwarder_to_retry() {
    const BODY: &str = r#"{"statements": [{"sql": "SELECT 1"}]}"#;
    const INTERIM_RESPONSE: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";
    let mut cluster = Cluster::start(1).await;
    cluster.create_ledger("a", 0).await;
    let reply = cluster.nodes[0].link.call_control(ControlRequest::WatchMap { known_version: 0 }).await;
    let Ok(ControlReply::Map(map)) = reply else { panic!("expected a map: {reply:?}") };
    let mut stream = TcpStream::connect(cluster.api(0).url.trim_start_matches("http://")).await.unwrap();
    let head = format!(
        "POST /v1/sessions/a/query HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\nExpect: 100-continue\r\n\
         Connection: close\r\nQuirelog-Assignment-Version: {}\r\nQuirelog-Protocol-Versions: {}\r\n\r\n",
        BODY.len(),
        map.slots[0].version,
        quirelog_protocol::version::VersionRange::get_supported()
    );
    stream.write_all(head.as_bytes()).await.unwrap();
    let mut interim_response = [0; INTERIM_RESPONSE.len()];
    stream.read_exact(&mut interim_response).await.unwrap();
    assert_eq!(interim_response, INTERIM_RESPONSE);

    drop(cluster.nodes.remove(0).server);
    stream.write_all(BODY.as_bytes()).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    assert!(response.contains("has stopped") && response.contains(r#""is_ownership_lost":true"#), "{response}");
}

#[tokio::test(flavor = "multi_thread")]
async fn owner_serves_forwarded_requests_only_from_adjacent_releases() {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    cluster.create_ledger("a", 0).await;
    let reply = cluster.nodes[0].link.call_control(ControlRequest::WatchMap { known_version: 0 }).await;
    let Ok(ControlReply::Map(map)) = reply else { panic!("expected a map: {reply:?}") };
    for (versions, expected_status, expected_text) in [
        ("5-5", 503, "the cluster version is 6"),
        ("5-6", 200, "rows"),
        ("6-7", 200, "rows"),
        ("7-8", 503, "too new"),
        ("3-4", 503, "too old"),
        ("4-3", 400, "not a range"),
    ] {
        let request = http::Request::post(format!("{}/v1/sessions/a/query", api.url))
            .header("Quirelog-Assignment-Version", map.slots[0].version)
            .header("Quirelog-Protocol-Versions", versions)
            .body(r#"{"statements": [{"sql": "SELECT 1"}]}"#.into());
        let (parts, body) = api.client.request(request.unwrap()).await.unwrap().into_parts();
        let text = String::from_utf8(body.collect().await.unwrap().to_bytes().into()).unwrap();
        assert!(parts.status == expected_status && text.contains(expected_text), "{versions}: {text}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn process_that_has_not_joined_tells_only_a_forwarding_process_to_retry() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let _server = quirelog::server::Server::listen(listener, &Default::default(), Default::default()).unwrap();
    let api = crate::harness::Api { url, ..Cluster::start(1).await.api(0) };
    let forwarding_headers = [("Quirelog-Assignment-Version", "1"), ("Quirelog-Cluster-Identity", "1")];
    for header_count in 0..=forwarding_headers.len() {
        let reply =
            api.send_with_headers("POST", "/v1/sessions/a/query", &forwarding_headers[..header_count], "").await;
        assert_eq!(reply.expect_error(503, "unavailable")["is_ownership_lost"] == true, header_count > 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn forwarded_clone_awaits_a_removed_owner_for_as_long_as_that_responds() {
    const FAILOVER_TIMEOUT: Duration = Duration::from_millis(100);
    let mut cluster = Cluster::start(0).await;
    for name in ["server-0", "server-1"] {
        cluster.add_node(name, quirelog::App::new(), |config| config.failover_timeout = FAILOVER_TIMEOUT).await;
    }
    let (api, owner) = (cluster.api(0), &cluster.nodes[1]);
    wait_until(async || api.transact("source", &["CREATE TABLE IF NOT EXISTS items(value)"]).await.status == 200).await;
    wait_until(async || api.transact("target", &["CREATE TABLE IF NOT EXISTS items(value)"]).await.status == 200).await;
    cluster.move_session("target", 1).await;
    wait_until(async || matches!(api.send("DELETE", "/v1/sessions/target", None, "").await.status, 204 | 404)).await;

    owner.link.are_edit_replies_held.send_replace(true);
    let clone = api.send_bound("target", "POST", "/v1/sessions/source/clone", None, r#"{"target": "target"}"#);
    let remove_owner = async {
        wait_until(async || api.get("/v1/sessions/target").await.json()["lsn"] == 1).await;
        owner.link.is_control_cut.send_replace(true);
        cluster.store.disconnect_server(owner.id);
        wait_until(async || api.get("/v1/sessions/target").await.json()["owner"] == "server-0").await;
        tokio::time::sleep(5 * FAILOVER_TIMEOUT).await;
        owner.link.are_edit_replies_held.send_replace(false);
    };
    assert_eq!(tokio::join!(clone, remove_owner).0.expect_ok()["lsn"], 1);
}
