//! A tiered ledger under load survives the loss of its owner, of a store node, and of every process; and a lost
//! quorum yields errors, not hangs.

use futures::future::join_all;
use quirelog_client::{Outcome, Session, Statement};
use quirelog_testkit::{Role, TestCluster, wait_until};
use serde_json::json;

use crate::fixture::*;
use crate::load::Ledger;

const STEP_COUNT: usize = 200;
const SLEEP_MS: u64 = 1500;

enum Fault {
    OwnerKill,
    StoreNodeKill(String),
    ClusterCrash,
}

/// Starts a workflow that sleeps between two steps, in a new session that `owner_name` owns. Returns the session and
/// its LSN during the sleep, or `None` if the sleep ended before it was observed.
async fn start_sleeping_workflow(cluster: &TestCluster, owner_name: &str) -> Option<(Session, u64)> {
    let session = cluster.client.session(format!("sleeper-{:016x}", rand::random::<u64>()));
    execute_sql(&session, "CREATE TABLE event (name TEXT)").await;
    session.move_to(owner_name).await.unwrap();
    let build_statements = |name| [Statement::new("INSERT INTO event VALUES (?)").bind(name)];
    let steps = json!([
        {"statements": build_statements("before")},
        {"sleep_ms": SLEEP_MS, "statements": build_statements("after")},
    ]);
    session.start_workflow("sleeper", "sql_script", json!({ "steps": steps })).await.unwrap();
    let get_workflow_status = async || session.get_workflow("sleeper").await.unwrap().status;
    wait_until("the workflow sleeps", async || (get_workflow_status().await != "running").then_some(())).await;
    let lsn = session.get_status().await.unwrap().lsn;
    (get_workflow_status().await == "waiting").then_some((session, lsn))
}

async fn assert_workflow_wakes_unaided(session: &Session, sleeping_lsn: u64) {
    // Reading the status does not open the session, so it cannot be what wakes the workflow.
    let has_committed = async || (session.get_status().await.ok()?.lsn > sleeping_lsn).then_some(());
    wait_until("the workflow wakes", has_committed).await;
    wait_for_output(session, "sleeper").await;
    assert_eq!(query_rows(session, "SELECT name FROM event ORDER BY rowid").await, [["before"], ["after"]]);
    assert_verified(session).await;
}

#[tokio::test]
async fn acknowledged_steps_survive_the_loss_of_owner_store_node_and_all_processes() {
    let mut cluster = start_tiering_cluster(|_| {}).await;
    let mut ledger = Ledger::create(cluster.client.session("ledger")).await;
    let load = ledger.start_load();
    assert!(wait_for_bulk_packs(&ledger.session).await.size_bytes > PROMOTION_THRESHOLD_BYTES);
    load.stop().await;
    let bulk_probe = cluster.get_bulk_probe().ok();
    if let Some(probe) = &bulk_probe {
        assert!(probe.get_stats().await.unwrap().object_count > 0);
    }

    // One of the store nodes leads the ledger's shard when its turn comes, unless leadership moves in between.
    let store_faults = cluster.list_nodes(Role::Store).into_iter().map(|node| Fault::StoreNodeKill(node.name));
    for fault in [Fault::OwnerKill].into_iter().chain(store_faults).chain([Fault::ClusterCrash]) {
        let mut load = ledger.start_load();
        load.wait_for_steps(STEP_COUNT).await;
        let owner_name = get_owner_name(&ledger.session).await;
        // The move keeps rebalancing from changing the owner before the fault.
        ledger.session.move_to(&owner_name).await.unwrap();
        let (sleeper, sleeping_lsn) =
            wait_until("a workflow sleeps", async || start_sleeping_workflow(&cluster, &owner_name).await).await;
        match &fault {
            Fault::OwnerKill => cluster.kill_node(&owner_name).unwrap(),
            Fault::StoreNodeKill(name) => cluster.kill_node(name).unwrap(),
            Fault::ClusterCrash => {
                cluster.kill_all_nodes().unwrap();
                for node in cluster.list_nodes(Role::Server) {
                    std::fs::remove_dir_all(node.cache_dir.unwrap()).unwrap();
                }
                cluster.start_stopped_nodes().unwrap();
            }
        }
        load.wait_for_steps(STEP_COUNT).await;
        load.stop().await;
        ledger.assert_consistent().await;
        assert_workflow_wakes_unaided(&sleeper, sleeping_lsn).await;
        cluster.start_stopped_nodes().unwrap();
        cluster.wait_until_ready().await.unwrap();
    }

    if let Some(probe) = &bulk_probe {
        assert_eq!(probe.get_stats().await.unwrap().overwrite_count, 0);
    }
    assert_eq!(cluster.take_exited_nodes(), []);
}

#[tokio::test]
async fn requests_without_a_quorum_fail_together_and_commit_once_when_retried() {
    let mut cluster = TestCluster::start(|options| options.servers = 1).await.unwrap();
    let session = cluster.client.session("ledger");
    execute_sql(&session, "CREATE TABLE entry (key TEXT)").await;
    cluster.kill_node("store-0").unwrap();
    cluster.kill_node("store-1").unwrap();

    // If each request waited for the store timeout of those before it, the last would exceed the client's timeout.
    let keys: Vec<_> = (0..50).map(|index| format!("key-{index:02}")).collect();
    let insert_key = async |session: &Session, key: &String| {
        session.transact_with_key(key, &[Statement::new("INSERT INTO entry VALUES (?)").bind(key.as_str())]).await
    };
    let single_attempt_session = build_single_attempt_client(&cluster).session("ledger");
    let results = join_all(keys.iter().map(|key| insert_key(&single_attempt_session, key))).await;
    cluster.start_stopped_nodes().unwrap();
    let committed_rows = query_rows(&session, "SELECT key FROM entry").await;
    for (key, result) in keys.iter().zip(results) {
        let error = result.unwrap_err();
        assert_eq!(error.code(), Some("unavailable"), "{key}: {error}");
        assert!(error.outcome() == Outcome::Unknown || !committed_rows.contains(&vec![json!(key)]), "{key}");
        insert_key(&session, key).await.unwrap();
    }
    assert_eq!(query_rows(&session, "SELECT key FROM entry ORDER BY key").await.concat(), keys);
}

#[tokio::test]
async fn a_serving_process_is_not_ready_without_a_store_quorum() {
    let mut cluster = TestCluster::start(|options| options.servers = 1).await.unwrap();
    let url = format!("{}/readyz", cluster.list_nodes(Role::Server)[0].url);
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    cluster.kill_node("store-0").unwrap();
    cluster.kill_node("store-1").unwrap();
    let get_failure = async || Some(http.get(&url).send().await.unwrap()).filter(|response| response.status() == 503);
    let response = wait_until("the serving process is not ready", get_failure).await;
    assert!(response.text().await.unwrap().contains("no quorum"));
    cluster.start_stopped_nodes().unwrap();
    cluster.wait_until_ready().await.unwrap();
}
