//! A ledger's local copy on its owner's disk: how it fills, what it survives, and when it leaves.

use std::path::PathBuf;
use std::time::Duration;

use quirelog_client::Statement;
use quirelog_testkit::{FaultSettings, Role, Signal, TestCluster, read_metric, wait_until};

use crate::corruption::create_cold_ledger;
use crate::files::{list_files, replace_directory};
use crate::ledger::Ledger;
use crate::nodes::*;

const SMALL_MEMORY_CACHE: &str = "--memory-cache=64KiB";

async fn start_small_memory_cluster() -> TestCluster {
    start_cluster(1, |options| options.server_arguments.push(SMALL_MEMORY_CACHE.into())).await
}

fn get_cache_directory(cluster: &TestCluster) -> PathBuf {
    cluster.find_node("server-0").unwrap().cache_dir.clone().unwrap()
}

async fn wait_until_warm(ledger: &Ledger) {
    let is_warm = async || (ledger.session.get_status().await.ok()?.uncached_bytes == Some(0)).then_some(());
    wait_until("the ledger is wholly on its owner's disk", is_warm).await;
}

async fn create_warm_ledger(cluster: &TestCluster, id: &str) -> Ledger {
    let ledger = Ledger::create(&cluster.client, id, 2_000).await;
    ledger.promote_packs().await;
    wait_until_warm(&ledger).await;
    ledger
}

/// Commits a step that reads and rewrites row `number` without changing it.
async fn rewrite_row(ledger: &Ledger, number: u64) {
    let update = Statement::new("UPDATE entry SET payload = lower(payload) WHERE rowid = ?").bind(number + 1);
    ledger.session.transact(&[update]).await.unwrap();
}

#[tokio::test]
async fn warm_ledger_commits_during_a_bulk_outage_and_after_a_crash_in_it() {
    let mut cluster = start_small_memory_cluster().await;
    let mut ledger = create_warm_ledger(&cluster, "acme").await;
    let bulk = cluster.get_bulk_probe().unwrap();
    bulk.set_faults(FaultSettings { outage: true, ..Default::default() }).await.unwrap();
    for _ in 0..2 {
        for number in (0..2_000).step_by(50) {
            rewrite_row(&ledger, number).await;
            ledger.append_rows(10).await;
        }
        ledger.check_rows().await.unwrap();
        cluster.kill_node("server-0").unwrap();
        resume_cluster(&mut cluster).await;
    }
    bulk.set_faults(FaultSettings::default()).await.unwrap();
    ledger.assert_intact().await;
}

#[tokio::test]
async fn cold_ledger_in_use_becomes_warm_and_its_steps_stop_missing() {
    let mut cluster = start_small_memory_cluster().await;
    let ledger = Ledger::create(&cluster.client, "acme", 10_000).await;
    ledger.promote_packs().await;
    restart_servers(&mut cluster).await;
    let status = ledger.session.get_status().await.unwrap();
    assert!(status.uncached_bytes > Some(status.bulk_bytes / 2), "{status:?}");

    // These steps read under half of the blocks.
    for number in (0..10_000).step_by(300) {
        rewrite_row(&ledger, number).await;
    }
    wait_until_warm(&ledger).await;
    let url = &cluster.find_node("server-0").unwrap().url;
    let count_misses = async || read_metric(url, "quirelog_transactions_with_bulk_miss_total").await.unwrap();
    let miss_count = count_misses().await;
    for number in (150..10_000).step_by(300) {
        rewrite_row(&ledger, number).await;
    }
    assert_eq!(count_misses().await, miss_count);
    assert!(read_metric(url, "quirelog_disk_cache_inline_hits_total").await.unwrap() >= 30.0);
}

#[tokio::test]
async fn queued_steps_read_the_local_copy_outside_the_lock_and_commit_once() {
    let cluster = start_small_memory_cluster().await;
    let ledger = create_warm_ledger(&cluster, "acme").await;
    ledger.session.transact(&[Statement::new("CREATE TABLE counter AS SELECT 0 AS step_count")]).await.unwrap();
    let url = &cluster.find_node("server-0").unwrap().url;
    let mut step_count = 0;
    wait_until("a step has run before it got the lock", async || {
        let run_step = async |index: u64| {
            let sql = "UPDATE counter SET step_count = step_count + 1 \
                WHERE (SELECT count(payload) FROM entry WHERE rowid IN (?1, ?1 + 400, ?1 + 800, ?1 + 1200)) = 4";
            ledger.session.transact(&[Statement::new(sql).bind(1 + index * 37 % 400)]).await.unwrap()
        };
        step_count += futures::future::join_all((0..100).map(run_step)).await.len();
        (read_metric(url, "quirelog_warm_up_runs_total").await.unwrap() > 0.0).then_some(())
    })
    .await;
    let reply = ledger.session.query(&[Statement::new("SELECT step_count FROM counter")]).await.unwrap();
    assert_eq!(reply.results[0].rows, [[step_count]]);
}

#[tokio::test]
async fn warm_ledger_commits_in_a_bulk_outage_until_the_hot_tier_is_full() {
    const HOT_BUDGET_BYTES: u64 = 8 << 20;
    let cluster = start_cluster(1, |options| {
        (options.hot_budget, options.shard_count) = (Some(HOT_BUDGET_BYTES), Some(1));
        options.server_arguments.push(SMALL_MEMORY_CACHE.into());
    });
    let cluster = cluster.await;
    let client = create_single_attempt_client(&cluster, "server-0", Duration::from_secs(60));
    let mut ledger = create_warm_ledger(&cluster, "acme").await.with_client(&client);
    let bulk = cluster.get_bulk_probe().unwrap();
    bulk.set_faults(FaultSettings { outage: true, ..Default::default() }).await.unwrap();
    let error = loop {
        let update = Statement::new("UPDATE entry SET payload = lower(payload) WHERE rowid = ?");
        let result = ledger.session.transact(&[update.bind(1 + ledger.row_count * 7 % 2_000)]).await;
        if let Err(error) = result.and(ledger.try_append_rows(1_201).await) {
            break error;
        }
    };
    assert_eq!(error.code(), Some("hot_tier_full"), "{error}");
    let hot_bytes = cluster.client.get_cluster().await.unwrap()["hot_bytes"].as_u64().unwrap();
    assert!((HOT_BUDGET_BYTES / 2..=HOT_BUDGET_BYTES).contains(&hot_bytes), "hot_bytes is {hot_bytes}");

    bulk.set_faults(FaultSettings::default()).await.unwrap();
    wait_until("the ledger commits again", async || ledger.try_append_rows(1).await.ok()).await;
    ledger.assert_intact().await;
}

#[tokio::test]
async fn cache_that_is_stale_torn_or_from_another_cluster_changes_no_answer() {
    let (mut cluster, mut other_cluster) = tokio::join!(start_small_memory_cluster(), start_small_memory_cluster());
    let mut ledger = create_warm_ledger(&cluster, "acme").await;
    let other_ledger = create_warm_ledger(&other_cluster, "acme").await;
    other_ledger.session.transact(&[Statement::new("UPDATE entry SET number = -number")]).await.unwrap();
    other_ledger.promote_packs().await;
    other_cluster.signal_node("server-0", Signal::STOP).unwrap();

    let (cache_directory, stale_directory) = (get_cache_directory(&cluster), cluster.directory().join("stale"));
    cluster.kill_node("server-0").unwrap();
    replace_directory(&cache_directory, &stale_directory);
    let tear_files = || {
        for (index, path) in list_files(&cache_directory).iter().enumerate() {
            let mut bytes = std::fs::read(path).unwrap();
            let size_bytes = bytes.len();
            bytes[size_bytes / 4..size_bytes / 2].fill(0);
            std::fs::write(path, &bytes[..size_bytes - index % 2 * size_bytes / 3]).unwrap();
        }
    };
    let restore_stale_files = || replace_directory(&stale_directory, &cache_directory);
    let restore_foreign_files = || replace_directory(&get_cache_directory(&other_cluster), &cache_directory);
    for damage_cache in [&tear_files as &dyn Fn(), &restore_stale_files, &restore_foreign_files] {
        damage_cache();
        resume_cluster(&mut cluster).await;
        ledger.append_rows(500).await;
        ledger.promote_packs().await;
        ledger.assert_intact().await;
        cluster.kill_node("server-0").unwrap();
    }
    other_cluster.signal_node("server-0", Signal::CONT).unwrap();
}

#[tokio::test]
async fn deleted_ledger_leaves_the_disk() {
    let mut cluster = start_small_memory_cluster().await;
    let ledger = create_cold_ledger(&mut cluster).await;
    ledger.check_rows().await.unwrap();
    let is_receipt_file = |path: &PathBuf| path.file_name().unwrap().to_string_lossy().starts_with("receipts-");
    let has_files = || !list_files(&get_cache_directory(&cluster)).iter().all(is_receipt_file);
    wait_until("the cache has files", async || has_files().then_some(())).await;
    ledger.session.delete().await.unwrap();
    wait_until("the cache has no file", async || (!has_files()).then_some(())).await;
}

#[tokio::test]
async fn every_process_reports_the_local_copy_of_the_owner() {
    let cluster = start_cluster(1, |options| options.servers = 2).await;
    let ledger = create_warm_ledger(&cluster, "acme").await;
    for server in cluster.list_nodes(Role::Server) {
        let client = create_single_attempt_client(&cluster, &server.name, Duration::from_secs(10));
        wait_until_warm(&ledger.with_client(&client)).await;
    }
}
