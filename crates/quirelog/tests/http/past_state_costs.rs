//! The reads for a past state grow neither with the other sessions of its shard nor with the time for which it was idle.

use metrics_exporter_prometheus::PrometheusBuilder;
use object_store::ObjectStoreExt;
use quirelog_backup::{Bucket, DIGEST_FAN_OUT, Listing, Lookup, ShardArchive};
use quirelog_format::{Lsn, SessionId};
use quirelog_protocol::Store;
use quirelog_protocol::shard::{Query, Reply};

use crate::backup_fixture::{BackupCluster, DAY_MS};
use crate::harness::wait_until;

/// Commits to other sessions of the shard of `a` until its archive has `count` more segments.
async fn archive_other_sessions(backup: &BackupCluster, count: usize) {
    let is_in_shard = |id: &String| SessionId::new(id).unwrap().slot().shard(2) == backup.shard;
    let mut ids = (0..).map(|index| format!("other-{}", index % 100)).filter(is_in_shard);
    for _ in 0..count {
        let sql = ["CREATE TABLE IF NOT EXISTS items(value)", "INSERT INTO items VALUES (1)"];
        backup.api.transact(&ids.next().unwrap(), &sql).await.expect_ok();
        let end_position = backup.fetch_status().await.end_position;
        wait_until(async || backup.fetch_status().await.start_position >= end_position).await;
    }
}

/// Returns the number of the backup's GETs that `work` sends from this thread.
async fn count_reads(work: impl Future<Output = ()>) -> usize {
    let recorder = PrometheusBuilder::new().build_recorder();
    let _guard = metrics::set_default_local_recorder(&recorder);
    work.await;
    let (text, name) = (recorder.handle().render(), "quirelog_backup_requests_total{operation=\"get\"} ");
    text.lines().find_map(|line| line.strip_prefix(name)).unwrap().parse().unwrap()
}

fn open_archive(backup: &BackupCluster) -> ShardArchive {
    let cluster_id = backup.cluster.store.get_settings().cluster_id;
    ShardArchive::new(Bucket::new(backup.cluster.bulk.clone()), cluster_id, backup.shard)
}

#[tokio::test(flavor = "multi_thread")]
async fn lookup_skips_the_segments_of_other_sessions() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    archive_other_sessions(&backup, 100).await;
    backup.insert_values(&["2"]).await;
    archive_other_sessions(&backup, 100).await;
    let time_ms = backup.take_time_ms().await;
    backup.insert_values(&["3"]).await;
    archive_other_sessions(&backup, 100).await;

    let (archive, session) = (open_archive(&backup), SessionId::new("a").unwrap());
    let read_count =
        count_reads(async { assert!(archive.find_time(&session, time_ms).await.unwrap().is_some()) }).await;
    // The roots of three levels, the segments that await a digest, and a path to each of three steps.
    assert!(read_count < 4 * DIGEST_FAN_OUT + 10, "{read_count} reads for over 300 segments");
    assert_eq!(backup.list_values_at_time(time_ms).await, "1,2");

    // A digest is only a shortcut.
    for path in backup.list_paths("digests").await {
        backup.cluster.bulk.put(&path, "damaged".into()).await.unwrap();
    }
    assert_eq!(backup.list_values_at_time(time_ms).await, "1,2");
    assert_eq!(backup.list_problems().await, [] as [String; 0]);
    backup.set_retention(0).await;
    wait_until(async || backup.list_paths("digests").await.is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lookup_skips_the_periods_in_which_the_session_was_idle() {
    const PERIOD_COUNT: usize = 40;
    let backup = BackupCluster::start().await;
    backup.set_retention(400 * DAY_MS).await;
    let (lsn, time_ms) = (backup.insert_values(&["1"]).await, backup.take_time_ms().await);
    backup.wait_for_backup().await;
    backup.insert_values(&["2"]).await;
    let idle_time_ms = backup.take_time_ms().await;
    // Each gap starts a period.
    while backup.list_paths("bases").await.len() < PERIOD_COUNT {
        backup.run_in_gap(async {}).await;
    }
    backup.insert_values(&["3"]).await;
    archive_other_sessions(&backup, 2 * DIGEST_FAN_OUT).await;

    let (archive, session) = (open_archive(&backup), SessionId::new("a").unwrap());
    let reply = backup.cluster.store.query(backup.shard, Query::GetSession(session.clone())).await;
    let Ok(Reply::Status(status)) = reply else { panic!("{reply:?}") };
    let live = Listing { uid: Some(status.uid), tombstone: None, lsn: status.state.lsn };
    let find_lsn = async {
        let lookup = archive.open_history(&session, 0).await.unwrap().find_lsn(Lsn(lsn), live, 0).await.unwrap();
        assert!(matches!(lookup, Lookup::Found(state) if state.get_lsn() == Lsn(lsn)));
    };
    let read_count = count_reads(find_lsn).await;
    assert!(read_count < PERIOD_COUNT, "{read_count} reads for {PERIOD_COUNT} periods");
    assert_eq!(backup.list_values_at_time(time_ms).await, "1");
    assert_eq!(backup.list_values_at_time(idle_time_ms).await, "1,2");
}
