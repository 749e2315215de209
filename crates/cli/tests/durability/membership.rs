//! Planned restarts and changes of the store nodes, under load and without an error through the client.

use std::collections::BTreeSet;

use quirelog_client::{Method, Request};
use quirelog_testkit::{Node, Role, TestCluster, wait_until};
use serde_json::Value;

use crate::ledger::{Load, assert_all_intact};
use crate::nodes::*;

/// The default four shards and the control group.
const GROUP_COUNT: usize = 5;

/// Starts `store-{index}` on an empty directory, and waits until it has registered itself.
pub async fn add_store(cluster: &mut TestCluster, index: usize) {
    // The cluster's port range has spare ports after those of each kind.
    let offset_port = |text: &str| {
        let (prefix, port) = text.rsplit_once(':').unwrap();
        format!("{prefix}:{}", port.parse::<usize>().unwrap() + index)
    };
    let (template, name) = (cluster.find_node("store-0").unwrap().clone(), format!("store-{index}"));
    let rewrite_argument = |argument: &String| match argument.split_once('=') {
        Some(("--node-id", _)) => format!("--node-id={}", index + 1),
        Some(("--listen" | "--http-listen", _)) => offset_port(argument),
        _ => argument.replace("store-0", &name),
    };
    cluster.define_node(Node {
        name: name.clone(),
        url: offset_port(&template.url),
        data_dir: template.data_dir.as_ref().map(|path| path.with_file_name(&name)),
        log_file: template.log_file.with_file_name(format!("{name}.log")),
        command: template.command.iter().map(rewrite_argument).collect(),
        ..template
    });
    cluster.start_node(&name).unwrap();
    wait_until("the cluster lists the new store node", async || {
        let status = cluster.client.get_cluster().await.unwrap();
        status["nodes"].as_array()?.iter().any(|node| node["name"] == *name).then_some(())
    })
    .await;
}

async fn change_store(cluster: &TestCluster, method: Method, path: &str) {
    cluster.client.send(Request::new(method, format!("/v1/cluster/stores/{path}"))).await.unwrap();
}

/// Waits until every shard has three voters, the control group three or five, no group a learner, and the nodes that hold replicas are exactly `indexes`.
pub async fn wait_until_replicated_on(cluster: &TestCluster, indexes: &[u64]) {
    let control_count = if indexes.len() >= 5 { 5 } else { 3 };
    wait_until(&format!("the replicas are on the store nodes {indexes:?}"), async || {
        let (mut replica_count, mut voter_indexes) = (0, BTreeSet::new());
        for index in indexes {
            for replica in list_replicas(cluster, &format!("store-{index}")).await? {
                let Value::Array(voters) = &replica["membership"]["voters"] else { panic!("no voters in {replica}") };
                let expected_count = if replica["group"] == 0 { control_count } else { 3 };
                let is_settled =
                    voters.len() == expected_count && replica["membership"]["learners"] == Value::Array(Vec::new());
                (is_settled && replica["is_caught_up"] == true).then_some(())?;
                voter_indexes.extend(voters.iter().map(|voter| voter.as_u64().unwrap() - 1));
                replica_count += 1;
            }
        }
        (replica_count == 3 * (GROUP_COUNT - 1) + control_count && voter_indexes.iter().eq(indexes)).then_some(())
    })
    .await;
}

#[tokio::test]
async fn rolling_restart_of_every_node_causes_no_error() {
    let mut cluster = start_cluster(3, |options| options.servers = 3).await;
    let mut load = Load::start(&cluster.client).await;
    for node in cluster.nodes().to_vec() {
        stop_node(&mut cluster, &node.name).await;
        // Without bulk storage, a step that needs a cold page may wait.
        if node.role != Role::S3 {
            load.wait_for_progress().await;
        }
        resume_cluster(&mut cluster).await;
        load.wait_for_progress().await;
    }
    assert_all_intact(&load.stop().await).await;
}

#[tokio::test]
async fn growing_to_five_stores_and_back_causes_no_error() {
    let mut cluster = start_cluster(3, |options| options.servers = 2).await;
    let mut load = Load::start(&cluster.client).await;
    add_store(&mut cluster, 3).await;
    add_store(&mut cluster, 4).await;
    wait_until_replicated_on(&cluster, &[0, 1, 2, 3, 4]).await;
    load.wait_for_progress().await;
    // Two of the founding nodes leave, so the new ones end up with a replica of every group.
    for name in ["store-0", "store-1"] {
        change_store(&cluster, Method::POST, &format!("{name}/drain")).await;
        wait_until("the drained node has no replica", async || {
            list_replicas(&cluster, name).await?.is_empty().then_some(())
        })
        .await;
        change_store(&cluster, Method::DELETE, name).await;
        stop_node(&mut cluster, name).await;
        load.wait_for_progress().await;
    }
    wait_until_replicated_on(&cluster, &[2, 3, 4]).await;
    let ledgers = load.stop().await;
    restart_servers(&mut cluster).await;
    cluster.kill_node("store-2").unwrap();
    assert_all_intact(&ledgers).await;
}

#[tokio::test]
async fn replicas_of_a_lost_store_are_rebuilt_on_a_new_one() {
    let mut cluster = start_cluster(3, |_| {}).await;
    let mut load = Load::start(&cluster.client).await;
    cluster.kill_node("store-0").unwrap();
    std::fs::remove_dir_all(get_data_directory(&cluster, "store-0")).unwrap();
    load.wait_for_progress().await;
    add_store(&mut cluster, 3).await;
    change_store(&cluster, Method::DELETE, "store-0").await;
    wait_until_replicated_on(&cluster, &[1, 2, 3]).await;

    // Only `store-2` and the new node hold the last steps. Once `store-2` is gone too, only the new node can lead.
    cluster.kill_node("store-1").unwrap();
    let ledgers = load.stop().await;
    cluster.kill_node("store-2").unwrap();
    cluster.start_node("store-1").unwrap();
    restart_servers(&mut cluster).await;
    assert_all_intact(&ledgers).await;
}

#[tokio::test]
async fn drained_server_stays_drained_after_the_control_group_has_removed_it() {
    let mut cluster = start_cluster(1, |options| options.servers = 2).await;
    let client = create_single_attempt_client(&cluster, "server-0", std::time::Duration::from_secs(60));
    client.send(Request::new(Method::POST, "/v1/cluster/servers/server-1/drain")).await.unwrap();
    wait_until_unready(&cluster, "server-1", "draining").await;
    cluster.signal_node("server-1", quirelog_testkit::Signal::STOP).unwrap();
    let is_listed = async || client.get_cluster().await.unwrap()["nodes"].to_string().contains("server-1");
    wait_until("the silent process is removed", async || (!is_listed().await).then_some(())).await;
    // A new leader knows only what the map and the heartbeats say.
    cluster.kill_node("store-0").unwrap();
    cluster.start_node("store-0").unwrap();
    cluster.signal_node("server-1", quirelog_testkit::Signal::CONT).unwrap();
    wait_until_unready(&cluster, "server-1", "not a member").await;

    // The registration of a process that starts later shows that the control group has had time for this one.
    cluster.kill_node("server-0").unwrap();
    cluster.start_node("server-0").unwrap();
    wait_until_node_ready(&cluster, "server-0").await;
    assert!(!is_listed().await, "the drained process has registered again");
}

#[tokio::test]
async fn store_whose_address_belongs_to_another_node_is_not_reported_as_alive() {
    let cluster = start_cluster(1, |_| {}).await;
    let find_store = async |id: u64| {
        let status = cluster.client.get_cluster().await.unwrap();
        status["nodes"].as_array().unwrap().iter().find(|node| node["id"] == id).unwrap().clone()
    };
    let body = serde_json::json!({"id": 9, "address": find_store(1).await["address"]});
    cluster.client.send(Request::new(Method::PUT, "/v1/cluster/stores/absent").with_body(body)).await.unwrap();
    assert_eq!(find_store(9).await["is_alive"], false);
    let client = create_single_attempt_client(&cluster, "server-0", std::time::Duration::from_secs(60));
    let error = client.send(Request::new(Method::GET, "/v1/cluster/stores/absent")).await.unwrap_err();
    assert!(error.to_string().contains("expected NodeId(9)"), "{error}");
}
