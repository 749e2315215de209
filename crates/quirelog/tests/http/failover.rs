use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::join_all;
use object_store::throttle::ThrottledStore;
use object_store::{ObjectStore, ObjectStoreExt};
use quirelog::App;
use quirelog::server::EngineConfig;
use quirelog_pages::bulk::BulkLocation;
use serde_json::json;
use tokio::net::TcpListener;
use tokio::sync::OnceCell;

use crate::harness::{Api, Cluster, HttpReply, build_bulk_insert, wait_until};

const INSERT: &str = "INSERT INTO items VALUES (1)";
const COUNT: &str = "SELECT count(*) FROM items";

/// Commits `step_count` steps from each of eight clients, without keys and without retries.
async fn insert_concurrently(api: Api, step_count: u64) {
    let clients = (0..8).map(async |_| {
        for _ in 0..step_count {
            api.transact("a", &[INSERT]).await.expect_ok();
        }
    });
    join_all(clients).await;
}

async fn wait_for_lsn(api: &Api, lsn: u64) {
    wait_until(async || api.get_status("a").await["lsn"].as_u64().unwrap() >= lsn).await;
}

/// Sends a step through server 0 to server 1, which crashes once the step is durable. Returns the reply of server 0.
async fn commit_and_crash_owner_before_reply(cluster: &mut Cluster) -> HttpReply {
    cluster.create_ledger("a", 1).await;
    let (api, owner_link) = (cluster.api(0), cluster.nodes[1].link.clone());
    owner_link.are_replies_held.send_replace(true);
    let crash = async {
        wait_for_lsn(&api, 2).await;
        cluster.crash_node(1);
    };
    tokio::join!(api.transact("a", &[INSERT]), crash).0
}

#[tokio::test(flavor = "multi_thread")]
async fn any_server_answers_and_names_the_owner() {
    let cluster = Cluster::start(2).await;
    cluster.create_ledger("a", 1).await;
    for node in &cluster.nodes {
        for reply in [node.api.transact("a", &[INSERT]).await, node.api.transact("a", &["SELEKT"]).await] {
            assert_eq!(reply.headers["quirelog-owner"], cluster.api(1).url);
        }
    }
    assert_eq!(cluster.api(0).query_value("a", COUNT).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn steps_commit_exactly_once_while_the_session_moves() {
    let cluster = Cluster::start(3).await;
    cluster.create_ledger("a", 0).await;
    let load = tokio::spawn(insert_concurrently(cluster.api(0), 100));
    for round in 1..8 {
        wait_for_lsn(&cluster.api(0), round * 100).await;
        cluster.move_session("a", round as usize % 3).await;
    }
    load.await.unwrap();
    assert_eq!(cluster.api(1).query_value("a", COUNT).await, 800);
    assert_eq!(cluster.api(1).run_maintenance("a", "verify").await, json!({"lsn": 801, "ok": true, "problems": []}));
}

#[tokio::test(flavor = "multi_thread")]
async fn step_without_key_commits_once_when_its_owner_dies_before_replying() {
    let mut cluster = Cluster::start(2).await;
    let reply = commit_and_crash_owner_before_reply(&mut cluster).await;
    assert_eq!(reply.expect_ok()["lsn"], 2);
    assert_eq!(cluster.api(0).query_value("a", COUNT).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_reply_has_unknown_outcome_when_no_retry_is_left() {
    let mut cluster = Cluster::start_with(2, |config| config.failover_timeout = std::time::Duration::ZERO).await;
    let reply = commit_and_crash_owner_before_reply(&mut cluster).await;
    assert_eq!(reply.expect_error(503, "unavailable")["outcome"], "unknown");
}

#[tokio::test(flavor = "multi_thread")]
async fn request_to_a_paused_owner_fails_while_the_control_group_is_down() {
    let mut cluster = Cluster::start(2).await;
    cluster.create_ledger("a", 1).await;
    cluster.nodes[0].link.is_control_cut.send_replace(true);
    let address = cluster.api(1).url.replace("http://", "");
    cluster.crash_node(1);
    // Like a paused process, this socket completes connections and never answers.
    let paused_owner = OnceCell::new();
    wait_until(async || paused_owner.get_or_try_init(|| TcpListener::bind(&address)).await.is_ok()).await;
    let problem = cluster.api(0).transact("a", &[INSERT]).await.expect_error(503, "unavailable");
    assert_eq!(problem["outcome"], "unknown");
    assert!(problem["detail"].as_str().unwrap().contains("did not respond"), "{problem}");
}

#[tokio::test(flavor = "multi_thread")]
async fn forwarded_request_outlasts_the_health_checks_of_a_live_owner() {
    let timeout = std::time::Duration::from_secs(6);
    let cluster = Cluster::start(2).await;
    cluster.create_ledger("a", 1).await;
    let (api, owner_link) = (cluster.api(0), &cluster.nodes[1].link);
    owner_link.are_replies_held.send_replace(true);
    let mut step = std::pin::pin!(api.transact("a", &[INSERT]));
    assert!(tokio::time::timeout(timeout, &mut step).await.is_err());
    owner_link.are_replies_held.send_replace(false);
    step.await.expect_ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn wrongly_suspected_owner_serves_no_stale_state_and_rejoins() {
    let cluster = Cluster::start_with(2, |config| config.failover_timeout = std::time::Duration::from_secs(1)).await;
    cluster.create_ledger("a", 1).await;
    let (successor, suspect) = (cluster.api(0), &cluster.nodes[1]);
    assert_eq!(suspect.api.query_value("a", COUNT).await, 0);
    suspect.link.is_control_cut.send_replace(true);
    wait_until(async || {
        cluster.store.disconnect_server(suspect.id);
        successor.get_status("a").await["owner"] == "server-0"
    })
    .await;
    successor.transact("a", &[INSERT]).await.expect_ok();

    suspect.api.query("a", COUNT).await.expect_error(503, "unavailable");
    assert_eq!(suspect.api.transact("a", &[INSERT]).await.expect_error(503, "unavailable")["outcome"], "not_committed");

    suspect.link.is_control_cut.send_replace(false);
    wait_until(async || successor.get("/v1/cluster").await.json()["nodes"][1]["name"] == "server-1").await;
    assert_eq!(suspect.api.query_value("a", COUNT).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn process_without_the_control_group_publishes_no_pack_after_a_move_of_the_prefix() {
    let set_path = |path: &'static str| {
        move |config: &mut EngineConfig| {
            config.bulk_location = Some(BulkLocation { path: path.to_owned(), endpoint_hash: 0 });
        }
    };
    let mut cluster = Cluster::start_with(1, set_path("original")).await;
    cluster.api(0).transact("a", &["CREATE TABLE items(value)", &build_bulk_insert(100)]).await.expect_ok();
    let former_owner = cluster.nodes.remove(0);
    former_owner.link.is_control_cut.send_replace(true);
    cluster.store.disconnect_server(former_owner.id);

    let copy = crate::bucket::TestBucket::create();
    for object in cluster.bulk.list(None).try_collect::<Vec<_>>().await.unwrap() {
        let contents = cluster.bulk.get(&object.location).await.unwrap().bytes().await.unwrap();
        copy.put(&object.location, contents.into()).await.unwrap();
    }
    cluster.bulk = Arc::new(ThrottledStore::new(copy, Default::default()));
    cluster.add_node("server-1", App::new(), set_path("copy")).await;
    former_owner.api.send("POST", "/v1/sessions/a/promote", None, "").await;
    let verification = cluster.api(0).run_maintenance("a", "verify").await;
    assert!(verification["ok"] == true, "a pack was published in the former location: {verification}");
}

#[tokio::test(flavor = "multi_thread")]
async fn graceful_stop_hands_over_without_an_error() {
    let mut cluster = Cluster::start(2).await;
    cluster.create_ledger("a", 1).await;
    let api = cluster.api(0);
    let load = tokio::spawn(insert_concurrently(api.clone(), 50));
    wait_for_lsn(&api, 50).await;
    cluster.nodes.remove(1).server.stop().await;
    load.await.unwrap();
    assert_eq!(api.query_value("a", COUNT).await, 400);
    assert_eq!(api.get_status("a").await["owner"], "server-0");
}

#[tokio::test(flavor = "multi_thread")]
async fn new_owner_reads_a_promoted_ledger_on_demand() {
    let mut cluster = Cluster::start_with(2, |config| config.pages.warm_set_bytes = 16 << 10).await;
    cluster.create_ledger("a", 1).await;
    let api = cluster.api(0);
    let first = api.transact_with_key("a", "load", &[&build_bulk_insert(6_000)]).await.expect_ok();
    api.run_maintenance("a", "promote").await;
    assert!(api.get_status("a").await["bulk_bytes"].as_u64().unwrap() > 6_000_000);
    cluster.crash_node(1);

    assert_eq!(api.transact_with_key("a", "load", &[&build_bulk_insert(6_000)]).await.expect_ok(), first);
    let updates = (1..=20).map(async |index| {
        api.transact("a", &[&format!("UPDATE items SET value = x'00' WHERE rowid = {}", index * 300)]).await.expect_ok()
    });
    join_all(updates).await;
    assert_eq!(api.query_value("a", "SELECT sum(length(value)) FROM items").await, 5_980 * 1_000 + 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_session_is_closed_and_reopens_unchanged() {
    let cluster = Cluster::start_with(1, |config| config.max_open_sessions = 1).await;
    let api = cluster.api(0);
    cluster.create_ledger("a", 0).await;
    cluster.create_ledger("b", 0).await;
    api.transact("c", &["SELECT 1"]).await.expect_error(429, "overloaded");
    wait_until(async || api.transact("c", &["SELECT 1"]).await.status == 200).await;
    wait_until(async || api.transact("a", &[INSERT]).await.status == 200).await;
    assert_eq!(api.query_value("a", COUNT).await, 1);
}
