//! Forced recovery after two of three store nodes are lost for good, or of the backup of a one-node cluster.

use std::process::{Command, Output};

use quirelog_testkit::{TestCluster, wait_until};

use crate::bucket::list_object_keys;
use crate::files::replace_directory;
use crate::ledger::Ledger;
use crate::membership::{add_store, wait_until_replicated_on};
use crate::nodes::*;

/// Runs the command on the directory of `store-0`, which is node 1.
pub fn recover_store(cluster: &TestCluster, arguments: &[&str]) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_quirelog"));
    command.args(["recover-store", "--node-id=1", "--data-dir"]).arg(get_data_directory(cluster, "store-0"));
    command.args(arguments).output().unwrap()
}

#[track_caller]
fn assert_refused(output: Output, expected_message: &str) {
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && message.contains(expected_message), "{message}");
}

#[tokio::test]
async fn lagging_survivor_resumes_alone_reuses_no_object_key_and_grows_again() {
    let mut cluster = start_cluster(3, |_| {}).await;
    let mut ledger = Ledger::create(&cluster.client, "acme", 20).await;
    ledger.promote_packs().await;
    assert_refused(recover_store(&cluster, &["--lost-nodes=2,3", "--accept-data-loss"]), "locked");
    // The last step is on both remaining nodes, so `store-0` has everything up to it.
    cluster.kill_node("store-1").unwrap();
    ledger.append_rows(1).await;
    cluster.kill_node("store-0").unwrap();
    cluster.start_node("store-1").unwrap();
    let lost_ledger = Ledger::create(&cluster.client, "lost", 20).await;
    lost_ledger.promote_packs().await;
    ledger.clone().append_rows(20).await;
    ledger.promote_packs().await;
    let old_keys = list_object_keys(&cluster).await;
    cluster.kill_node("store-1").unwrap();
    cluster.kill_node("store-2").unwrap();

    assert_refused(recover_store(&cluster, &["--lost-nodes=2,3"]), "loses every acknowledged step");
    assert_refused(recover_store(&cluster, &["--lost-nodes=2", "--accept-data-loss"]), "no group");
    let output = recover_store(&cluster, &["--lost-nodes=2,3", "--accept-data-loss"]);
    assert!(output.status.success(), "{output:?}");
    cluster.start_node("store-0").unwrap();

    // The serving process keeps running, with caches and an epoch from the lost history.
    ledger.assert_intact().await;
    assert!(lost_ledger.check_rows().await.is_err());
    ledger.append_rows(5).await;
    ledger.promote_packs().await;
    let new_keys: Vec<_> = list_object_keys(&cluster).await.into_iter().filter(|key| !old_keys.contains(key)).collect();
    assert!(!new_keys.is_empty() && new_keys.iter().all(|key| key.contains("/r01_")), "{new_keys:?}");
    assert_eq!(cluster.get_bulk_probe().unwrap().get_stats().await.unwrap().overwrite_count, 0);

    add_store(&mut cluster, 3).await;
    add_store(&mut cluster, 4).await;
    wait_until_replicated_on(&cluster, &[0, 3, 4]).await;
    cluster.kill_node("store-0").unwrap();
    ledger.append_rows(1).await;
    ledger.assert_intact().await;
}

#[tokio::test]
async fn restored_backup_of_a_single_store_resumes_without_reusing_an_id() {
    let mut cluster = start_cluster(1, |_| {}).await;
    let ledger = Ledger::create(&cluster.client, "acme", 20).await;
    let (data_directory, backup_directory) =
        (get_data_directory(&cluster, "store-0"), cluster.directory().join("backup"));
    cluster.kill_node("store-0").unwrap();
    replace_directory(&data_directory, &backup_directory);
    resume_cluster(&mut cluster).await;
    let lost_ledger = Ledger::create(&cluster.client, "lost", 20).await;
    lost_ledger.promote_packs().await;
    lost_ledger.assert_intact().await;
    cluster.kill_node("store-0").unwrap();
    replace_directory(&backup_directory, &data_directory);

    cluster.start_node("store-0").unwrap();
    let is_refusing = |replica: &serde_json::Value| {
        replica["loss"] == "behind_witness"
            && replica["no_leader_cause"].as_str().is_some_and(|cause| cause.contains("run recover-store"))
    };
    wait_until("the store node has refused its disk", async || {
        list_replicas(&cluster, "store-0")
            .await
            .filter(|replicas| !replicas.is_empty() && replicas.iter().all(is_refusing))
    })
    .await;
    cluster.kill_node("store-0").unwrap();
    let output = recover_store(&cluster, &["--accept-data-loss"]);
    assert!(output.status.success(), "{output:?}");
    resume_cluster(&mut cluster).await;

    // The serving process still caches the pages of the lost session by pack id.
    ledger.assert_intact().await;
    let new_ledger = Ledger::create(&cluster.client, "lost", 7).await;
    new_ledger.promote_packs().await;
    new_ledger.assert_intact().await;
    assert_eq!(cluster.get_bulk_probe().unwrap().get_stats().await.unwrap().overwrite_count, 0);
}
