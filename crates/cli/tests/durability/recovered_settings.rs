//! Serving processes that keep running through a forced recovery from disks with an earlier cluster version or location.

use quirelog_protocol::version::MIN_PROTOCOL_VERSION;
use quirelog_testkit::TestCluster;

use crate::compatibility::load_fixture;
use crate::files::replace_directory;
use crate::forced_recovery::recover_store;
use crate::history::{back_up_stores, restore_stores, wait_for_marker_updates};
use crate::ledger::Ledger;
use crate::location::{PREFIX, copy_objects};
use crate::nodes::*;
use crate::restore::connect_store;

async fn recover_from_backup(cluster: &mut TestCluster) {
    restore_stores(cluster, &["store-0"]);
    cluster.kill_node("store-0").unwrap();
    let output = recover_store(cluster, &["--accept-data-loss"]);
    assert!(output.status.success(), "{output:?}");
    cluster.start_stopped_nodes().unwrap();
}

async fn assert_bulk_writes_succeed(cluster: &TestCluster, session: &str) {
    let ledger = Ledger::create(&cluster.client, session, 20).await;
    ledger.promote_packs().await;
    ledger.assert_intact().await;
}

#[tokio::test]
async fn running_process_follows_a_recovery_from_the_disks_of_an_earlier_release() {
    let mut cluster = load_fixture("v5", &[]).await;
    back_up_stores(&mut cluster);
    resume_cluster(&mut cluster).await;
    wait_for_marker_updates(&cluster).await;
    assert_bulk_writes_succeed(&cluster, "lost").await;

    cluster.kill_node("store-0").unwrap();
    replace_directory(&cluster.directory().join("backup/store-0"), &get_data_directory(&cluster, "store-0"));
    remove_witness(&cluster, "store-0");
    let output = recover_store(&cluster, &["--accept-data-loss"]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("belongs to an earlier release"), "{output:?}");
    let output = recover_store(&cluster, &["--accept-data-loss", "--upgrade"]);
    assert!(output.status.success(), "{output:?}");
    resume_cluster(&mut cluster).await;
    assert_eq!(connect_store(&cluster).await.watch_map().borrow().cluster_version, MIN_PROTOCOL_VERSION);
    assert_bulk_writes_succeed(&cluster, "recovered").await;
}

/// A running process cannot tell whether it has missed a later move.
#[tokio::test]
async fn process_repeats_a_move_that_a_recovery_has_lost_only_after_a_restart() {
    let mut cluster = start_cluster(1, |options| options.shard_count = Some(1)).await;
    let ledger = Ledger::create(&cluster.client, "acme", 20).await;
    ledger.promote_packs().await;
    back_up_stores(&mut cluster);
    resume_cluster(&mut cluster).await;
    stop_node(&mut cluster, "server-0").await;
    copy_objects(&cluster, PREFIX).await;
    set_option(&mut cluster, "server-0", "bulk-prefix", Some(PREFIX));
    resume_cluster(&mut cluster).await;
    ledger.clone().append_rows(1).await;

    recover_from_backup(&mut cluster).await;
    wait_until_unready(&cluster, "server-0", "this is a copy of the objects").await;
    restart_servers(&mut cluster).await;
    ledger.assert_intact().await;
    assert_bulk_writes_succeed(&cluster, "recovered").await;
}
