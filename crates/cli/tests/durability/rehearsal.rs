//! A forced recovery of a copied disk leaves the running original alone.

use std::time::Duration;

use quirelog_testkit::{FaultSettings, TestCluster, wait_until};

use crate::files::replace_directory;
use crate::forced_recovery::recover_store;
use crate::ledger::Ledger;
use crate::location::copy_objects;
use crate::nodes::*;

/// Longer than the time without an update of the marker after which a generation counts as stopped.
const OUTAGE_DURATION: Duration = Duration::from_secs(7);
/// Longer than the interval between two reads of the marker.
const LOST_REPLY_DURATION: Duration = Duration::from_secs(3);

/// Returns the original and its recovered copy, whose nodes are stopped and use the original's bucket.
async fn create_rehearsal() -> (TestCluster, TestCluster, Ledger) {
    let mut original = start_cluster(1, |options| options.shard_count = Some(1)).await;
    let ledger = Ledger::create(&original.client, "acme", 20).await;
    ledger.promote_packs().await;
    let rehearsal = recover_copy(&mut original).await;
    (original, rehearsal, ledger)
}

/// `original` must have one store node and one shard.
pub async fn recover_copy(original: &mut TestCluster) -> TestCluster {
    let configure_cluster = |options: &mut quirelog_testkit::DevOptions| {
        (options.servers, options.stores, options.shard_count) = (1, Some(1), Some(1));
    };
    let mut rehearsal = original.start_neighbor(configure_cluster).await.unwrap();
    rehearsal.kill_all_nodes().unwrap();
    original.kill_node("store-0").unwrap();
    replace_directory(&get_data_directory(original, "store-0"), &get_data_directory(&rehearsal, "store-0"));
    resume_cluster(original).await;
    remove_witness(&rehearsal, "store-0");
    set_option(&mut rehearsal, "server-0", "name", Some("rehearsal"));
    let output = recover_store(&rehearsal, &["--accept-data-loss"]);
    assert!(output.status.success(), "{output:?}");
    rehearsal
}

#[tokio::test]
async fn rehearsal_on_a_copy_of_the_prefix_does_not_join_the_original() {
    let (original, mut rehearsal, mut ledger) = create_rehearsal().await;
    copy_objects(&original, "rehearsal").await;
    let mut rehearsed_ledger = ledger.with_client(&rehearsal.client);
    set_option(&mut rehearsal, "server-0", "bulk-prefix", Some("rehearsal"));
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
async fn rehearsal_on_the_prefix_of_a_running_cluster_is_refused() {
    let (mut original, mut rehearsal, mut ledger) = create_rehearsal().await;
    rehearsal.start_node("store-0").unwrap();
    wait_until_node_ready(&rehearsal, "store-0").await;
    rehearsal.start_node("server-0").unwrap();
    wait_until_unready(&rehearsal, "server-0", "the cluster from before the forced recovery still runs").await;
    stop_node(&mut rehearsal, "server-0").await;

    original.kill_all_nodes().unwrap();
    remove_witness(&original, "store-0");
    resume_cluster(&mut original).await;
    ledger.append_rows(1).await;
    ledger.assert_intact().await;
}

#[tokio::test]
async fn rehearsal_does_not_take_an_outage_of_the_bucket_for_a_stop_of_the_original() {
    let (original, mut rehearsal, mut ledger) = create_rehearsal().await;
    rehearsal.start_node("store-0").unwrap();
    wait_until_node_ready(&rehearsal, "store-0").await;
    rehearsal.start_node("server-0").unwrap();
    let client = create_single_attempt_client(&rehearsal, "server-0", Duration::from_secs(10));
    wait_until("the rehearsal's process answers", async || client.get_cluster().await.ok()).await;
    set_outage(&original, true).await;
    tokio::time::sleep(OUTAGE_DURATION).await;
    set_outage(&original, false).await;
    wait_until_unready(&rehearsal, "server-0", "the cluster from before the forced recovery still runs").await;
    ledger.append_rows(1).await;
    ledger.assert_intact().await;
}

#[tokio::test]
async fn rehearsal_does_not_take_a_lost_reply_of_the_bucket_for_a_stop_of_the_original() {
    let (original, mut rehearsal, mut ledger) = create_rehearsal().await;
    rehearsal.start_node("store-0").unwrap();
    wait_until_node_ready(&rehearsal, "store-0").await;
    let probe = original.get_bulk_probe().unwrap();
    probe.set_faults(FaultSettings { drop_response_rate: 1.0, ..Default::default() }).await.unwrap();
    tokio::time::sleep(LOST_REPLY_DURATION).await;
    probe.set_faults(FaultSettings::default()).await.unwrap();
    rehearsal.start_node("server-0").unwrap();
    wait_until_unready(&rehearsal, "server-0", "the cluster from before the forced recovery still runs").await;
    ledger.append_rows(1).await;
    ledger.assert_intact().await;
}

/// A known issue: see journal/bug-rehearsal-on-the-live-prefix.md.
#[tokio::test]
#[should_panic(expected = "the rehearsal has stopped the original")]
async fn rehearsal_on_the_prefix_of_a_stopped_cluster_leaves_it_usable() {
    let (mut original, mut rehearsal, ledger) = create_rehearsal().await;
    stop_node(&mut original, "server-0").await;
    resume_cluster(&mut rehearsal).await;
    let rehearsed_ledger = ledger.with_client(&rehearsal.client);
    wait_until("the rehearsal serves", async || rehearsed_ledger.check_rows().await.ok()).await;
    rehearsal.kill_all_nodes().unwrap();

    original.start_node("server-0").unwrap();
    let ledger = ledger.with_client(&create_single_attempt_client(&original, "server-0", Duration::from_secs(60)));
    wait_until("the original serves", async || {
        let result = ledger.check_rows().await;
        let is_rolled_back = result.as_ref().is_err_and(|error| error.to_string().contains("rolled back"));
        assert!(!is_rolled_back, "the rehearsal has stopped the original");
        result.ok()
    })
    .await;
}
