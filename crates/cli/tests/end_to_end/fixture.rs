//! Cluster settings and session operations that the tests share.

use std::time::Duration;

use quirelog_client::{Client, ClientOptions, Session, SessionStatus, Statement};
use quirelog_testkit::{DevOptions, FaultSettings, Role, TestCluster, read_test_s3_endpoint, wait_until};
use serde_json::Value;

pub const PROMOTION_THRESHOLD_BYTES: u64 = 256 << 10;
/// Only a hang reaches it.
const LONG_TIMEOUT: Duration = Duration::from_secs(120);

/// Starts a cluster with a low promotion threshold, on the S3 server at `QUIRELOG_TEST_S3_ENDPOINT` if that is set.
pub async fn start_tiering_cluster(configure: impl FnOnce(&mut DevOptions)) -> TestCluster {
    let cluster = TestCluster::start(|options| {
        options.promotion_threshold = Some(PROMOTION_THRESHOLD_BYTES);
        if let Some(endpoint) = read_test_s3_endpoint() {
            options.bulk_endpoint = Some(endpoint);
            options.server_arguments.push("--bulk-bucket=quirelog".into());
            options.server_arguments.push(format!("--bulk-prefix=test-{:016x}", rand::random::<u64>()));
        }
        configure(options);
    });
    cluster.await.unwrap()
}

pub async fn execute_sql(session: &Session, sql: &str) {
    session.transact(&[Statement::new(sql)]).await.unwrap();
}

pub async fn query_rows(session: &Session, sql: &str) -> Vec<Vec<Value>> {
    session.query(&[Statement::new(sql)]).await.unwrap().results.remove(0).rows
}

pub async fn query_value(session: &Session, sql: &str) -> Value {
    query_rows(session, sql).await.remove(0).remove(0)
}

pub async fn get_owner_name(session: &Session) -> String {
    wait_until("the session has an owner", async || session.get_status().await.ok()?.owner).await
}

/// Moves the session to `owner_name`, where rebalancing leaves it, and waits until every serving process knows that.
pub async fn pin_session(cluster: &TestCluster, session_id: &str, owner_name: &str) {
    // The process that serves the move has the resulting map, so both requests go to the same one.
    let owner_client = Client::new([&cluster.find_node(owner_name).unwrap().url]).unwrap();
    owner_client.session(session_id).move_to(owner_name).await.unwrap();
    let map_version = owner_client.get_cluster().await.unwrap()["map_version"].as_u64();
    for node in cluster.list_nodes(Role::Server) {
        let client = Client::new([&node.url]).unwrap();
        let has_map = async || (client.get_cluster().await.ok()?["map_version"].as_u64() >= map_version).then_some(());
        wait_until("the serving process has the new map", has_map).await;
    }
}

pub async fn wait_for_bulk_packs(session: &Session) -> SessionStatus {
    let get_promoted_status = async || session.get_status().await.ok().filter(|status| status.bulk_bytes > 0);
    wait_until("the session has packs in bulk storage", get_promoted_status).await
}

pub async fn assert_verified(session: &Session) {
    let verification = session.verify().await.unwrap();
    assert!(verification.ok, "session {}: {:?}", session.id(), verification.problems);
}

/// Kills the named serving process, deletes its disk cache and starts it again.
pub fn restart_without_cache(cluster: &mut TestCluster, name: &str) {
    cluster.kill_node(name).unwrap();
    std::fs::remove_dir_all(cluster.find_node(name).unwrap().cache_dir.as_ref().unwrap()).unwrap();
    cluster.start_node(name).unwrap();
}

/// Afterwards no serving process holds any page, in memory or on disk.
pub async fn drop_all_caches(cluster: &mut TestCluster) {
    for node in cluster.list_nodes(Role::Server) {
        restart_without_cache(cluster, &node.name);
    }
    cluster.wait_until_ready().await.unwrap();
}

/// A client without retries, so that each error reaches the test.
pub fn build_single_attempt_client(cluster: &TestCluster) -> Client {
    let options =
        ClientOptions { retry_timeout: Duration::ZERO, attempt_timeout: LONG_TIMEOUT, ..ClientOptions::default() };
    Client::with_options(cluster.list_nodes(Role::Server).iter().map(|node| &node.url), options).unwrap()
}

pub async fn set_bulk_outage(cluster: &TestCluster, outage: bool) {
    cluster.get_bulk_probe().unwrap().set_faults(FaultSettings { outage, ..FaultSettings::default() }).await.unwrap();
}

/// Inserts `row_count` incompressible rows of 3,000 bytes into the table `document`, which it creates if needed.
pub fn build_document_insert(row_count: u64) -> [Statement; 2] {
    let insert = "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r LIMIT ?) \
                  INSERT INTO document SELECT randomblob(3000) FROM r";
    [Statement::new("CREATE TABLE IF NOT EXISTS document (body BLOB)"), Statement::new(insert).bind(row_count)]
}

/// Asserts that the workflow completes, and returns its output.
pub async fn wait_for_output(session: &Session, workflow_id: &str) -> Value {
    let workflow = session.wait_for_workflow(workflow_id, LONG_TIMEOUT).await.unwrap();
    assert_eq!(workflow.status, "completed", "{workflow:?}");
    workflow.output
}
