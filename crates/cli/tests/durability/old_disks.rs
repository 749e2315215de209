//! Store nodes that return with an old or an intact disk while others are down.

use std::time::Duration;

use quirelog_testkit::{TestCluster, wait_until};

use crate::files::replace_directory;
use crate::ledger::{Ledger, Load, assert_all_intact};
use crate::nodes::*;

/// Several election timeouts, in which two replicas that were allowed to vote would elect a leader and answer.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(4);

/// Leaves the newest steps only on the stopped `store-0`. `store-1` also acknowledged them, but runs on an earlier copy
/// of its disk, beside `store-2`, which never had them.
async fn roll_back_one_of_two_copies(cluster: &mut TestCluster, is_witness_kept: bool) -> Ledger {
    let mut ledger = Ledger::create(&cluster.client, "acme", 10).await;
    let (data_directory, backup_directory) =
        (get_data_directory(cluster, "store-1"), cluster.directory().join("backup"));
    cluster.kill_node("store-1").unwrap();
    replace_directory(&data_directory, &backup_directory);
    resume_cluster(cluster).await;
    cluster.kill_node("store-2").unwrap();
    for _ in 0..5 {
        ledger.append_rows(1).await;
    }
    for name in ["server-0", "store-0", "store-1"] {
        cluster.kill_node(name).unwrap();
    }
    replace_directory(&backup_directory, &data_directory);
    if !is_witness_kept {
        remove_witness(cluster, "store-1");
    }
    for name in ["store-1", "store-2"] {
        cluster.start_node(name).unwrap();
        wait_until("the store node answers", async || list_replicas(cluster, name).await).await;
    }
    cluster.start_node("server-0").unwrap();
    ledger
}

async fn assert_old_disk_never_answers(is_witness_kept: bool) {
    let mut cluster = start_cluster(3, |_| {}).await;
    let mut ledger = roll_back_one_of_two_copies(&mut cluster, is_witness_kept).await;
    let probe = ledger.with_client(&create_single_attempt_client(&cluster, "server-0", REFUSAL_TIMEOUT));
    let answer = async {
        while probe.check_rows().await.is_err() {
            tokio::time::sleep(REFUSAL_TIMEOUT / 40).await
        }
    };
    assert!(tokio::time::timeout(REFUSAL_TIMEOUT, answer).await.is_err(), "a query was answered without store-0");
    for name in ["store-1", "store-2"] {
        let replicas = list_replicas(&cluster, name).await.unwrap();
        assert!(!replicas.is_empty() && replicas.iter().all(|replica| replica["leader"].is_null()), "{replicas:?}");
    }

    resume_cluster(&mut cluster).await;
    ledger.assert_intact().await;
    // The restored node has caught up, so it now makes a quorum with the node that had lagged.
    cluster.kill_node("store-0").unwrap();
    restart_servers(&mut cluster).await;
    ledger.append_rows(1).await;
    ledger.assert_intact().await;
}

#[tokio::test]
async fn restored_replica_never_answers_without_the_newest_steps() {
    assert_old_disk_never_answers(true).await;
}

#[tokio::test]
async fn restored_replica_without_a_witness_never_answers_without_the_newest_steps() {
    assert_old_disk_never_answers(false).await;
}

#[tokio::test]
#[cfg(debug_assertions)]
#[should_panic(expected = "row count of acme")]
async fn voting_from_an_old_disk_loses_steps() {
    let mut cluster = start_cluster(3, |options| {
        options.wrapper.push("QUIRELOG_DEFECT=vote_from_old_disk".into());
        // Otherwise the takeover would still wait for the commit buffer of the absent node.
        options.store_arguments.push("--commit-path=leader".into());
    })
    .await;
    roll_back_one_of_two_copies(&mut cluster, true).await.check_rows().await.unwrap();
}

#[tokio::test]
async fn service_resumes_when_one_of_two_killed_stores_restarts() {
    let mut cluster = start_cluster(3, |_| {}).await;
    let mut load = Load::start(&cluster.client).await;
    for (restarted, absent) in [("store-0", "store-1"), ("store-1", "store-2"), ("store-2", "store-0")] {
        resume_cluster(&mut cluster).await;
        load.wait_for_progress().await;
        cluster.kill_node(absent).unwrap();
        cluster.kill_node(restarted).unwrap();
        cluster.start_node(restarted).unwrap();
        load.wait_for_progress().await;
    }
    let ledgers = load.stop().await;
    restart_servers(&mut cluster).await;
    assert_all_intact(&ledgers).await;
}

#[tokio::test]
async fn witness_of_an_earlier_runtime_directory_marks_no_disk_as_lost() {
    let mut cluster = start_cluster(1, |_| {}).await;
    let mut ledger = Ledger::create(&cluster.client, "acme", 10).await;
    let witness_path = cluster.directory().join("run/store-0/witness");
    cluster.kill_node("store-0").unwrap();
    let earlier_witness = std::fs::read(&witness_path).unwrap();
    remove_witness(&cluster, "store-0");
    resume_cluster(&mut cluster).await;
    ledger.append_rows(1).await;
    cluster.kill_node("store-0").unwrap();
    std::fs::write(&witness_path, earlier_witness).unwrap();
    cluster.start_node("store-0").unwrap();
    let list_loaded_replicas =
        async || list_replicas(&cluster, "store-0").await.filter(|replicas| !replicas.is_empty());
    let replicas = wait_until("the store node has loaded its replicas", list_loaded_replicas).await;
    assert!(replicas.iter().all(|replica| replica["loss"] != "behind_witness"), "a current disk counts as lost");
    ledger.assert_intact().await;
}
