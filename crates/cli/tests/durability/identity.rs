//! A serving process uses only the bucket and prefix that belong to its cluster.

use std::process::Command;
use std::time::Duration;

use quirelog_testkit::{DevOptions, TestCluster, read_metric, wait_until};

use crate::bucket::{delete_objects, list_all_keys, list_object_keys};
use crate::ledger::Ledger;
use crate::nodes::*;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

/// Starts the serving process, and asserts that it exits with `expected_message`.
pub async fn assert_start_is_refused(cluster: &mut TestCluster, name: &str, expected_message: &str) {
    cluster.start_node(name).unwrap();
    let (_, status) = wait_until("the serving process has exited", async || cluster.take_exited_nodes().pop()).await;
    let log = cluster.find_node(name).unwrap().read_log_tail();
    assert!(!status.success() && log.contains(expected_message), "{log}");
}

/// Formats the only store node again. The cluster id is the default, which is the same each time.
async fn recreate_cluster(cluster: &mut TestCluster) {
    recreate_cluster_with_options(cluster, &[]).await;
}

async fn recreate_cluster_with_options(cluster: &mut TestCluster, options: &[String]) {
    ["server-0", "store-0"].iter().for_each(|name| cluster.kill_node(name).unwrap());
    let store = cluster.find_node("store-0").unwrap();
    let address = store.command.iter().find_map(|argument| argument.strip_prefix("--listen=")).unwrap();
    let data_directory = get_data_directory(cluster, "store-0");
    std::fs::remove_dir_all(&data_directory).unwrap();
    remove_witness(cluster, "store-0");
    let mut command = Command::new(env!("CARGO_BIN_EXE_quirelog"));
    command.args(["init-store", "--node-id=1", "--shard-count=1", &format!("--members=1={address}"), "--data-dir"]);
    let output = command.arg(data_directory).args(options).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    cluster.start_node("store-0").unwrap();
    wait_until_node_ready(cluster, "store-0").await;
    // A client stays with the cluster that it reached first.
    cluster.client = quirelog_client::Client::new([&cluster.find_node("server-0").unwrap().url]).unwrap();
}

#[tokio::test]
async fn second_cluster_with_the_same_id_and_prefix_is_refused() {
    let mut cluster = start_cluster(1, |_| {}).await;
    recreate_cluster(&mut cluster).await;
    resume_cluster(&mut cluster).await;
    Ledger::create(&cluster.client, "acme", 20).await.promote_packs().await;

    recreate_cluster(&mut cluster).await;
    // The first cluster wrote its backup until it was killed.
    let keys = list_object_keys(&cluster).await;
    assert_start_is_refused(&mut cluster, "server-0", "marker belongs to another cluster").await;
    // As if the first cluster still ran a release without markers.
    delete_objects(&cluster, "/meta/").await;
    assert_start_is_refused(&mut cluster, "server-0", ".pack belongs to another cluster").await;
    assert_eq!(list_all_keys(&cluster).await, keys);

    set_option(&mut cluster, "server-0", "bulk-prefix", Some("second"));
    resume_cluster(&mut cluster).await;
    Ledger::create(&cluster.client, "acme", 20).await.promote_packs().await;
}

#[tokio::test]
async fn restore_into_a_cluster_with_the_id_of_a_live_one_is_refused() {
    let configure_cluster = |options: &mut DevOptions| {
        (options.servers, options.stores, options.shard_count) = (1, Some(1), Some(1));
        options.promotion_threshold = Some(256 << 10);
    };
    let source = start_cluster(1, configure_cluster).await;
    let mut live_cluster = source.start_neighbor(configure_cluster).await.unwrap();
    // The first session and packs of every cluster have the same ids.
    Ledger::create(&source.client, "archived", 20).await.promote_packs().await;
    let ledger = Ledger::create(&live_cluster.client, "live", 20).await;
    ledger.promote_packs().await;
    // A backup that starts now names the bulk pack. An older one would hold the session's records instead.
    source.client.set_backup_retention(Duration::from_secs(3600)).await.unwrap();
    source.wait_for_backup().await;

    let live_id = live_cluster.client.get_cluster().await.unwrap()["cluster_id"].take();
    let live_id = u64::from_str_radix(live_id.as_str().unwrap(), 16).unwrap();
    let mut target = start_cluster(1, configure_cluster).await;
    recreate_cluster_with_options(&mut target, &[format!("--cluster-id={live_id}")]).await;
    let output = source.run_backup_command(&["restore", &target.get_stores_option().unwrap()]).await.unwrap();

    restart_servers(&mut live_cluster).await;
    ledger.assert_intact().await;
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains("belongs to another cluster"), "{message}");
}

#[tokio::test]
async fn server_with_another_prefix_is_refused_and_a_deleted_marker_is_written_again() {
    let mut cluster = start_cluster(1, |_| {}).await;
    cluster.kill_node("server-0").unwrap();
    delete_objects(&cluster, "/meta/marker").await;
    set_option(&mut cluster, "server-0", "bulk-prefix", Some("typo"));
    assert_start_is_refused(&mut cluster, "server-0", "do not name this cluster's location").await;

    set_option(&mut cluster, "server-0", "bulk-prefix", None);
    resume_cluster(&mut cluster).await;
    let keys = list_all_keys(&cluster).await;
    assert!(
        keys.iter().all(|key| key.starts_with("v1/")) && keys.iter().any(|key| key.ends_with("/marker")),
        "{keys:?}"
    );
}

#[tokio::test]
async fn server_that_starts_during_an_outage_serves_small_sessions_and_never_writes_to_another_prefix() {
    let mut cluster = start_cluster(1, |options| options.servers = 2).await;
    let mut ledger = Ledger::create(&cluster.client, "acme", 20).await;
    ["server-0", "server-1", "s3"].iter().for_each(|name| cluster.kill_node(name).unwrap());
    set_option(&mut cluster, "server-1", "bulk-prefix", Some("typo"));
    cluster.start_node("server-1").unwrap();
    wait_until_node_ready(&cluster, "server-1").await;
    ledger.append_rows(1).await;

    cluster.start_node("s3").unwrap();
    wait_until_unready(&cluster, "server-1", "do not name this cluster's location").await;
    let url = &cluster.find_node("server-1").unwrap().url;
    assert_eq!(read_metric(url, "quirelog_bucket_mismatch").await.unwrap(), 1.0);
    let session = create_single_attempt_client(&cluster, "server-1", REQUEST_TIMEOUT).session("acme");
    assert!(session.run_maintenance("promote").await.is_err());

    cluster.start_node("server-0").unwrap();
    ledger.promote_packs().await;
    ledger.assert_intact().await;
    let keys = list_all_keys(&cluster).await;
    assert!(keys.iter().all(|key| key.starts_with("v1/")), "{keys:?}");
}

async fn reboot_store(cluster: &mut TestCluster) {
    cluster.kill_node("store-0").unwrap();
    remove_witness(cluster, "store-0");
    cluster.start_node("store-0").unwrap();
    wait_until_node_ready(cluster, "store-0").await;
}

/// Its shards hold requests until the bucket is checked, and its first claim of the bucket needs the shards.
#[tokio::test]
async fn new_cluster_that_reboots_before_its_first_claim_serves() {
    let mut cluster = start_cluster(1, |_| {}).await;
    recreate_cluster_with_options(&mut cluster, &["--cluster-id=7".to_owned()]).await;
    reboot_store(&mut cluster).await;
    resume_cluster(&mut cluster).await;
    let ledger = Ledger::create(&cluster.client, "acme", 20).await;
    ledger.promote_packs().await;
    ledger.assert_intact().await;
}

#[tokio::test]
async fn restore_into_a_rebooted_cluster_needs_no_serving_process() {
    let configure_cluster = |options: &mut DevOptions| {
        (options.servers, options.stores, options.shard_count) = (1, Some(1), Some(1));
    };
    let source = start_cluster(1, |options| {
        configure_cluster(options);
        TestCluster::enable_backup(options);
    })
    .await;
    let ledger = Ledger::create(&source.client, "acme", 20).await;
    source.wait_for_backup().await;
    let mut target = source.start_neighbor(configure_cluster).await.unwrap();
    recreate_cluster_with_options(&mut target, &["--cluster-id=7".to_owned()]).await;
    reboot_store(&mut target).await;

    let output = source.run_backup_command(&["restore", &target.get_stores_option().unwrap()]).await.unwrap();
    assert!(output.status.success(), "{output:?}");
    resume_cluster(&mut target).await;
    ledger.with_client(&target.client).assert_intact().await;
}
