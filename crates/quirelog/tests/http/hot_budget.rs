//! The hot budget as the cluster's status and the archiver see it.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use object_store::ObjectStore;
use object_store::memory::InMemory;
use quirelog::{App, Migration};
use quirelog_backup::{Archiver, Bucket, ShardArchive, fetch_status, submit_command};
use quirelog_format::SessionId;
use quirelog_protocol::Store;
use quirelog_protocol::control::ClusterSettings;
use quirelog_protocol::shard::{ArchiveCommand, Command, LeaderCommand};
use quirelog_state::MemoryStore;
use serde_json::json;

use crate::harness::{Cluster, HttpReply, build_statements, wait_until};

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

#[tokio::test(flavor = "multi_thread")]
async fn full_hot_tier_answers_the_repeats_of_committed_requests() {
    let mut cluster = Cluster::start(0).await;
    let settings = ClusterSettings { shard_count: 1, hot_budget_bytes: 8 << 20, ..MemoryStore::DEFAULT_SETTINGS };
    cluster.store = Arc::new(MemoryStore::new(settings));
    cluster.add_node("server-0", App::new(), |_| {}).await;
    let api = cluster.api(0);
    api.transact("a", &["CREATE TABLE items AS SELECT randomblob(100000) AS value"]).await.expect_ok();
    let insert = build_statements(&["INSERT INTO items VALUES (1)"]);
    let commit = json!({"statements": insert["statements"], "end": "commit"});
    let start = json!({"name": "sql_script", "input": {"steps": [{"signal": "last"}]}});
    let requests = [
        ("POST", "transactions", insert),
        ("POST", "transactions/interactive", commit),
        ("PUT", "workflows/w", start),
        ("POST", "workflows/w/signals/other", json!(null)),
    ];
    let send_requests = async |key_prefix: &str| {
        let mut replies = Vec::new();
        for (index, (method, route, body)) in requests.iter().enumerate() {
            let (path, key) = (format!("/v1/sessions/a/{route}"), format!("{key_prefix}-{index}"));
            replies.push(api.send(method, &path, Some(&key), body.to_string()).await);
        }
        replies
    };
    let first_replies: Vec<_> = send_requests("first").await.iter().map(HttpReply::expect_ok).collect();

    cluster.bulk.config_mut(|config| config.wait_put_per_call = Duration::from_secs(3_600));
    let command = LeaderCommand::SetHotBudget { hot_budget_bytes: 4 << 10, map_version: u64::MAX };
    cluster.store.submit(quirelog_format::ShardId(0), Command::Leader(command)).await.unwrap();
    // The process still has credit from the earlier budget.
    for size_bytes in [50_000, 1_000] {
        let insert = format!("INSERT INTO items VALUES (randomblob({size_bytes}))");
        while api.transact("a", &[&insert]).await.json()["code"] != "hot_tier_full" {}
    }
    let replies: Vec<_> = send_requests("first").await.iter().map(HttpReply::expect_ok).collect();
    assert_eq!(replies[..2], first_replies[..2]);
    assert_eq!((&replies[2]["id"], &replies[2]["is_started"]), (&json!("w"), &json!(true)));
    let begin = build_statements(&["SELECT 1"]).to_string();
    let reply = api.send("POST", "/v1/sessions/a/transactions/interactive", Some("first-1"), begin).await;
    assert_eq!(reply.expect_ok(), first_replies[1]);
    for reply in send_requests("second").await {
        reply.expect_error(503, "hot_tier_full");
    }
}

/// In turn they would take 200 s.
#[tokio::test(flavor = "multi_thread")]
async fn requests_behind_a_migration_that_gets_no_credit_fail_together() {
    let mut cluster = Cluster::start(0).await;
    let settings = ClusterSettings { shard_count: 1, hot_budget_bytes: 1 << 10, ..MemoryStore::DEFAULT_SETTINGS };
    cluster.store = Arc::new(MemoryStore::new(settings));
    let app = App::new().migration(1, Migration::from_sql("CREATE TABLE items(value)"));
    cluster.add_node("server-0", app, |_| {}).await;
    let api = cluster.api(0);
    let steps = futures::future::join_all((0..100).map(|_| api.transact("a", &["INSERT INTO items VALUES (1)"])));
    for reply in tokio::time::timeout(Duration::from_secs(60), steps).await.unwrap() {
        reply.expect_error(503, "hot_tier_full");
    }
}

/// Session `a` has a workflow. The process has used up the credit that it had before the hot budget fell to `hot_budget_bytes`.
async fn start_nearly_full_cluster(hot_budget_bytes: u64) -> Cluster {
    let mut cluster = Cluster::start(0).await;
    let settings = ClusterSettings { shard_count: 1, hot_budget_bytes: 8 << 20, ..MemoryStore::DEFAULT_SETTINGS };
    cluster.store = Arc::new(MemoryStore::new(settings));
    cluster.add_node("server-0", App::new(), |_| {}).await;
    let api = cluster.api(0);
    api.transact("a", &["CREATE TABLE items(value)"]).await.expect_ok();
    let start = json!({"name": "sql_script", "input": {"steps": [{"signal": "last"}]}});
    api.send("PUT", "/v1/sessions/a/workflows/w", None, start.to_string()).await.expect_ok();
    cluster.bulk.config_mut(|config| config.wait_put_per_call = Duration::from_secs(3_600));
    let command = LeaderCommand::SetHotBudget { hot_budget_bytes, map_version: u64::MAX };
    cluster.store.submit(quirelog_format::ShardId(0), Command::Leader(command)).await.unwrap();
    for size_bytes in [50_000, 1_000].map(|size_bytes| size_bytes.max(hot_budget_bytes)) {
        let insert = format!("INSERT INTO items VALUES (randomblob({size_bytes}))");
        while api.transact("a", &[&insert]).await.json()["code"] != "hot_tier_full" {}
    }
    cluster
}

/// In turn, 100 requests would take 200 s.
async fn assert_requests_fail_together(send_request: impl AsyncFn(usize) -> HttpReply) {
    let replies = futures::future::join_all((0..100).map(|index| send_request(index)));
    for reply in tokio::time::timeout(Duration::from_secs(55), replies).await.expect("the requests fail together") {
        reply.expect_error(503, "hot_tier_full");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn steps_that_exceed_the_remaining_room_fail_together() {
    let cluster = start_nearly_full_cluster(256 << 10).await;
    let api = cluster.api(0);
    assert_requests_fail_together(async |_| {
        api.transact("a", &["INSERT INTO items VALUES (randomblob(300000))"]).await
    })
    .await;
    api.transact("a", &["INSERT INTO items VALUES (1)"]).await.expect_ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn locking_transactions_that_get_no_credit_fail_together() {
    let cluster = start_nearly_full_cluster(1 << 10).await;
    let (api, begin) = (cluster.api(0), build_statements(&["SELECT 1"]));
    assert_requests_fail_together(async |_| api.post("/v1/sessions/a/transactions/interactive", begin.clone()).await)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn workflow_retries_that_get_no_credit_fail_together() {
    let cluster = start_nearly_full_cluster(1 << 10).await;
    let (api, path) = (cluster.api(0), "/v1/sessions/a/workflows/w/retry");
    assert_requests_fail_together(async |index| api.send("POST", path, Some(&index.to_string()), "").await).await;
}
