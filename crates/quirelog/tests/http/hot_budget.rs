//! The hot budget as the cluster's status and the archiver see it.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use object_store::ObjectStore;
use object_store::memory::InMemory;
use quirelog::App;
use quirelog_backup::{Archiver, Bucket, ShardArchive, fetch_status, submit_command};
use quirelog_format::SessionId;
use quirelog_protocol::control::ClusterSettings;
use quirelog_protocol::shard::ArchiveCommand;
use quirelog_state::MemoryStore;
use serde_json::json;

use crate::harness::{Cluster, wait_until};

#[tokio::test(flavor = "multi_thread")]
async fn each_shard_reports_its_enforced_budget() {
    let cluster = Cluster::start(1).await;
    let status = cluster.api(0).get("/v1/cluster").await.expect_ok();
    let shards = status["shards"].as_array().unwrap();
    let total_bytes: Option<u64> = shards.iter().map(|shard| shard["enforced_hot_budget_bytes"].as_u64()).sum();
    assert_eq!(json!(total_bytes), status["enforced_hot_budget_bytes"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn archiver_polls_sooner_after_a_segment_that_would_soon_fill_the_shard() {
    // The server's own archivers first sleep for a random part of it.
    const INTERVAL: Duration = Duration::from_secs(3_650 * 86_400);
    let cluster = Cluster::start_with(1, |config| config.backup_interval = INTERVAL).await;
    let (api, settings) = (cluster.api(0), cluster.store.get_settings());
    let shard = SessionId::new("a").unwrap().slot().shard(settings.shard_count);
    api.send("PUT", "/v1/cluster/backup", None, json!({"retention_ms": 86_400_000}).to_string()).await.expect_ok();
    wait_until(async || fetch_status(&*cluster.store, shard).await.unwrap().retention_ms > 0).await;
    let archive = ShardArchive::new(Bucket::new(Arc::new(InMemory::new())), settings.cluster_id, shard);
    let archiver = Archiver::new(cluster.store.clone(), archive, INTERVAL);

    api.transact("a", &["CREATE TABLE items(value)"]).await.expect_ok();
    assert_eq!(archiver.archive_events().await.unwrap(), INTERVAL);
    api.transact("a", &["INSERT INTO items VALUES (randomblob(500000))"]).await.expect_ok();
    assert_eq!(archiver.archive_events().await.unwrap(), INTERVAL / 16);
}

#[tokio::test(flavor = "multi_thread")]
async fn archiver_ends_its_interval_when_steps_start_to_fill_the_shard() {
    let mut cluster = Cluster::start(0).await;
    let settings = ClusterSettings { shard_count: 1, hot_budget_bytes: 64 << 20, ..MemoryStore::DEFAULT_SETTINGS };
    cluster.store = Arc::new(MemoryStore::new(settings));
    let shard = quirelog_format::ShardId(0);
    let command = ArchiveCommand::Configure { retention_ms: 86_400_000, time_ms: 0 };
    submit_command(&*cluster.store, shard, command).await.unwrap();
    let interval = Duration::from_secs(3_650 * 86_400);
    cluster.add_node("server-0", App::new(), |config| config.backup_interval = interval).await;

    let start_position = fetch_status(&*cluster.store, shard).await.unwrap().start_position;
    for index in 0..20 {
        let sql = ["CREATE TABLE items AS SELECT randomblob(500000)"];
        cluster.api(0).transact(&format!("ledger-{index}"), &sql).await.expect_ok();
    }
    wait_until(async || fetch_status(&*cluster.store, shard).await.unwrap().start_position > start_position).await;
    assert!(cluster.bulk.list(None).any(async |object| object.unwrap().location.as_ref().contains("/segments/")).await);
}
