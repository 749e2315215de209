//! Large steps that come faster than the archiver uploads them.

use std::sync::Arc;
use std::time::Duration;

use quirelog::App;
use quirelog_backup::{fetch_status, submit_command};
use quirelog_format::ShardId;
use quirelog_protocol::Store;
use quirelog_protocol::control::ClusterSettings;
use quirelog_protocol::shard::{ArchiveCommand, ArchiveQuery, ArchiveStatus, Command, Query, Rejection, Reply};
use quirelog_state::MemoryStore;

use crate::harness::{Cluster, build_bulk_insert, wait_until};

const SHARD: ShardId = ShardId(0);
const REWRITE_SQL: &str = "UPDATE items SET value = randomblob(1000)";

/// One shard whose backup is on.
async fn start_cluster(hot_budget_bytes: u64, backup_interval: Duration) -> Cluster {
    let mut cluster = Cluster::start(0).await;
    let settings = ClusterSettings { shard_count: 1, hot_budget_bytes, ..MemoryStore::DEFAULT_SETTINGS };
    cluster.store = Arc::new(MemoryStore::new(settings));
    let command = ArchiveCommand::Configure { retention_ms: 86_400_000, time_ms: 0 };
    submit_command(&*cluster.store, SHARD, command).await.unwrap();
    cluster.add_node("server-0", App::new(), |config| config.backup_interval = backup_interval).await;
    cluster
}

async fn fetch_shard_status(cluster: &Cluster) -> ArchiveStatus {
    fetch_status(&*cluster.store, SHARD).await.unwrap()
}

async fn is_backup_behind(cluster: &Cluster) -> bool {
    let command = Command::Archive(ArchiveCommand::ReserveUpload { size_bytes: 0 });
    matches!(cluster.store.submit(SHARD, command).await, Ok(Reply::UploadReserved { .. }))
}

async fn wait_for_upload(cluster: &Cluster) {
    let end_position = fetch_shard_status(cluster).await.end_position;
    wait_until(async || fetch_shard_status(cluster).await.start_position >= end_position).await;
}

/// Creates a ledger of `row_count` kilobytes in a shard of 32 MiB, and then stops the archiver.
async fn start_with_stopped_archiver(row_count: u32) -> Cluster {
    let cluster = start_cluster(32 << 20, Duration::from_millis(25)).await;
    cluster.api(0).transact("a", &["CREATE TABLE items(value)", &build_bulk_insert(row_count as _)]).await.expect_ok();
    wait_for_upload(&cluster).await;
    wait_until(async || !fetch_shard_status(&cluster).await.ranges_ms.is_empty()).await;
    cluster.nodes[0].link.reject_query.send_replace(|query| {
        matches!(query, Query::Archive(ArchiveQuery::ReadEvents { .. })).then_some(Rejection::ReplicaLagging)
    });
    cluster
}

/// Runs `step_count` rewrites while the archiver is stopped. It resumes once they have ended, or once the shard paces them.
async fn assert_burst_leaves_no_gap(row_count: u32, step_count: u32) {
    let cluster = start_with_stopped_archiver(row_count).await;
    let api = cluster.api(0);
    let resume_archiver = || cluster.nodes[0].link.reject_query.send_replace(|_| None);
    for _ in 0..step_count {
        let mut step = std::pin::pin!(api.transact("a", &[REWRITE_SQL]));
        let reply = tokio::select! {
            reply = &mut step => reply,
            () = wait_until(async || is_backup_behind(&cluster).await) => {
                resume_archiver();
                step.await
            }
        };
        reply.expect_ok();
    }
    resume_archiver();
    let last_cut_ms = fetch_shard_status(&cluster).await.announced.time_ms;
    wait_until(async || fetch_shard_status(&cluster).await.ranges_ms.last().is_some_and(|range| range.1 > last_cut_ms))
        .await;
    assert_eq!(fetch_shard_status(&cluster).await.ranges_ms.len(), 1, "the backup has a gap");
}

#[tokio::test(flavor = "multi_thread")]
async fn large_steps_wait_for_an_archiver_that_is_behind() {
    assert_burst_leaves_no_gap(3_000, 16).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn small_steps_leave_no_gap_if_the_archiver_is_behind() {
    assert_burst_leaves_no_gap(500, 80).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn large_steps_commit_while_the_archiver_is_stopped() {
    let cluster = start_with_stopped_archiver(3_000).await;
    let position = fetch_shard_status(&cluster).await.end_position;
    for _ in 0..40 {
        cluster.api(0).transact("a", &[REWRITE_SQL]).await.expect_ok();
    }
    assert!(fetch_shard_status(&cluster).await.start_position > position, "the shard has not dropped its queue");
}

#[tokio::test(flavor = "multi_thread")]
async fn archiver_ends_its_interval_when_steps_start_to_fill_the_queue() {
    let cluster = start_cluster(64 << 30, Duration::from_secs(3_650 * 86_400)).await;
    let start_position = fetch_shard_status(&cluster).await.start_position;
    cluster.api(0).transact("a", &["CREATE TABLE items(value)", &build_bulk_insert(500)]).await.expect_ok();
    for _ in 0..100 {
        cluster.api(0).transact("a", &[REWRITE_SQL]).await.expect_ok();
    }
    wait_until(async || fetch_shard_status(&cluster).await.start_position > start_position).await;
}
