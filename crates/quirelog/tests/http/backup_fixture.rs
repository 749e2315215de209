//! A cluster whose backup is on, and the faults of its archiver.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::ObjectStore;
use object_store::path::Path;
use quirelog::App;
use quirelog::server::{Clock, EngineConfig};
use quirelog_backup::{Bucket, RestorePlan, VerifyOptions, fetch_status};
use quirelog_engine::clock::format_time;
use quirelog_format::{ClusterId, SessionId, ShardId};
use quirelog_protocol::control::ClusterSettings;
use quirelog_protocol::shard::{ArchiveQuery, ArchiveStatus, Cut, Query, Rejection};
use quirelog_state::MemoryStore;
use serde_json::{Value, json};

use crate::harness::{Api, Cluster, HttpReply, build_statements, wait_until};

pub const DAY_MS: u64 = 86_400_000;
pub const LIST_SQL: &str = "SELECT group_concat(value) FROM items";

pub struct BackupCluster {
    pub cluster: Cluster,
    pub api: Api,
    /// That of the session `a`.
    pub shard: ShardId,
}

impl BackupCluster {
    pub async fn start() -> Self {
        Self::start_with(|_| {}).await
    }

    /// The retention is 8 days.
    pub async fn start_with(configure: impl Fn(&mut EngineConfig)) -> Self {
        Self::start_app(1, App::new, configure).await
    }

    pub async fn start_app(
        server_count: usize,
        create_app: impl Fn() -> App,
        configure: impl Fn(&mut EngineConfig),
    ) -> Self {
        let cluster = Cluster::start_app(server_count, create_app, |config| {
            config.backup_interval = Duration::from_millis(25);
            config.garbage_collection_interval = Duration::from_millis(25);
            configure(config);
        });
        let cluster = cluster.await;
        let shard = SessionId::new("a").unwrap().slot().shard(cluster.store.get_settings().shard_count);
        let backup = Self { api: cluster.api(0), cluster, shard };
        backup.set_retention(8 * DAY_MS).await;
        backup.wait_for_backup().await;
        backup
    }

    pub async fn set_retention(&self, retention_ms: u64) {
        let body = json!({"retention_ms": retention_ms}).to_string();
        self.api.send("PUT", "/v1/cluster/backup", None, body).await.expect_ok();
    }

    /// Commits one step to `a` for each of `values`, and returns the last LSN.
    pub async fn insert_values(&self, values: &[&str]) -> u64 {
        let mut lsn = 0;
        for value in values {
            let sql = ["CREATE TABLE IF NOT EXISTS items(value)", &format!("INSERT INTO items VALUES ('{value}')")];
            lsn = self.api.transact("a", &sql).await.expect_ok()["lsn"].as_u64().unwrap();
        }
        lsn
    }

    pub async fn delete_session(&self) {
        self.api.send("DELETE", "/v1/sessions/a", None, "").await.expect_ok();
    }

    pub async fn fetch_status(&self) -> ArchiveStatus {
        fetch_status(&*self.cluster.store, self.shard).await.unwrap()
    }

    /// Returns once the bucket has a restorable cut of every shard that was created after the call.
    pub async fn wait_for_backup(&self) {
        for shard in (0..self.cluster.store.get_settings().shard_count).map(ShardId) {
            let fetch = async || fetch_status(&*self.cluster.store, shard).await.unwrap();
            // The first may have been timed before the call, and the third is announced after the second is marked.
            for _ in 0..3 {
                let number = fetch().await.announced.number;
                wait_until(async || fetch().await.announced.number > number && !fetch().await.lacks_base).await;
            }
            let end_position = fetch().await.end_position;
            wait_until(async || fetch().await.start_position >= end_position).await;
        }
    }

    /// Returns a time between the earlier and the later steps and cuts.
    pub async fn take_time_ms(&self) -> u64 {
        let time_ms = self.cluster.clock.read_checked_ms();
        wait_until(async || self.cluster.clock.read_checked_ms() > time_ms).await;
        time_ms
    }

    /// Lets `duration_ms` pass on every clock, and returns once the shard of `a` has a new, complete base.
    pub async fn advance_to_next_base(&self, duration_ms: u64) {
        self.wait_for_backup().await;
        let last_base = self.list_paths("bases").await.pop();
        self.cluster.clock.offset_ms.fetch_add(duration_ms, std::sync::atomic::Ordering::Relaxed);
        wait_until(async || self.list_paths("bases").await.pop() > last_base).await;
        self.wait_for_backup().await;
        self.wait_for_backup().await;
    }

    /// No change during `commit` reaches the bucket.
    pub async fn run_in_gap<T>(&self, commit: impl Future<Output = T>) -> T {
        let wait_for_dropped_queue = async || {
            let end_position = self.fetch_status().await.end_position;
            wait_until(async || self.fetch_status().await.start_position > end_position).await;
        };
        self.wait_for_backup().await;
        self.cluster.nodes[0].link.reject_query.send_replace(|query| {
            matches!(query, Query::Archive(ArchiveQuery::ReadEvents { .. })).then_some(Rejection::NotFound)
        });
        wait_for_dropped_queue().await;
        let result = commit.await;
        wait_for_dropped_queue().await;
        self.cluster.nodes[0].link.reject_query.send_replace(|_| None);
        self.wait_for_backup().await;
        result
    }

    /// The keys of one `kind` in the archive of the shard of `a`, in order.
    pub async fn list_paths(&self, kind: &str) -> Vec<Path> {
        let part = format!("/backup/{:04x}/{kind}/", self.shard.0);
        let mut paths = self.list_all_paths().await;
        paths.retain(|path| path.as_ref().contains(&part));
        paths
    }

    pub async fn list_all_paths(&self) -> Vec<Path> {
        self.cluster.bulk.list(None).map_ok(|object| object.location).try_collect().await.unwrap()
    }

    pub async fn create_snapshot(&self, point: Value) -> HttpReply {
        self.api.post("/v1/sessions/a/snapshots", point).await
    }

    pub async fn query_snapshot(api: &Api, snapshot: &Value, sql: &str) -> HttpReply {
        let path = format!("/v1/sessions/a/snapshots/{}/query", snapshot["snapshot_id"].as_str().unwrap());
        api.post(&path, build_statements(&[sql])).await
    }

    pub async fn release_snapshot(&self, snapshot: &Value) {
        let path = format!("/v1/sessions/a/snapshots/{}", snapshot["snapshot_id"].as_str().unwrap());
        self.api.send("DELETE", &path, None, "").await.expect_ok();
    }

    /// Returns the first value of `sql` in the state of `a` at `point`, or the code of the error.
    pub async fn query_past_value(&self, point: Value, sql: &str) -> Value {
        let reply = send_after_recovery_is_recorded(async || self.create_snapshot(point.clone()).await).await;
        if reply.status != 200 {
            return reply.json()["code"].take();
        }
        let query = async || Self::query_snapshot(&self.api, &reply.json(), sql).await;
        let value = send_after_recovery_is_recorded(query).await.get_first_value();
        self.release_snapshot(&reply.json()).await;
        value
    }

    pub async fn list_values_at_lsn(&self, lsn: u64) -> Value {
        self.query_past_value(json!({"lsn": lsn}), LIST_SQL).await
    }

    pub async fn list_values_at_time(&self, time_ms: u64) -> Value {
        self.query_past_value(json!({"at": format_time(time_ms)}), LIST_SQL).await
    }

    pub async fn plan_restore(&self, time_ms: u64) -> quirelog_backup::Result<RestorePlan> {
        let (bucket, source) = (Bucket::new(self.cluster.bulk.clone()), self.cluster.store.get_settings().cluster_id);
        RestorePlan::create(&bucket, source, Cut { number: u64::MAX, time_ms }).await
    }

    /// Restores the state at `time_ms` into a new cluster, whose backup is off.
    pub async fn restore_into_new_cluster(self, time_ms: u64) -> Self {
        self.restore_app_into_new_cluster(time_ms, App::new()).await
    }

    pub async fn restore_app_into_new_cluster(self, time_ms: u64, app: App) -> Self {
        let settings = self.cluster.store.get_settings();
        let settings = ClusterSettings { cluster_id: ClusterId(settings.cluster_id.0 + 1), ..settings };
        let (store, plan) = (Arc::new(MemoryStore::new(settings)), self.plan_restore(time_ms).await.unwrap());
        plan.restore_cluster(&*store, settings, &|_| {}).await.unwrap();
        let mut cluster = Cluster { nodes: Vec::new(), store, ..self.cluster };
        cluster.add_node("server-0", app, |config| config.backup_interval = Duration::from_millis(25)).await;
        Self { api: cluster.api(0), cluster, shard: self.shard }
    }

    /// What `backup verify --all-history` reports.
    pub async fn list_problems(&self) -> Vec<String> {
        let options = VerifyOptions { skip_pages: false, include_history: true };
        self.plan_restore(u64::MAX).await.unwrap().verify(options, &|_| {}).await.unwrap().problems
    }
}

/// A serving process refuses the bucket from the poll at which it notices a forced recovery until it has written the marker.
/// Only that refusal is repeated.
async fn send_after_recovery_is_recorded(send: impl AsyncFn() -> HttpReply) -> HttpReply {
    let deadline = std::time::Instant::now() + Duration::from_secs(30);
    loop {
        let reply = send().await;
        let is_unrecorded = |detail: &str| detail.ends_with("a forced recovery is not yet recorded in the bucket");
        if reply.status != 503 || !reply.json()["detail"].as_str().is_some_and(is_unrecorded) {
            return reply;
        }
        assert!(std::time::Instant::now() < deadline, "the forced recovery was not recorded within 30 s");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}
