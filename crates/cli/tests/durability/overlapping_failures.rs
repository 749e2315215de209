//! Two failures at once, under load: with five replicas, without the control group, and the waits that an operator ends.

use std::process::Command;
use std::time::Duration;

use quirelog_client::{Method, Request};
use quirelog_format::SessionId;
use quirelog_testkit::{DevOptions, Role, TestCluster, wait_until};
use serde_json::{Value, json};

use crate::files::replace_directory;
use crate::ledger::{Ledger, Load, assert_all_intact};
use crate::nodes::*;

/// The failures must be survived without a restriction.
fn disable_restrictions(options: &mut DevOptions) {
    options.store_arguments.push("--restrict-quorum-after=1h".to_owned());
}

async fn start_with_five_replicas() -> TestCluster {
    start_cluster(5, |options| {
        options.replica_count = Some(5);
        disable_restrictions(options);
    })
    .await
}

fn cut_power(cluster: &mut TestCluster, name: &str) {
    cluster.kill_node(name).unwrap();
    if name.starts_with("store") {
        remove_witness(cluster, name);
    }
}

fn cut_all_power(cluster: &mut TestCluster) -> Vec<String> {
    let nodes = [Role::Store, Role::Server].into_iter().flat_map(|role| cluster.list_nodes(role));
    let names: Vec<_> = nodes.map(|node| node.name).collect();
    names.iter().for_each(|name| cut_power(cluster, name));
    names
}

/// Returns the standard output of `quirelog cluster`.
async fn run_cluster_command(cluster: &TestCluster, arguments: &[&str]) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_quirelog"));
    command.arg("cluster").args(arguments).env("QUIRELOG_URL", &cluster.find_node("server-0").unwrap().url);
    let output = tokio::task::spawn_blocking(move || command.output()).await.unwrap().unwrap();
    assert!(output.status.success(), "{arguments:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

async fn fetch_groups(cluster: &TestCluster) -> Vec<Value> {
    cluster.client.get_cluster().await.unwrap()["groups"].as_array().unwrap().clone()
}

async fn wait_for_readiness(cluster: &TestCluster, name: &str, expected: Value) {
    let client = create_single_attempt_client(cluster, name, Duration::from_secs(10));
    wait_until(&format!("/readyz of {name} is {expected}"), async || {
        (client.call::<Value>(Request::new(Method::GET, "/readyz")).await.ok()? == expected).then_some(())
    })
    .await;
}

/// The new process must open every ledger, which needs a leader and a collection in each shard, and the control group.
async fn assert_intact_after_takeover(cluster: &mut TestCluster, load: Load) {
    let ledgers = load.stop().await;
    cluster.kill_node("server-0").unwrap();
    cluster.start_node("server-0").unwrap();
    let ready = json!({"status": "ready", "unavailable_shards": [], "is_control_group_available": true});
    wait_for_readiness(cluster, "server-0", ready).await;
    assert_all_intact(&ledgers).await;
}

#[tokio::test]
async fn five_replicas_serve_through_two_deaths_and_through_a_death_beside_an_old_disk() {
    let mut cluster = start_with_five_replicas().await;
    let mut load = Load::start(&cluster.client).await;
    let (data_directory, backup_directory) =
        (get_data_directory(&cluster, "store-2"), cluster.directory().join("backup"));
    ["store-2", "store-3"].into_iter().for_each(|name| cut_power(&mut cluster, name));
    replace_directory(&data_directory, &backup_directory);
    load.wait_for_progress().await;
    resume_cluster(&mut cluster).await;
    load.wait_for_progress().await;

    ["store-0", "store-2"].into_iter().for_each(|name| cut_power(&mut cluster, name));
    replace_directory(&backup_directory, &data_directory);
    cluster.start_node("store-2").unwrap();
    wait_until_node_ready(&cluster, "store-2").await;
    // Every quorum now includes the restored node.
    cut_power(&mut cluster, "store-1");
    assert_intact_after_takeover(&mut cluster, load).await;
}

#[tokio::test]
async fn five_replicas_resume_after_a_power_loss_from_which_one_node_does_not_return() {
    let mut cluster = start_with_five_replicas().await;
    let mut load = Load::start(&cluster.client).await;
    load.wait_for_progress().await;
    for name in cut_all_power(&mut cluster).into_iter().filter(|name| name != "store-0") {
        cluster.start_node(&name).unwrap();
    }
    assert_intact_after_takeover(&mut cluster, load).await;
}

#[tokio::test]
async fn replica_count_rises_and_falls_under_load() {
    let mut cluster = start_cluster(5, disable_restrictions).await;
    let mut load = Load::start(&cluster.client).await;
    for (count, lost_names) in [(5, &["store-0", "store-1"][..]), (3, &["store-2"])] {
        resume_cluster(&mut cluster).await;
        run_cluster_command(&cluster, &["replica-count", &count.to_string(), "--wait=2min"]).await;
        let voter_counts =
            Vec::from_iter(fetch_groups(&cluster).await.iter().map(|group| group["voters"].as_array().unwrap().len()));
        assert_eq!(voter_counts, [5, count, count, count, count]);
        lost_names.iter().for_each(|name| cut_power(&mut cluster, name));
        load.wait_for_progress().await;
    }
    assert_intact_after_takeover(&mut cluster, load).await;
}

#[tokio::test]
async fn status_names_the_node_that_three_replicas_wait_for_and_an_empty_disk_ends_the_wait() {
    let mut cluster = start_cluster(3, disable_restrictions).await;
    let ledgers = Load::start(&cluster.client).await.stop().await;
    ["store-0", "store-1"].into_iter().for_each(|name| cut_power(&mut cluster, name));
    cluster.start_node("store-1").unwrap();
    let is_waiting = |group: &Value| group["leader"].is_null() && group["awaited_nodes"] == json!(["store-0"]);
    wait_until("every group waits for store-0", async || {
        fetch_groups(&cluster).await.iter().all(is_waiting).then_some(())
    })
    .await;
    wait_until_unready(&cluster, "server-0", "no shard answers").await;
    let text = run_cluster_command(&cluster, &["status"]).await;
    assert!(text.contains("Shard 0 waits for store-0: ") && text.contains("quirelog store --node-id=1 "), "{text}");
    let client = create_single_attempt_client(&cluster, "store-2", Duration::from_secs(10));
    let metrics = client.send(Request::new(Method::GET, "/metrics")).await.unwrap().bytes().await.unwrap();
    assert!(String::from_utf8_lossy(&metrics).contains("quirelog_store_waiting_replicas{awaited_node=\"1\"} 5"));

    std::fs::remove_dir_all(get_data_directory(&cluster, "store-0")).unwrap();
    resume_cluster(&mut cluster).await;
    assert_all_intact(&ledgers).await;
}

#[tokio::test]
async fn operator_ends_the_wait_for_the_bucket_after_a_power_loss() {
    let mut cluster = start_cluster(3, |_| {}).await;
    let ledgers = Load::start(&cluster.client).await.stop().await;
    set_outage(&cluster, true).await;
    cut_all_power(&mut cluster);
    cluster.start_stopped_nodes().unwrap();
    wait_until_unready(&cluster, "server-0", "await the bucket").await;
    let probe = ledgers[0].with_client(&create_single_attempt_client(&cluster, "server-0", Duration::from_secs(60)));
    let error = probe.check_rows().await.unwrap_err();
    assert!(error.to_string().contains("skip-bucket-check"), "{error}");
    run_cluster_command(&cluster, &["skip-bucket-check"]).await;
    for ledger in &ledgers {
        ledger.check_rows().await.unwrap();
    }
}

/// The absent node may be the survivor of a forced recovery, which the operator's word on the disks does not exclude.
#[tokio::test]
async fn skip_of_the_bucket_check_lists_the_shards_that_still_wait_for_an_absent_node() {
    let mut cluster = start_cluster(3, |_| {}).await;
    let ledgers = Load::start(&cluster.client).await.stop().await;
    set_outage(&cluster, true).await;
    cut_all_power(&mut cluster);
    for name in ["store-0", "store-1", "store-2"] {
        cluster.start_node(name).unwrap();
    }
    for name in ["store-0", "store-1"] {
        let is_verified = |replicas: &Vec<Value>| {
            replicas.len() == 5 && replicas.iter().all(|replica| replica["is_caught_up"] == true)
        };
        wait_until("the replicas are verified", async || list_replicas(&cluster, name).await.filter(is_verified)).await;
    }
    cluster.kill_node("store-2").unwrap();
    cluster.start_node("server-0").unwrap();
    wait_until_unready(&cluster, "server-0", "await the bucket").await;
    let client = create_single_attempt_client(&cluster, "server-0", Duration::from_secs(60));
    let reply: Value = client.call(Request::new(Method::POST, "/v1/cluster/skip_bucket_check")).await.unwrap();
    assert_eq!(reply["unavailable_shards"], json!([0, 1, 2, 3]));

    cluster.start_node("store-2").unwrap();
    wait_until("all shards serve", async || {
        let reply: Value = client.call(Request::new(Method::POST, "/v1/cluster/skip_bucket_check")).await.ok()?;
        (reply["unavailable_shards"] == json!([])).then_some(())
    })
    .await;
    for ledger in &ledgers {
        ledger.with_client(&client).check_rows().await.unwrap();
    }
}

#[tokio::test]
async fn restarted_processes_serve_a_healthy_shard_without_the_control_group() {
    let mut cluster = start_cluster(4, |options| options.servers = 2).await;
    let groups = fetch_groups(&cluster).await;
    let list_voters = |group: &Value| serde_json::from_value::<Vec<String>>(group["voters"].clone()).unwrap();
    let lost_names = &list_voters(&groups[0])[..2];
    let is_healthy =
        |shard: &u16| !lost_names.iter().all(|name| list_voters(&groups[usize::from(*shard) + 1]).contains(name));
    let (healthy_shards, lost_shards): (Vec<u16>, Vec<u16>) = (0..4).partition(is_healthy);
    let ids = (0..).map(|index| format!("ledger-{index}"));
    let mut ledgers = Vec::new();
    for id in ids.filter(|id| healthy_shards.contains(&SessionId::new(id).unwrap().slot().shard(4).0)).take(4) {
        let ledger = Ledger::create(&cluster.client, &id, 20).await;
        ledger.session.move_to(&format!("server-{}", ledgers.len() % 2)).await.unwrap();
        ledger.promote_packs().await;
        ledgers.push(ledger);
    }

    lost_names.iter().for_each(|name| cluster.kill_node(name).unwrap());
    for server in cluster.list_nodes(Role::Server) {
        cluster.kill_node(&server.name).unwrap();
        std::fs::remove_dir_all(server.cache_dir.unwrap()).unwrap();
        cluster.start_node(&server.name).unwrap();
    }
    let degraded =
        json!({"status": "degraded", "unavailable_shards": lost_shards, "is_control_group_available": false});
    for name in ["server-0", "server-1"] {
        wait_for_readiness(&cluster, name, degraded.clone()).await;
    }
    // Half of these requests are forwarded.
    let client = create_single_attempt_client(&cluster, "server-0", Duration::from_secs(60));
    for ledger in &mut ledgers {
        *ledger = ledger.with_client(&client);
        ledger.append_rows(1).await;
        ledger.assert_intact().await;
    }

    resume_cluster(&mut cluster).await;
    let ready = json!({"status": "ready", "unavailable_shards": [], "is_control_group_available": true});
    wait_for_readiness(&cluster, "server-0", ready).await;
    for ledger in &mut ledgers {
        *ledger = ledger.with_client(&cluster.client);
        ledger.append_rows(1).await;
        ledger.assert_intact().await;
    }
}
