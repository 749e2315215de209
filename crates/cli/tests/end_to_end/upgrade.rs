//! Upgrades of real processes to the next release that test builds can act as, with its new frames and its new command.

use futures::future::join_all;
use quirelog_client::{Client, Error, Outcome};
use quirelog_testkit::{Role, Signal, TestCluster, wait_until};

use crate::fixture::pin_session;
use crate::load::{Ledger, Load};

const NODE_NAMES: [&str; 6] = ["store-0", "server-0", "store-1", "server-1", "store-2", "server-2"];
const OFFSET_VARIABLE: &str = "QUIRELOG_RELEASE_OFFSET";
const STEP_COUNT: usize = 20;
const COMMAND_APPLIED: &str = "the next release's command was applied";

/// Stops the node with `signal`, and starts it as the release that is `offset` ahead of this one.
async fn restart_as_release(cluster: &mut TestCluster, name: &str, signal: Signal, offset: u32) {
    cluster.signal_node(name, signal).unwrap();
    wait_until("the node has stopped", async || (!cluster.is_running(name)).then_some(())).await;
    let mut node = cluster.find_node(name).unwrap().clone();
    // The command starts with `env`.
    node.command.retain(|argument| !argument.starts_with(OFFSET_VARIABLE));
    node.command.insert(1, format!("{OFFSET_VARIABLE}={offset}"));
    cluster.define_node(node);
    cluster.start_node(name).unwrap();
}

async fn roll_nodes(cluster: &mut TestCluster, loads: &mut [Load], names: &[&str], signal: Signal, offset: u32) {
    for name in names {
        restart_as_release(cluster, name, signal, offset).await;
        cluster.wait_until_ready().await.unwrap();
        join_all(loads.iter_mut().map(|load| load.wait_for_steps(STEP_COUNT))).await;
        assert_eq!(cluster.take_exited_nodes(), []);
    }
}

fn is_logged(cluster: &TestCluster, name: &str, text: &str) -> bool {
    std::fs::read_to_string(&cluster.find_node(name).unwrap().log_file).unwrap().contains(text)
}

async fn wait_until_logged(cluster: &TestCluster, name: &str, text: &str) {
    wait_until(&format!("{name} logs {text:?}"), async || is_logged(cluster, name, text).then_some(())).await;
}

/// A new leader of the control group first has to hear from every node, so other refusals may come first.
async fn wait_for_refusal(client: &Client, cluster_version: u32, expected_detail: &str) {
    wait_until(expected_detail, async || {
        let error: Error = client.set_cluster_version(cluster_version).await.unwrap_err();
        (error.outcome() == Outcome::NotCommitted && error.to_string().contains(expected_detail)).then_some(())
    })
    .await;
}

async fn raise_cluster_version(client: &Client, cluster_version: u32) {
    let map = wait_until("the version is set", async || client.set_cluster_version(cluster_version).await.ok()).await;
    assert_eq!(map["cluster_version"], cluster_version);
}

#[tokio::test(flavor = "multi_thread")]
async fn cluster_is_upgraded_rolled_back_and_upgraded_again_under_load() {
    let mut cluster = TestCluster::start(|_| {}).await.unwrap();
    let client = cluster.client.clone();
    let mut ledgers = Vec::new();
    for (index, server) in cluster.list_nodes(Role::Server).iter().enumerate() {
        // A client with one URL has most of its steps forwarded, between releases in both directions.
        let options = quirelog_client::ClientOptions { uses_only_given_urls: true, ..Default::default() };
        let session_id = format!("ledger-{index}");
        ledgers.push(Ledger::create(Client::with_options([&server.url], options).unwrap().session(&session_id)).await);
        pin_session(&cluster, &session_id, &format!("server-{}", (index + 1) % 3)).await;
    }
    let mut loads: Vec<_> = ledgers.iter_mut().map(Ledger::start_load).collect();

    roll_nodes(&mut cluster, &mut loads, &NODE_NAMES[..4], Signal::TERM, 1).await;
    wait_for_refusal(&client, 7, "store-2 supports at most version 6; server-2 supports at most version 6").await;
    roll_nodes(&mut cluster, &mut loads, &NODE_NAMES[4..], Signal::KILL, 1).await;
    wait_until_logged(&cluster, "server-0", "requires cluster version 7").await;
    roll_nodes(&mut cluster, &mut loads, &NODE_NAMES, Signal::TERM, 0).await;
    roll_nodes(&mut cluster, &mut loads, &NODE_NAMES, Signal::TERM, 1).await;
    assert!(!NODE_NAMES.iter().any(|name| is_logged(&cluster, name, COMMAND_APPLIED)));

    cluster.kill_node("store-2").unwrap();
    wait_for_refusal(&client, 8, "store-2 has not reported its version").await;
    cluster.start_node("store-2").unwrap();
    raise_cluster_version(&client, 7).await;
    wait_until_logged(&cluster, "server-0", COMMAND_APPLIED).await;
    roll_nodes(&mut cluster, &mut loads, &["store-1", "server-1"], Signal::KILL, 2).await;

    join_all(loads.into_iter().map(Load::stop)).await;
    join_all(ledgers.iter().map(Ledger::assert_consistent)).await;
    cluster.kill_all_nodes().unwrap();
    cluster.start_stopped_nodes().unwrap();
    cluster.wait_until_ready().await.unwrap();
    assert_eq!(client.get_cluster().await.unwrap()["cluster_version"], 7);
    wait_for_refusal(&client, 6, "cannot lower the cluster version from 7 to 6").await;
    join_all(ledgers.iter().map(Ledger::assert_consistent)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn node_that_is_too_new_or_too_old_is_refused_and_loses_nothing() {
    let mut cluster = TestCluster::start(|_| {}).await.unwrap();
    let mut ledger = Ledger::create(cluster.client.session("ledger")).await;
    let mut loads = [ledger.start_load()];

    for name in ["store-0", "server-0"] {
        restart_as_release(&mut cluster, name, Signal::KILL, 2).await;
    }
    wait_until_logged(&cluster, "store-0", "this release is too new: it supports protocol versions 7-8").await;
    wait_until_logged(&cluster, "server-0", "the remote node is too old: it supports protocol versions 5-6").await;
    wait_until_logged(&cluster, "store-2", "the remote node is too new: it supports protocol versions 7-8").await;
    restart_as_release(&mut cluster, "server-0", Signal::KILL, 1).await;
    roll_nodes(&mut cluster, &mut loads, &NODE_NAMES, Signal::KILL, 1).await;
    raise_cluster_version(&cluster.client, 7).await;

    for (name, has_empty_disk) in [("server-0", false), ("store-0", false), ("store-0", true)] {
        let node = cluster.find_node(name).unwrap().clone();
        cluster.kill_node(name).unwrap();
        std::fs::remove_file(&node.log_file).unwrap();
        if has_empty_disk {
            std::fs::remove_dir_all(node.data_dir.unwrap()).unwrap();
        }
        restart_as_release(&mut cluster, name, Signal::KILL, 0).await;
        // An empty store node may receive a shard's entry of the next release before it learns the cluster version.
        let is_refused = || {
            is_logged(&cluster, name, "this release is too old: it supports protocol versions 5-6")
                || (has_empty_disk && is_logged(&cluster, name, "a command requires protocol version 7"))
        };
        wait_until(&format!("{name} is refused as too old"), async || is_refused().then_some(())).await;
        roll_nodes(&mut cluster, &mut loads, &[name], Signal::KILL, 1).await;
    }
    join_all(loads.map(Load::stop)).await;
    ledger.assert_consistent().await;
}
