use std::sync::atomic::Ordering;
use std::time::Duration;

use quirelog::App;
use quirelog_client::Client;
use quirelog_protocol::shard::{Query, Rejection};
use serde_json::json;

use crate::harness::{Cluster, build_statements, wait_until};

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_outlives_rewrites_a_failover_and_a_delete() {
    let mut cluster = Cluster::start(2).await;
    cluster.create_ledger("a", 1).await;
    let api = cluster.api(0);
    api.transact("a", &["INSERT INTO items VALUES ('old')"]).await.expect_ok();
    api.run_maintenance("a", "promote").await;
    let snapshot = cluster.api(1).send("POST", "/v1/sessions/a/snapshots", None, "").await.expect_ok();
    assert_eq!(snapshot["lsn"], 2);
    let path = format!("/v1/sessions/a/snapshots/{}", snapshot["snapshot_id"].as_str().unwrap());

    api.transact("a", &["UPDATE items SET value = 'new'"]).await.expect_ok();
    cluster.crash_node(1);
    for operation in ["checkpoint", "promote", "compact", "cleanup"] {
        api.run_maintenance("a", operation).await;
    }
    api.send("DELETE", "/v1/sessions/a", None, "").await.expect_ok();
    api.query("a", "SELECT 1").await.expect_error(404, "not_found");

    let query = async |sql| api.post(&format!("{path}/query"), build_statements(&[sql])).await;
    let reply = query("SELECT value FROM items").await;
    assert_eq!((reply.get_first_value(), &reply.json()["lsn"]), (json!("old"), &json!(2)));
    query("DELETE FROM items").await.expect_error(400, "sql_error");
    for _ in 0..2 {
        api.send("DELETE", &path, None, "").await.expect_ok();
    }
    query("SELECT value FROM items").await.expect_error(410, "snapshot_expired");
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_is_reachable_only_through_its_own_session() {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    cluster.create_ledger("a", 0).await;
    let snapshot = api.post("/v1/sessions/a/snapshots", json!({"ttl_ms": 60_000})).await.expect_ok();
    let build_path =
        |session| format!("/v1/sessions/{session}/snapshots/{}", snapshot["snapshot_id"].as_str().unwrap());
    let query =
        async |session| api.post(&format!("{}/query", build_path(session)), build_statements(&["SELECT 1"])).await;
    for other in ["b", "c", "d", "e"] {
        assert!(matches!(query(other).await.status, 404 | 410));
        api.send("DELETE", &build_path(other), None, "").await;
    }
    assert_eq!(query("a").await.get_first_value(), 1);
    api.post("/v1/sessions/b/snapshots", json!({})).await.expect_error(404, "not_found");
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_beyond_the_limit_is_refused_while_export_and_clone_work() {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    cluster.create_ledger("a", 0).await;
    for _ in 0..1_000 {
        api.post("/v1/sessions/a/snapshots", json!({"ttl_ms": 3_600_000})).await.expect_ok();
    }
    let problem = api.post("/v1/sessions/a/snapshots", json!({})).await.expect_error(413, "limit_exceeded");
    assert!(problem["detail"].as_str().unwrap().contains("limit of 1000 snapshots"), "{problem}");
    assert_eq!(api.get("/v1/sessions/a/database").await.status, 200);
    api.post("/v1/sessions/a/clone", json!({"target": "b"})).await.expect_ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshots_of_one_session_do_not_fill_the_shard_and_are_listed_after_its_delete() {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    api.send("PUT", "/v1/cluster/hot_budget", None, json!({"hot_budget_bytes": 64 << 20}).to_string())
        .await
        .expect_ok();
    let list_snapshots = async || api.get("/v1/sessions/a/snapshots").await.expect_ok();
    wait_until(async || list_snapshots().await["retained_limit_bytes"] == (32 << 20) * 8 / 100).await;
    api.transact("a", &["CREATE TABLE items AS SELECT 1 AS value"]).await.expect_ok();
    let mut ids = Vec::new();
    let refusal = loop {
        api.transact("a", &["UPDATE items SET value = randomblob(500000)"]).await.expect_ok();
        let reply = api.post("/v1/sessions/a/snapshots", json!({"ttl_ms": 3_600_000})).await;
        if reply.status != 200 {
            break reply.expect_error(413, "limit_exceeded");
        }
        ids.push(reply.json()["snapshot_id"].clone());
    };
    assert!(refusal["detail"].as_str().unwrap().contains("in the hot tier"), "{refusal}");

    api.send("DELETE", "/v1/sessions/a", None, "").await.expect_ok();
    let list = list_snapshots().await;
    assert!(list["retained_bytes"].as_u64().unwrap() < 16 << 20, "{list}");
    let snapshots = list["snapshots"].as_array().unwrap();
    assert!(snapshots.iter().map(|snapshot| &snapshot["snapshot_id"]).eq(&ids));
    for snapshot in snapshots {
        assert!(snapshot["pinned_bytes"].as_u64().unwrap() > 500_000 && snapshot["is_session_deleted"] == true);
        let path = format!("/v1/sessions/a/snapshots/{}", snapshot["snapshot_id"].as_str().unwrap());
        api.send("DELETE", &path, None, "").await.expect_ok();
    }
    assert_eq!(list_snapshots().await["snapshots"], json!([]));
    assert_eq!(api.get("/v1/cluster").await.expect_ok()["hot_bytes"], 0);
}

/// Node 1 has not read the marker, and the leader does not confirm that it hears all voters.
#[tokio::test(flavor = "multi_thread")]
async fn shard_that_a_forced_recovery_may_have_replaced_serves_no_export_or_snapshot() {
    let mut cluster = Cluster::start(1).await;
    cluster.create_ledger("a", 0).await;
    let snapshot = cluster.api(0).post("/v1/sessions/a/snapshots", json!({"ttl_ms": 600_000})).await.expect_ok();
    let query_route = format!("snapshots/{}/query", snapshot["snapshot_id"].as_str().unwrap());
    cluster.bulk.config_mut(|config| config.wait_get_per_call = Duration::from_secs(600));
    cluster.add_node("server-1", App::new(), |_| {}).await;
    let reject_query = |query: &Query| matches!(query, Query::GetHistoryStatus).then_some(Rejection::NotFound);
    cluster.nodes[1].link.reject_query.send_replace(reject_query);

    let (api, query) = (cluster.api(1), build_statements(&["SELECT 1"]).to_string());
    let requests = [
        ("GET", "database", ""),
        ("POST", "snapshots", ""),
        ("POST", &query_route, &query),
        ("GET", "sequence", ""),
        ("POST", "purge", ""),
    ];
    let assert_refused = async |(method, route, body): (&str, &str, &str)| {
        let reply = api.send(method, &format!("/v1/sessions/a/{route}"), None, body.to_owned()).await;
        assert_eq!(reply.status, 503, "{method} {route}");
        assert!(reply.json()["detail"].as_str().unwrap().contains("only the marker can show"), "{reply:?}");
    };
    futures::future::join_all(requests.map(assert_refused)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_after_a_lost_store_reply_creates_no_second_snapshot() {
    let cluster = Cluster::start(1).await;
    cluster.create_ledger("a", 0).await;
    let (api, link) = (cluster.api(0), &cluster.nodes[0].link);
    let count_snapshots =
        async || api.get("/v1/sessions/a/snapshots").await.expect_ok()["snapshots"].as_array().unwrap().len();
    let session = Client::new([&api.url]).unwrap().session("a");
    link.are_replies_lost.store(true, Ordering::Relaxed);
    let end_fault = async {
        wait_until(async || count_snapshots().await > 0).await;
        link.are_replies_lost.store(false, Ordering::Relaxed);
    };
    let (snapshot, ()) = tokio::join!(session.create_snapshot(Duration::from_secs(600)), end_fault);
    let _snapshot = snapshot.unwrap();
    assert_eq!(count_snapshots().await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_exports_have_the_limit_of_snapshots_except_for_one() {
    let cluster = Cluster::start_with(1, |config| config.limits.transfer_timeout = Duration::from_secs(3_600)).await;
    let api = cluster.api(0);
    cluster.create_ledger("a", 0).await;
    // Larger than the buffers of a connection.
    api.transact("a", &["INSERT INTO items VALUES (zeroblob(60000000))"]).await.expect_ok();
    for _ in 0..999 {
        api.post("/v1/sessions/a/snapshots", json!({"ttl_ms": 3_600_000})).await.expect_ok();
    }
    let url = format!("{}/v1/sessions/a/database", api.url);
    let start_export = async || api.client.get(url.parse().unwrap()).await.unwrap();
    let (limited_export, exempt_export) = (start_export().await, start_export().await);
    assert_eq!([limited_export.status(), exempt_export.status(), start_export().await.status()], [200, 200, 429]);
    drop(exempt_export);
    wait_until(async || start_export().await.status() == 200).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_exports_are_charged_for_their_tails() {
    let cluster = Cluster::start_with(1, |config| {
        // A session's share has room for the tail of only one export.
        (config.limits.work_memory_bytes, config.limits.transfer_timeout) = (2 << 20, Duration::from_secs(3_600));
    });
    let cluster = cluster.await;
    let api = cluster.api(0);
    cluster.create_ledger("a", 0).await;
    api.transact("a", &["INSERT INTO items VALUES (zeroblob(60000000))"]).await.expect_ok();
    let url = format!("{}/v1/sessions/a/database", api.url);
    let start_export = async || api.client.get(url.parse().unwrap()).await.unwrap();
    api.run_maintenance("a", "checkpoint").await;
    let exports = [start_export().await, start_export().await];
    assert_eq!(exports.map(|export| export.status()), [200, 200]);
    wait_until(async || api.get("/v1/sessions/a/snapshots").await.expect_ok()["snapshots"] == json!([])).await;

    api.transact("a", &["INSERT INTO items VALUES (randomblob(400000))"]).await.expect_ok();
    let exports = [start_export().await, start_export().await];
    assert_eq!(exports.map(|export| export.status()), [200, 429]);
}

#[tokio::test(flavor = "multi_thread")]
async fn tail_of_an_export_takes_no_memory_for_replies() {
    let cluster = Cluster::start_with(1, |config| {
        // A session's share has room for the chunks of one export and a reply, but not for the tail too.
        (config.limits.request_memory_bytes, config.limits.transfer_timeout) = (9 << 20, Duration::from_secs(3_600));
    });
    let cluster = cluster.await;
    let api = cluster.api(0);
    cluster.create_ledger("a", 0).await;
    api.transact("a", &["INSERT INTO items VALUES (zeroblob(60000000))"]).await.expect_ok();
    api.run_maintenance("a", "checkpoint").await;
    api.transact("a", &["INSERT INTO items VALUES (randomblob(400000))"]).await.expect_ok();
    let export = api.client.get(format!("{}/v1/sessions/a/database", api.url).parse().unwrap()).await.unwrap();
    assert_eq!(export.status(), 200);
    api.transact("a", &["SELECT hex(randomblob(10000))"]).await.expect_ok();
}
