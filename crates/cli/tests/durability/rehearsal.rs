//! A rehearsal of a forced recovery leaves the original alone, and a recovery that replaces the original stops it.

use std::process::Output;

use quirelog_testkit::TestCluster;

use crate::files::replace_directory;
use crate::forced_recovery::{
    assert_refused, build_recover_command, kill_stores, recover_store, wait_for_recovery_cause,
};
use crate::history::wait_for_marker_updates;
use crate::identity::assert_start_is_refused;
use crate::ledger::Ledger;
use crate::location::copy_objects;
use crate::nodes::*;

const PREFIX: &str = "rehearsal";

/// Returns the original and a cluster with a copy of its disk, whose nodes are stopped and use the original's bucket and prefix.
async fn copy_cluster() -> (TestCluster, TestCluster, Ledger) {
    let mut original = start_cluster(1, |options| options.shard_count = Some(1)).await;
    let ledger = Ledger::create(&original.client, "acme", 20).await;
    ledger.promote_packs().await;
    let configure_cluster = |options: &mut quirelog_testkit::DevOptions| {
        (options.servers, options.stores, options.shard_count) = (1, Some(1), Some(1));
    };
    let mut copy = original.start_neighbor(configure_cluster).await.unwrap();
    copy.kill_all_nodes().unwrap();
    original.kill_node("store-0").unwrap();
    replace_directory(&get_data_directory(&original, "store-0"), &get_data_directory(&copy, "store-0"));
    resume_cluster(&mut original).await;
    remove_witness(&copy, "store-0");
    set_option(&mut copy, "server-0", "name", Some("rehearsal"));
    (original, copy, ledger)
}

fn request_rehearsal(cluster: &TestCluster, index: u64, prefix: &str) -> Output {
    build_recover_command(cluster, index).args(["--accept-data-loss", "--rehearsal-prefix", prefix]).output().unwrap()
}

/// Like `copy_cluster`, with the rehearsal requested on a copy of the objects at `PREFIX`.
async fn create_rehearsal() -> (TestCluster, TestCluster, Ledger) {
    let (original, rehearsal, ledger) = copy_cluster().await;
    copy_objects(&original, PREFIX).await;
    let output = request_rehearsal(&rehearsal, 0, PREFIX);
    assert!(output.status.success(), "{output:?}");
    (original, rehearsal, ledger)
}

#[tokio::test]
async fn rehearsal_on_a_copy_of_the_prefix_does_not_join_the_original() {
    let (original, mut rehearsal, mut ledger) = create_rehearsal().await;
    let mut rehearsed_ledger = ledger.with_client(&rehearsal.client);
    set_option(&mut rehearsal, "server-0", "bulk-prefix", Some(PREFIX));
    // The process asks for the map from the store node's first moment on.
    ["server-0", "store-0"].iter().for_each(|name| rehearsal.start_node(name).unwrap());
    wait_until_node_ready(&rehearsal, "server-0").await;
    rehearsed_ledger.append_rows(2).await;
    rehearsed_ledger.assert_intact().await;

    let nodes = original.client.get_cluster().await.unwrap()["nodes"].to_string();
    assert!(!nodes.contains("rehearsal"), "{nodes}");
    ledger.append_rows(1).await;
    ledger.assert_intact().await;
}

#[tokio::test]
async fn rehearsal_that_starts_on_the_prefix_of_a_running_or_stopped_cluster_leaves_it_usable() {
    let (mut original, mut rehearsal, mut ledger) = create_rehearsal().await;
    rehearsal.start_node("store-0").unwrap();
    assert_start_is_refused(&mut rehearsal, "server-0", "marker belongs to another cluster").await;
    ledger.append_rows(1).await;
    stop_node(&mut original, "server-0").await;
    assert_start_is_refused(&mut rehearsal, "server-0", "marker belongs to another cluster").await;
    set_option(&mut original, "server-0", "bulk-prefix", Some(PREFIX));
    assert_start_is_refused(&mut original, "server-0", "marker belongs to another cluster").await;

    set_option(&mut original, "server-0", "bulk-prefix", None);
    original.kill_node("store-0").unwrap();
    remove_witness(&original, "store-0");
    resume_cluster(&mut original).await;
    ledger.append_rows(1).await;
    ledger.assert_intact().await;
}

#[tokio::test]
async fn rehearsal_is_refused_without_a_copy_of_the_objects() {
    let (_original, rehearsal, mut ledger) = copy_cluster().await;
    assert_refused(request_rehearsal(&rehearsal, 0, ""), "so it is no fresh copy");
    assert_refused(request_rehearsal(&rehearsal, 0, PREFIX), "has no marker of this cluster");
    assert!(!get_data_directory(&rehearsal, "store-0").join("recovery.json").exists());
    ledger.append_rows(1).await;
    ledger.assert_intact().await;
}

#[tokio::test]
async fn survivors_recover_only_with_the_same_intent() {
    let mut cluster = start_cluster(3, |options| options.shard_count = Some(1)).await;
    let ledger = Ledger::create(&cluster.client, "acme", 20).await;
    ledger.promote_packs().await;
    wait_for_marker_updates(&cluster).await;
    stop_node(&mut cluster, "server-0").await;
    kill_stores(&mut cluster);
    copy_objects(&cluster, PREFIX).await;
    assert!(recover_store(&cluster, &["--accept-data-loss"]).status.success());
    assert!((1..3).all(|index| request_rehearsal(&cluster, index, PREFIX).status.success()));
    ["store-0", "store-1", "store-2"].iter().for_each(|name| cluster.start_node(name).unwrap());
    wait_for_recovery_cause(&cluster, "store-1", "node 1 has another --replace-original or --rehearsal-prefix").await;

    kill_stores(&mut cluster);
    assert!(request_rehearsal(&cluster, 0, PREFIX).status.success());
    set_option(&mut cluster, "server-0", "bulk-prefix", Some(PREFIX));
    // A client stays with the identity that it reached first.
    cluster.client = quirelog_client::Client::new([&cluster.find_node("server-0").unwrap().url]).unwrap();
    resume_cluster(&mut cluster).await;
    ledger.with_client(&cluster.client).assert_intact().await;
}

#[tokio::test]
async fn original_that_still_runs_refuses_to_serve_once_its_replacement_does() {
    let (original, mut replacement, ledger) = copy_cluster().await;
    assert!(recover_store(&replacement, &["--accept-data-loss"]).status.success());
    replacement.client = quirelog_client::Client::new([&replacement.find_node("server-0").unwrap().url]).unwrap();
    resume_cluster(&mut replacement).await;
    ledger.with_client(&replacement.client).append_rows(1).await;
    let client = create_single_attempt_client(&original, "server-0", std::time::Duration::from_secs(60));
    let error = ledger.with_client(&client).try_append_rows(1).await.unwrap_err();
    assert_eq!(error.code(), Some("unavailable"), "{error}");
    wait_until_unready(&original, "server-0", "rolled back").await;
}
