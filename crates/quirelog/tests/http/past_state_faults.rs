//! Reads of a past state while the hot tier is damaged or a purge runs.

use std::sync::atomic::{AtomicU32, Ordering};

use object_store::ObjectStoreExt;
use quirelog::App;
use quirelog_protocol::shard::{ArchiveQuery, Query, Rejection};
use serde_json::json;

use crate::backup_fixture::{BackupCluster, DAY_MS, LIST_SQL};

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
