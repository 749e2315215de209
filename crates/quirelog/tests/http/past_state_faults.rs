//! Reads of a past state while the hot tier is damaged or a purge runs.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use object_store::ObjectStoreExt;
use quirelog::App;
use quirelog_backup::{Archiver, Bucket, ShardArchive};
use quirelog_format::{PackId, SessionId, ShardId, Tier};
use quirelog_protocol::control::{ControlReply, ControlRequest, NodeId};
use quirelog_protocol::net::MAX_FRAME_BYTES;
use quirelog_protocol::shard::{ArchiveQuery, Command, Query, Rejection, Reply};
use quirelog_protocol::{Store, StoreFuture};
use serde_json::json;

use crate::backup_fixture::{BackupCluster, DAY_MS, LIST_SQL};
use crate::harness::build_bulk_insert;

#[tokio::test(flavor = "multi_thread")]
async fn past_state_is_readable_if_the_shard_has_lost_its_hot_packs() {
    let mut backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.api.run_maintenance("a", "checkpoint").await;
    backup.advance_to_next_base(3 * DAY_MS).await;
    let lsn = backup.insert_values(&["2"]).await;
    backup.wait_for_backup().await;
    let snapshot = backup.create_snapshot(json!({"lsn": lsn})).await.expect_ok();

    // This process has no page in its cache.
    backup.cluster.add_node("other", App::new(), |_| {}).await;
    backup.cluster.nodes[1]
        .link
        .reject_query
        .send_replace(|query| matches!(query, Query::ReadBlob { .. }).then_some(Rejection::ValueLost));
    backup.cluster.move_session("a", 1).await;
    let reply = BackupCluster::query_snapshot(&backup.cluster.api(1), &snapshot, LIST_SQL).await;
    assert_eq!(reply.get_first_value(), "1,2");
}

#[tokio::test(flavor = "multi_thread")]
async fn load_that_fails_after_its_hold_has_ended_reports_no_damage() {
    static LOOKUP_COUNT: AtomicU32 = AtomicU32::new(0);
    let mut backup = BackupCluster::start().await;
    let lsn = backup.insert_values(&["1"]).await;
    backup.wait_for_backup().await;
    let snapshot = backup.create_snapshot(json!({"lsn": lsn})).await.expect_ok();
    backup.cluster.add_node("other", App::new(), |_| {}).await;
    backup.cluster.move_session("a", 1).await;
    for path in backup.list_paths("segments").await {
        let size_bytes = backup.cluster.bulk.head(&path).await.unwrap().size as usize;
        backup.cluster.bulk.put(&path, vec![0; size_bytes].into()).await.unwrap();
    }
    let api = backup.cluster.api(1);
    BackupCluster::query_snapshot(&api, &snapshot, LIST_SQL).await.expect_error(500, "corrupt_data");

    // As if a purge had ended the hold after the query's first lookup, and had then overwritten the segments.
    backup.cluster.nodes[1].link.reject_query.send_replace(|query| {
        let is_lookup = matches!(query, Query::Archive(ArchiveQuery::GetHold(_)));
        (is_lookup && LOOKUP_COUNT.fetch_add(1, Ordering::Relaxed) > 0).then_some(Rejection::PinExpired)
    });
    BackupCluster::query_snapshot(&api, &snapshot, LIST_SQL).await.expect_error(410, "snapshot_expired");
}

/// Answers as a shard on whose replicas the hot blob of `lost_pack` is damaged.
struct DamagedStore {
    inner: Arc<dyn Store>,
    lost_pack: PackId,
}

impl Store for DamagedStore {
    fn submit(&self, shard: ShardId, command: Command) -> StoreFuture<Reply> {
        self.inner.submit(shard, command)
    }

    fn query(&self, shard: ShardId, query: Query) -> StoreFuture<Reply> {
        match query {
            Query::ReadBlob { pack, .. } if pack == self.lost_pack => {
                Box::pin(std::future::ready(Err(Rejection::ValueLost.into())))
            }
            Query::LoadPin { pin, .. } => self.inner.query(shard, Query::LoadPin { pin, preload_bytes: 0 }),
            query => self.inner.query(shard, query),
        }
    }

    fn call_control(&self, request: ControlRequest) -> StoreFuture<ControlReply> {
        self.inner.call_control(request)
    }

    fn fetch_map_version(&self, node: NodeId, address: String) -> StoreFuture<u64> {
        self.inner.fetch_map_version(node, address)
    }
}

async fn find_pack(backup: &BackupCluster, tier: Tier) -> PackId {
    let reply = backup.cluster.store.query(backup.shard, Query::GetSession(SessionId::new("a").unwrap())).await;
    let Ok(Reply::Status(status)) = reply else { panic!("unexpected reply {reply:?}") };
    status.manifest.packs.iter().find(|info| info.tier == tier).unwrap().id
}

/// Commits 20,000 rows to the session `a` in a staged commit, and returns its bulk pack.
async fn create_bulk_pack(backup: &BackupCluster) -> PackId {
    backup
        .api
        .transact("a", &["CREATE TABLE IF NOT EXISTS items(value)", &build_bulk_insert(20_000)])
        .await
        .expect_ok();
    find_pack(backup, Tier::Bulk).await
}

/// Runs `steps`, and archives their images from a shard that has lost the hot blob of the pack that they return.
async fn archive_with_lost_blob(backup: &BackupCluster, steps: impl Future<Output = PackId>) {
    let link = &backup.cluster.nodes[0].link;
    // The node's own archiver reads no image.
    link.reject_query.send_replace(|query| matches!(query, Query::LoadPin { .. }).then_some(Rejection::ValueMissing));
    let store = DamagedStore { inner: backup.cluster.store.clone(), lost_pack: steps.await };
    let cluster_id = backup.cluster.store.get_settings().cluster_id;
    let archive = ShardArchive::new(Bucket::new(backup.cluster.bulk.clone()), cluster_id, backup.shard);
    let archiver = Archiver::new(Arc::new(store), archive, Duration::ZERO);
    let end_position = backup.fetch_status().await.end_position;
    while backup.fetch_status().await.start_position < end_position {
        archiver.archive_events().await.unwrap();
    }
    link.reject_query.send_replace(|_| None);
    backup.wait_for_backup().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_includes_a_session_that_has_lost_only_the_hot_index_of_a_bulk_pack() {
    let backup = BackupCluster::start().await;
    archive_with_lost_blob(&backup, create_bulk_pack(&backup)).await;
    assert_eq!(backup.list_problems().await, [] as [String; 0]);
    assert_eq!(backup.query_past_value(json!({"lsn": 1}), "SELECT count(value) FROM items").await, 20_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn image_takes_a_lost_hot_pack_from_the_previous_image() {
    let backup = BackupCluster::start().await;
    let lsn = backup.insert_values(&["1"]).await;
    backup.api.run_maintenance("a", "checkpoint").await;
    backup.advance_to_next_base(3 * DAY_MS).await;
    let lost_pack = find_pack(&backup, Tier::Hot).await;
    archive_with_lost_blob(&backup, create_bulk_pack(&backup).map(|_| lost_pack)).await;
    assert_eq!(backup.list_problems().await, [] as [String; 0]);
    assert_eq!(backup.query_past_value(json!({"lsn": lsn + 1}), "SELECT count(value) FROM items").await, 20_001);
}

/// The protocol crate's tests cover the transfer of such an image.
#[tokio::test(flavor = "multi_thread")]
async fn restored_session_whose_rebuilt_tail_exceeds_a_frame_opens_and_is_checkpointed() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.wait_for_backup().await;
    backup.cluster.nodes[0].link.reject_query.send_replace(|query| {
        matches!(query, Query::LoadPin { preload_bytes: 1.., .. }).then_some(Rejection::ValueLost)
    });
    for _ in 0..12 {
        for _ in 0..8 {
            backup.api.transact("a", &["UPDATE items SET value = randomblob(720000)"]).await.expect_ok();
        }
        backup.wait_for_backup().await;
    }
    assert_eq!(backup.list_problems().await, [] as [String; 0]);
    assert!(backup.plan_restore(u64::MAX).await.unwrap().get_size_bytes() > MAX_FRAME_BYTES as u64);
    let sql = "SELECT hex(value) FROM items";
    let expected = backup.api.query_value("a", sql).await;

    let target = backup.restore_into_new_cluster(u64::MAX).await;
    assert!(target.api.query_value("a", sql).await == expected, "the restored value differs");
    target.api.run_maintenance("a", "checkpoint").await;
    assert_eq!(target.api.get_status("a").await["tail_bytes"], 0);
    assert_eq!(target.api.run_maintenance("a", "verify").await["problems"], json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn clone_needs_no_hot_index_of_a_bulk_pack() {
    static LOST_PACK: OnceLock<PackId> = OnceLock::new();
    let backup = BackupCluster::start().await;
    LOST_PACK.set(create_bulk_pack(&backup).await).unwrap();
    backup.cluster.nodes[0].link.reject_query.send_replace(|query| {
        matches!(query, Query::ReadBlob { pack, .. } if Some(pack) == LOST_PACK.get()).then_some(Rejection::ValueLost)
    });
    backup.api.send("POST", "/v1/sessions/a/clone", None, json!({"target": "b"}).to_string()).await.expect_ok();
    assert_eq!(backup.api.run_maintenance("b", "verify").await["problems"], json!([]));
}
