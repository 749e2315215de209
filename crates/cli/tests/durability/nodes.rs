//! Operations on the nodes of a test cluster.

use std::path::PathBuf;
use std::time::Duration;

use quirelog_client::{Client, ClientOptions, Method, Request};
use quirelog_testkit::{DevOptions, FaultSettings, Role, Signal, TestCluster, wait_until};
use serde_json::{Value, json};

/// Starts one serving process and `store_count` store nodes, with a promotion threshold of 256 KiB.
pub async fn start_cluster(store_count: u16, configure: impl FnOnce(&mut DevOptions)) -> TestCluster {
    let cluster = TestCluster::start(|options| {
        (options.servers, options.stores, options.promotion_threshold) = (1, Some(store_count), Some(256 << 10));
        configure(options);
    });
    cluster.await.unwrap()
}

/// A client of one node that sends each request once and abandons it after `attempt_timeout`.
pub fn create_single_attempt_client(cluster: &TestCluster, name: &str, attempt_timeout: Duration) -> Client {
    let options = ClientOptions {
        attempt_timeout,
        retry_timeout: Duration::ZERO,
        uses_only_given_urls: true,
        ..Default::default()
    };
    Client::with_options([&cluster.find_node(name).unwrap().url], options).unwrap()
}

pub fn get_data_directory(cluster: &TestCluster, name: &str) -> PathBuf {
    cluster.find_node(name).unwrap().data_dir.clone().unwrap()
}

/// As a reboot of the node's machine would.
pub fn remove_witness(cluster: &TestCluster, name: &str) {
    std::fs::write(cluster.directory().join("run").join(name).join("witness"), []).unwrap();
}

/// Starts every stopped node and waits until all are ready.
pub async fn resume_cluster(cluster: &mut TestCluster) {
    cluster.start_stopped_nodes().unwrap();
    cluster.wait_until_ready().await.unwrap();
}

/// Kills and starts every serving process, with empty caches.
pub async fn restart_servers(cluster: &mut TestCluster) {
    for server in cluster.list_nodes(Role::Server) {
        cluster.kill_node(&server.name).unwrap();
        std::fs::remove_dir_all(server.cache_dir.as_ref().unwrap()).unwrap();
        cluster.start_node(&server.name).unwrap();
    }
    cluster.wait_until_ready().await.unwrap();
}

/// Sends SIGTERM and asserts that the node exits with status 0.
pub async fn stop_node(cluster: &mut TestCluster, name: &str) {
    cluster.signal_node(name, Signal::TERM).unwrap();
    let (exited_name, status) = wait_until("the node has exited", async || cluster.take_exited_nodes().pop()).await;
    assert!(exited_name == name && status.success(), "{exited_name} exited with {status} after SIGTERM to {name}");
}

/// The replicas in the node's `/status`, or `None` if it does not answer.
pub async fn list_replicas(cluster: &TestCluster, name: &str) -> Option<Vec<Value>> {
    let client = create_single_attempt_client(cluster, name, Duration::from_secs(10));
    let status: Value = client.call(Request::new(Method::GET, "/status")).await.ok()?;
    status["replicas"].as_array().cloned()
}

/// Makes the serving process kill itself when it next reaches `point`.
pub async fn arm_crash(cluster: &TestCluster, point: &str) {
    let request = Request::new(Method::PUT, "/_fault_points").with_body(json!({ point: "crash" }));
    cluster.client.send(request).await.unwrap();
}

/// Waits for the crash that `arm_crash` caused, and starts the serving process again.
pub async fn recover_from_crash(cluster: &mut TestCluster, point: &str) {
    let description = format!("the serving process has crashed at {point}");
    wait_until(&description, async || (!cluster.is_running("server-0")).then_some(())).await;
    restart_servers(cluster).await;
}

/// Replaces the option `name` of a node for its next start, or removes it.
pub fn set_option(cluster: &mut TestCluster, node_name: &str, name: &str, value: Option<&str>) {
    let mut node = cluster.find_node(node_name).unwrap().clone();
    node.command.retain(|argument| !argument.starts_with(&format!("--{name}=")));
    node.command.extend(value.map(|value| format!("--{name}={value}")));
    cluster.define_node(node);
}

/// Waits until the node's `/readyz` fails with a detail that contains `expected_detail`.
pub async fn wait_until_unready(cluster: &TestCluster, name: &str, expected_detail: &str) {
    let client = create_single_attempt_client(cluster, name, Duration::from_secs(10));
    wait_until(&format!("{name} is not ready because of {expected_detail:?}"), async || {
        let error = client.send(Request::new(Method::GET, "/readyz")).await.err()?;
        (error.code() == Some("unavailable") && error.to_string().contains(expected_detail)).then_some(())
    })
    .await;
}

pub async fn wait_until_node_ready(cluster: &TestCluster, name: &str) {
    let client = create_single_attempt_client(cluster, name, Duration::from_secs(10));
    wait_until(&format!("{name} is ready"), async || client.send(Request::new(Method::GET, "/readyz")).await.ok())
        .await;
}

pub async fn set_outage(cluster: &TestCluster, outage: bool) {
    cluster.get_bulk_probe().unwrap().set_faults(FaultSettings { outage, ..Default::default() }).await.unwrap();
}
