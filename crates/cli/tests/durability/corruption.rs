//! A flipped bit is repaired from another copy or reported, and is never served.

use std::path::{Path, PathBuf};

use quirelog_testkit::{FaultSettings, TestCluster, read_metric, wait_until};

use crate::files::{find_text, flip_bit, list_files, reseal_sector};
use crate::ledger::Ledger;
use crate::nodes::*;

/// A ledger of about 1 MiB, all in bulk storage but for its warm set, that no process has in memory.
pub async fn create_cold_ledger(cluster: &mut TestCluster) -> Ledger {
    let ledger = Ledger::create(&cluster.client, "acme", 2_000).await;
    ledger.promote_packs().await;
    ledger.session.run_maintenance("cleanup").await.unwrap();
    restart_servers(cluster).await;
    ledger
}

/// Asserts that each way of reading the whole ledger fails and says why.
pub async fn assert_reported_as_corrupt(ledger: &Ledger) {
    assert_eq!(ledger.check_rows().await.unwrap_err().code(), Some("corrupt_data"));
    let verification = ledger.session.verify().await.unwrap();
    assert!(!verification.ok && !verification.problems.is_empty(), "{verification:?}");
    if let Ok(export) = ledger.session.export().await {
        assert!(export.bytes().await.is_err(), "the export is complete");
    }
}

fn flip_middle_bits(directory: &Path) {
    for path in list_files(directory) {
        flip_bit(&path, path.metadata().unwrap().len() / 2);
    }
}

#[tokio::test]
async fn flipped_bit_in_a_bulk_object_is_reported_until_the_object_is_repaired() {
    let mut cluster = start_cluster(1, |_| {}).await;
    let ledger = create_cold_ledger(&mut cluster).await;
    let object_directory = get_data_directory(&cluster, "s3").join("objects");
    flip_middle_bits(&object_directory);
    assert_reported_as_corrupt(&ledger).await;
    flip_middle_bits(&object_directory);
    ledger.assert_intact().await;
}

#[tokio::test]
async fn flipped_bit_in_a_bulk_response_is_never_served_or_cached() {
    let mut cluster = start_cluster(1, |_| {}).await;
    let ledger = create_cold_ledger(&mut cluster).await;
    let bulk = cluster.get_bulk_probe().unwrap();
    bulk.set_faults(FaultSettings { corrupt_rate: 1.0, ..Default::default() }).await.unwrap();
    assert_eq!(ledger.check_rows().await.unwrap_err().code(), Some("corrupt_data"));
    bulk.set_faults(FaultSettings::default()).await.unwrap();
    ledger.assert_intact().await;
}

#[tokio::test]
async fn flipped_bit_in_the_cache_file_is_repaired_from_bulk_storage() {
    let mut cluster = start_cluster(1, |options| options.server_arguments.push("--memory-cache=64KiB".into())).await;
    let ledger = create_cold_ledger(&mut cluster).await;
    let bulk = cluster.get_bulk_probe().unwrap();
    let count_scan_requests = async || {
        let initial_count = bulk.get_stats().await.unwrap().get_count;
        ledger.check_rows().await.unwrap();
        bulk.get_stats().await.unwrap().get_count - initial_count
    };
    wait_until("the disk cache serves a whole scan", async || (count_scan_requests().await == 0).then_some(())).await;
    let cache_directory = cluster.find_node("server-0").unwrap().cache_dir.clone().unwrap();
    for path in list_files(&cache_directory) {
        (0..path.metadata().unwrap().len()).step_by(4096).for_each(|offset| flip_bit(&path, offset));
    }
    assert!(count_scan_requests().await > 0, "the scan did not read the damaged cache file");
}

/// Stops `store-0`, the leader of the only shard, and flips a bit in each copy of one payload in `subdirectory`.
async fn flip_leader_bits(cluster: &mut TestCluster, subdirectory: &str) -> (Ledger, Vec<(PathBuf, u64)>) {
    let mut ledger = Ledger::create(&cluster.client, "acme", 20).await;
    let directory = get_data_directory(cluster, "store-0").join(subdirectory);
    let text = ledger.create_payload(10)[100..132].to_owned();
    wait_until("store-0 has stored the payload", async || {
        ledger.append_rows(1).await;
        find_text(&directory, &text).pop()
    })
    .await;
    cluster.kill_node("server-0").unwrap();
    // A kill could interrupt the flush, whose file would then be discarded unread.
    stop_node(cluster, "store-0").await;
    let copies = find_text(&directory, &text);
    assert!(!copies.is_empty());
    copies.iter().for_each(|(path, offset)| flip_bit(path, *offset));
    (ledger, copies)
}

/// Likewise, but the store cannot correct the bits.
pub async fn damage_leader(cluster: &mut TestCluster, subdirectory: &str) -> Ledger {
    let (ledger, copies) = flip_leader_bits(cluster, subdirectory).await;
    copies.iter().for_each(|(path, offset)| reseal_sector(path, *offset));
    ledger
}

async fn wait_until_store_0_leads(cluster: &TestCluster) {
    wait_until("store-0 leads the shard", async || {
        (list_replicas(cluster, "store-0").await?.last()?["leader"] == 1).then_some(())
    })
    .await;
}

async fn assert_damaged_store_is_repaired(subdirectory: &str, flush_size: &str, metric_name: &str) {
    let mut cluster = start_cluster(3, |options| {
        (options.shard_count, options.promotion_threshold) = (Some(1), None);
        options.store_arguments.push(format!("--flush-size={flush_size}"));
    })
    .await;
    let mut ledger = damage_leader(&mut cluster, subdirectory).await;
    cluster.start_node("store-0").unwrap();
    for _ in 0..2 {
        // Only a leader serves reads. The first one may find the damage, and the second then reads the new copy.
        wait_until_store_0_leads(&cluster).await;
        restart_servers(&mut cluster).await;
        ledger.assert_intact().await;
    }
    cluster.kill_node("store-1").unwrap();
    ledger.append_rows(1).await;
    ledger.assert_intact().await;
    let url = &cluster.find_node("store-0").unwrap().url;
    assert!(read_metric(url, metric_name).await.unwrap() >= 1.0);
}

#[tokio::test]
async fn uncorrectable_bit_in_a_store_log_is_repaired_from_the_other_replicas() {
    assert_damaged_store_is_repaired("log", "16MiB", "quirelog_store_corrupt_replicas_total").await;
}

#[tokio::test]
async fn uncorrectable_bit_in_applied_state_is_repaired_from_the_other_replicas() {
    assert_damaged_store_is_repaired("applied", "8KiB", "quirelog_store_restored_values_total").await;
}

pub async fn start_single_store(flush_size: &str) -> TestCluster {
    start_cluster(1, |options| {
        options.promotion_threshold = None;
        options.store_arguments.push(format!("--flush-size={flush_size}"));
    })
    .await
}

#[tokio::test]
async fn flipped_bit_in_the_only_log_or_tail_is_corrected() {
    for (subdirectory, flush_size) in [("log", "16MiB"), ("applied", "8KiB")] {
        let mut cluster = start_single_store(flush_size).await;
        let (ledger, _) = flip_leader_bits(&mut cluster, subdirectory).await;
        resume_cluster(&mut cluster).await;
        ledger.assert_intact().await;
        let url = &cluster.find_node("store-0").unwrap().url;
        assert!(read_metric(url, "quirelog_store_corrected_sectors_total").await.unwrap() >= 1.0);
    }
}

#[tokio::test]
async fn uncorrectable_bit_in_the_only_log_stops_the_store() {
    let mut cluster = start_single_store("16MiB").await;
    let ledger = damage_leader(&mut cluster, "log").await;
    cluster.start_stopped_nodes().unwrap();
    let exit = wait_until("the store has exited", async || (!cluster.is_running("store-0")).then_some(()));
    tokio::select! {
        () = exit => {}
        result = ledger.check_rows() => panic!("the query returned {result:?} while the store was running"),
    }
    let log = cluster.find_node("store-0").unwrap().read_log_tail();
    assert!(log.contains("corrupt"), "{log}");
}

#[tokio::test]
async fn uncorrectable_bit_in_the_only_tail_fails_one_session_until_it_is_deleted() {
    let mut cluster = start_single_store("8KiB").await;
    let other_ledger = Ledger::create(&cluster.client, "other", 20).await;
    let ledger = damage_leader(&mut cluster, "applied").await;
    resume_cluster(&mut cluster).await;
    assert_eq!(ledger.check_rows().await.unwrap_err().code(), Some("corrupt_data"));
    other_ledger.assert_intact().await;
    let list_corrupt_sessions = async || {
        let replicas = list_replicas(&cluster, "store-0").await?;
        Some(
            replicas
                .iter()
                .flat_map(|replica| replica["corrupt_sessions"].as_array().unwrap().clone())
                .collect::<Vec<_>>(),
        )
    };
    wait_until("the store names the session", async || list_corrupt_sessions().await.filter(|ids| ids == &["acme"]))
        .await;
    ledger.session.delete().await.unwrap();
    wait_until("the lost value is dead", async || list_corrupt_sessions().await.filter(Vec::is_empty)).await;
    let quarantine_directory = get_data_directory(&cluster, "store-0").join("applied/damaged");
    assert!(
        !find_text(&quarantine_directory, &ledger.create_payload(10)[101..133]).is_empty(),
        "the damaged bytes are kept"
    );
    Ledger::create(&cluster.client, "acme", 5).await.assert_intact().await;
}

#[tokio::test]
async fn copy_of_a_damaged_file_is_erased_once_no_value_is_lost() {
    let mut cluster = start_cluster(1, |options| {
        options.promotion_threshold = None;
        options.store_arguments.extend(["--flush-size=8KiB", "--erasure-interval=2s"].map(String::from));
    })
    .await;
    let ledger = damage_leader(&mut cluster, "applied").await;
    resume_cluster(&mut cluster).await;
    assert_eq!(ledger.check_rows().await.unwrap_err().code(), Some("corrupt_data"));
    let quarantine_directory = get_data_directory(&cluster, "store-0").join("applied/damaged");
    let count_copies = || std::fs::read_dir(&quarantine_directory).into_iter().flatten().count();
    wait_until("the file is copied", async || (count_copies() > 0).then_some(())).await;
    ledger.session.delete().await.unwrap();
    wait_until("the copy is erased", async || (count_copies() == 0).then_some(())).await;
}
