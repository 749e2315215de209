//! This release opens the store directories, buckets and backups in `data/`. A change that fails these tests breaks
//! existing clusters: see docs/formats.md, and add a new directory instead of rewriting one.

use std::path::{Path, PathBuf};
use std::time::Duration;

use quirelog_client::{PastPoint, Session, Statement};
use quirelog_protocol::version::MIN_PROTOCOL_VERSION;
use quirelog_testkit::{TestCluster, read_metric, wait_until};
use serde_json::json;

use crate::bucket::{assert_bucket_is_exact, delete_objects, list_all_keys};
use crate::history::wait_for_marker_updates;
use crate::identity::assert_start_is_refused;
use crate::ledger::Ledger;
use crate::location::{assert_stale_copy_is_refused, switch_to_stale_copy};
use crate::nodes::*;

pub const STORED_NODES: [&str; 2] = ["store-0", "s3"];
const BULK_ROW_COUNT: u64 = 200;
/// Two such steps follow the bulk rows, for a hot pack and a flushed tail. A last row stays in the Raft log.
const STEP_ROW_COUNT: u64 = 20;
const ROW_COUNT: u64 = BULK_ROW_COUNT + 2 * STEP_ROW_COUNT + 1;

/// The LSN of `acme` after its bulk rows, and of `closed` and `erased` before their deletes.
const FIRST_ROWS_LSN: u64 = 2;

fn get_fixture_directory(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/durability/data").join(name)
}

async fn start_small_cluster() -> TestCluster {
    start_cluster(1, |options| {
        options.shard_count = Some(1);
        options.server_arguments.extend(["--retention=100years", "--backup-interval=200ms"].map(String::from));
        options.store_arguments.push("--flush-size=8KiB".into());
    })
    .await
}

/// Returns a cluster with the data of the fixture, in which only `started_nodes` run.
pub async fn load_fixture(fixture_name: &str, started_nodes: &[&str]) -> TestCluster {
    let mut cluster = start_small_cluster().await;
    cluster.load_stored_data(&get_fixture_directory(fixture_name)).unwrap();
    started_nodes.iter().for_each(|name| cluster.start_node(name).unwrap());
    cluster.wait_until_ready().await.unwrap();
    cluster
}

#[tokio::test]
async fn data_of_format_version_4_opens_and_takes_steps() {
    let mut cluster = load_fixture("v4", &STORED_NODES).await;
    // The cluster has no identity yet, and must not claim a prefix that lacks its objects.
    set_option(&mut cluster, "server-0", "bulk-prefix", Some("typo"));
    assert_start_is_refused(&mut cluster, "server-0", "bulk objects, but none is there").await;
    set_option(&mut cluster, "server-0", "bulk-prefix", None);
    resume_cluster(&mut cluster).await;

    assert_ledger_opens_in_both_tiers(&cluster).await;
    let ledger = continue_stored_ledger(&cluster).await;
    restart_servers(&mut cluster).await;
    assert_bucket_is_exact(&cluster, &ledger).await;
}

#[tokio::test]
async fn data_of_format_version_5_opens_and_keeps_its_backup() {
    let mut cluster = load_fixture("v5", &STORED_NODES).await;
    resume_cluster(&mut cluster).await;
    assert_eq!(cluster.client.get_cluster().await.unwrap()["cluster_version"], MIN_PROTOCOL_VERSION);
    assert_ledger_opens_in_both_tiers(&cluster).await;
    let mut ledger = continue_stored_ledger(&cluster).await;
    assert_stored_history_is_readable(&cluster).await;

    ledger.append_rows(STEP_ROW_COUNT).await;
    cluster.kill_all_nodes().unwrap();
    resume_cluster(&mut cluster).await;
    ledger.assert_intact().await;
    assert_stored_history_is_readable(&cluster).await;
}

/// At cluster version 3, no location was recorded.
#[tokio::test]
async fn upgrade_records_the_location_and_refuses_a_stale_copy() {
    let mut cluster = load_fixture("v5", &STORED_NODES).await;
    resume_cluster(&mut cluster).await;
    wait_for_marker_updates(&cluster).await;
    switch_to_stale_copy(&mut cluster).await;
    assert_stale_copy_is_refused(&mut cluster).await;
}

#[tokio::test]
async fn copy_of_a_live_backup_is_intact_at_an_earlier_time() {
    let mut cluster = load_fixture("v5", &STORED_NODES).await;
    resume_cluster(&mut cluster).await;
    // The first cut is confirmed before the second gets its time.
    cluster.wait_for_backup().await;
    let time = cluster.wait_for_backup().await;
    cluster.wait_for_backup().await;
    let listed_keys = list_all_keys(&cluster).await;
    cluster.wait_for_backup().await;
    stop_node(&mut cluster, "server-0").await;
    for key in list_all_keys(&cluster).await.iter().filter(|key| !listed_keys.contains(key)) {
        delete_objects(&cluster, key).await;
    }
    for (arguments, is_intact) in [(&["verify", "--at", &time][..], true), (&["verify"][..], false)] {
        let output = cluster.run_backup_command(arguments).await.unwrap();
        assert_eq!(output.status.success(), is_intact, "{output:?}");
    }
}

#[tokio::test]
async fn backup_of_format_version_1_is_restored_from_the_bucket_alone() {
    let source = load_fixture("v5", &["s3"]).await;
    for shard_count in [1, 3] {
        let target = restore_backup(&source, shard_count).await;
        Ledger { session: target.client.session("acme"), row_count: ROW_COUNT }.assert_intact().await;
        finish_stored_workflow(&target.client.session("acme")).await;
        for id in ["closed", "erased"] {
            assert_eq!(target.client.session(id).get_status().await.unwrap_err().code(), Some("not_found"));
        }
    }
}

/// Release 0.1.0 had no backup.
#[tokio::test]
async fn data_of_format_version_4_is_backed_up_and_restored_into_any_shard_count() {
    let mut cluster = load_fixture("v4", &STORED_NODES).await;
    resume_cluster(&mut cluster).await;
    assert_eq!(cluster.get_backup_status().await.unwrap()["state"], "off");
    assert_ledger_opens_in_both_tiers(&cluster).await;
    cluster.client.set_backup_retention(Duration::from_secs(3600)).await.unwrap();
    cluster.wait_for_backup().await;
    for shard_count in [1, 3] {
        let target = restore_backup(&cluster, shard_count).await;
        // The source may have returned the ledger to the hot tier before the restored cut.
        if cluster.client.session("acme").get_status().await.unwrap().bulk_bytes > 0 {
            assert_ledger_opens_in_both_tiers(&target).await;
        }
        continue_stored_ledger(&target).await;
    }
}

#[tokio::test]
async fn continued_backup_of_format_version_1_is_restored_before_and_after_its_next_base() {
    let mut cluster = load_fixture("v5", &STORED_NODES).await;
    resume_cluster(&mut cluster).await;
    assert_ledger_opens_in_both_tiers(&cluster).await;
    let ledger = continue_stored_ledger(&cluster).await;
    cluster.wait_for_backup().await;
    ledger.with_client(&restore_backup(&cluster, 3).await.client).assert_intact().await;

    cluster.client.discard_backup_history(Duration::from_secs(3600)).await.unwrap();
    wait_until("the earlier history is discarded", async || {
        (cluster.get_backup_status().await.ok()?["pending_purge_count"] == 0).then_some(())
    })
    .await;
    let point = PastPoint::Lsn(FIRST_ROWS_LSN);
    let error = ledger.session.create_past_snapshot(&point, Duration::from_secs(600)).await.unwrap_err();
    assert_eq!(error.code(), Some("not_found"));
    ledger.with_client(&restore_backup(&cluster, 2).await.client).assert_intact().await;
}

#[tokio::test]
async fn sessions_are_restored_in_place_from_a_backup_of_format_version_1() {
    let mut cluster = load_fixture("v5", &STORED_NODES).await;
    resume_cluster(&mut cluster).await;
    assert_ledger_opens_in_both_tiers(&cluster).await;
    continue_stored_ledger(&cluster).await;
    for (id, row_count) in [("acme", BULK_ROW_COUNT), ("closed", STEP_ROW_COUNT)] {
        let ledger = Ledger { session: cluster.client.session(id), row_count };
        ledger.session.restore(PastPoint::Lsn(FIRST_ROWS_LSN)).await.unwrap();
        ledger.assert_intact().await;
    }
}

/// Returns a new cluster with `shard_count` shards that has the latest state of the backup of `source`.
async fn restore_backup(source: &TestCluster, shard_count: u16) -> TestCluster {
    let target = source.start_neighbor(|options| {
        (options.servers, options.stores, options.shard_count) = (1, Some(1), Some(shard_count))
    });
    let target = target.await.unwrap();
    let output = source.run_backup_command(&["restore", &target.get_stores_option().unwrap()]).await.unwrap();
    assert!(output.status.success(), "{output:?}");
    target.client.release_workflows().await.unwrap();
    target
}

async fn assert_stored_history_is_readable(cluster: &TestCluster) {
    cluster.wait_for_backup().await;
    let (point, ttl) = (PastPoint::Lsn(FIRST_ROWS_LSN), Duration::from_secs(600));
    for (id, row_count) in [("acme", BULK_ROW_COUNT), ("closed", STEP_ROW_COUNT)] {
        let ledger = Ledger { session: cluster.client.session(id), row_count };
        let snapshot = ledger.session.create_past_snapshot(&point, ttl).await.unwrap();
        let select = [Statement::new("SELECT number, payload FROM entry ORDER BY rowid")];
        ledger
            .assert_rows(&ledger.session.query_snapshot(&snapshot.snapshot_id, &select).await.unwrap().results[0].rows);
        ledger.session.release_snapshot(&snapshot.snapshot_id).await.unwrap();
    }
    let error = cluster.client.session("erased").create_past_snapshot(&point, ttl).await.unwrap_err();
    assert_eq!(error.code(), Some("not_found"));
    let output = cluster.run_backup_command(&["verify", "--all-history"]).await.unwrap();
    assert!(output.status.success(), "{output:?}");
}

async fn finish_stored_workflow(session: &Session) {
    session.signal_workflow("close", "approved", json!(null)).await.unwrap();
    let workflow = session.wait_for_workflow("close", Duration::from_secs(60)).await.unwrap();
    assert_eq!(workflow.status, "completed", "{workflow:?}");
    let reply = session.query(&[Statement::new("SELECT stage FROM closing ORDER BY rowid")]).await.unwrap();
    assert_eq!(reply.results[0].rows, [[json!("requested")], [json!("approved")]]);
}

/// `acme` is small, so maintenance may have returned it to the hot tier already.
async fn assert_ledger_opens_in_both_tiers(cluster: &TestCluster) {
    let status = cluster.client.session("acme").get_status().await.unwrap();
    assert!(status.hot_bytes > 0, "{status:?}");
    if status.bulk_bytes == 0 {
        let url = &cluster.find_node("server-0").unwrap().url;
        wait_until("the return from bulk storage is counted", async || {
            read_metric(url, "quirelog_demotions_total").await.ok().filter(|&count| count > 0.0)
        })
        .await;
    }
}

/// Checks the rows, the key and the workflow that each fixture has in `acme`, and then rewrites its packs.
async fn continue_stored_ledger(cluster: &TestCluster) -> Ledger {
    let mut ledger = Ledger { session: cluster.client.session("acme"), row_count: ROW_COUNT };
    let status = ledger.session.get_status().await.unwrap();
    ledger.assert_intact().await;

    // The stored idempotency key makes the repeated step a duplicate.
    ledger.row_count -= 1;
    ledger.append_rows(1).await;
    assert_eq!(ledger.session.get_status().await.unwrap().lsn, status.lsn);

    finish_stored_workflow(&ledger.session).await;

    ledger.append_rows(STEP_ROW_COUNT).await;
    for operation in ["promote", "compact"] {
        ledger.session.run_maintenance(operation).await.unwrap();
    }
    ledger
}
