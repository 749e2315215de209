//! The data of a deleted session leaves the bucket when it is purged or expires, and does not come back.

use std::time::Duration;

use bytes::Bytes;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use quirelog::App;
use quirelog_backup::{
    Archiver, Bucket, RestoreRecord, SettlementStage, ShardArchive, fetch_retention, fetch_status, submit_command,
};
use quirelog_engine::RecoveryBucket;
use quirelog_engine::clock::format_time;
use quirelog_format::{ClusterId, SessionId, ShardId};
use quirelog_protocol::Store;
use quirelog_protocol::control::ClusterSettings;
use quirelog_protocol::shard::{ArchiveCommand, ArchiveQuery, Purge, Query, Rejection, Reply};
use quirelog_state::MemoryStore;
use serde_json::{Value, json};

use crate::backup_fixture::{BackupCluster, DAY_MS, LIST_SQL};
use crate::harness::{build_bulk_insert, wait_until};

const SECRET: &str = "secret-of-the-customer";
const SUM_SQL: &str = "SELECT sum(length(value)) FROM items";

impl BackupCluster {
    async fn find_secret_objects(&self) -> Vec<(Path, Bytes)> {
        let mut objects = Vec::new();
        for path in self.list_all_paths().await {
            let Ok(object) = self.cluster.bulk.get(&path).await else { continue };
            let bytes = object.bytes().await.unwrap();
            if bytes.windows(SECRET.len()).any(|window| window == SECRET.as_bytes()) {
                objects.push((path, bytes));
            }
        }
        objects
    }

    /// Includes the image objects of idle sessions.
    async fn list_bulk_packs(&self) -> Vec<Path> {
        let mut paths = self.list_all_paths().await;
        paths.retain(|path| path.as_ref().parse::<quirelog_format::ObjectKey>().is_ok());
        paths
    }

    async fn count_bulk_packs(&self) -> usize {
        self.list_bulk_packs().await.len()
    }

    /// Gives `a` bulk packs with 20 MB, and returns the LSN.
    async fn create_large_session(&self) -> u64 {
        let reply = self.api.transact("a", &["CREATE TABLE items(value)", &build_bulk_insert(20_000)]).await;
        assert!(self.count_bulk_packs().await > 0);
        reply.expect_ok()["lsn"].as_u64().unwrap()
    }

    /// Promotes `a` in a history that a forced recovery then loses, and deletes it.
    async fn delete_session_with_lost_pack(&self) {
        self.insert_values(&["1"]).await;
        let survivor = self.cluster.store.copy_shard(self.shard);
        self.api.run_maintenance("a", "promote").await;
        self.cluster.store.recover_shard(self.shard, survivor);
        wait_until(async || self.api.transact("a", &["INSERT INTO items VALUES ('2')"]).await.status == 200).await;
        self.delete_session().await;
    }

    /// Inserts `value`, and returns a time at which the bucket has the resulting state.
    async fn archive_value(&self, value: &str) -> u64 {
        self.insert_values(&[value]).await;
        self.wait_for_backup().await;
        let time_ms = self.take_time_ms().await;
        self.wait_for_backup().await;
        time_ms
    }

    /// Enables the backup in a history that a forced recovery then loses. Returns the time of a lost state.
    async fn recover_from_survivor_without_backup(&self) -> u64 {
        self.set_retention(0).await;
        self.insert_values(&[SECRET]).await;
        let survivor = self.cluster.store.copy_shard(self.shard);
        self.set_retention(8 * DAY_MS).await;
        let time_ms = self.archive_value("2").await;
        self.cluster.store.recover_shard(self.shard, survivor);
        wait_until(async || self.api.transact("a", &["INSERT INTO items VALUES ('3')"]).await.status == 200).await;
        time_ms
    }

    /// Returns once the shard of `a` has a new cut, and no span that is due to expire.
    async fn wait_for_expiry(&self) {
        self.wait_for_backup().await;
        let now_ms = self.take_time_ms().await;
        wait_until(async || self.fetch_status().await.next_expiry_ms.is_none_or(|expiry_ms| expiry_ms > now_ms)).await;
    }

    /// Submits the `FinishPurge` of a delete that a forced recovery has undone, as an archiver does after a pause.
    async fn assert_late_purge_keeps_retained_packs(&self) {
        let (store, session) = (&*self.cluster.store, SessionId::new("a").unwrap());
        self.insert_values(&["1"]).await;
        self.api.run_maintenance("a", "promote").await;
        let reply = store.query(self.shard, Query::GetSession(session.clone())).await;
        let Ok(Reply::Status(status)) = reply else { panic!("GetSession returned {reply:?}") };
        let survivor = store.copy_shard(self.shard);
        self.delete_session().await;
        let reply = store.query(self.shard, Query::GetTombstone(session.clone())).await;
        let Ok(Reply::Tombstone(Some(tombstone))) = reply else { panic!("GetTombstone returned {reply:?}") };
        let purge = Purge { session, tombstone: tombstone.sequence, position: self.fetch_status().await.end_position };
        store.recover_shard(self.shard, survivor);
        self.wait_for_backup().await;
        let time_ms = self.archive_value("2").await;
        self.delete_session().await;
        self.wait_for_backup().await;
        assert!(self.fetch_status().await.retained_bytes > 0);
        submit_command(store, self.shard, ArchiveCommand::FinishPurge { purge, uids: vec![status.uid] }).await.unwrap();
        assert!(self.fetch_status().await.retained_bytes > 0, "the late purge released the retained packs");
        assert_eq!(self.list_values_at_time(time_ms).await, "1,2");
    }

    async fn request_purge(&self) {
        self.api.send("POST", "/v1/sessions/a/purge", None, "").await.expect_ok();
    }

    async fn fetch_pending_purge_count(&self) -> Value {
        self.api.get("/v1/cluster").await.expect_ok()["backup"]["pending_purge_count"].take()
    }

    async fn purge_session(&self) {
        self.request_purge().await;
        wait_until(async || self.fetch_pending_purge_count().await == 0).await;
    }

    /// Writes `SECRET` to another segment. It gets a table of its own, since a commit record masks a row that resembles the
    /// previous one, and a search would miss it.
    async fn archive_copy_of_secret(&self) {
        self.api.transact("a", &["CREATE TABLE copies AS SELECT * FROM items"]).await.expect_ok();
        self.wait_for_backup().await;
    }

    /// Purges a session, and then repeats the uploads of its segments. Returns a time at which it existed.
    async fn upload_segments_after_purge(&self) -> u64 {
        self.insert_values(&[SECRET]).await;
        self.wait_for_backup().await;
        let time_ms = self.take_time_ms().await;
        self.archive_copy_of_secret().await;
        let objects = self.find_secret_objects().await;
        assert_eq!(objects.len(), 2);
        self.delete_session().await;
        self.purge_session().await;
        assert_eq!(self.find_secret_objects().await, []);
        for (path, bytes) in objects {
            self.cluster.bulk.put(&path, bytes.into()).await.unwrap();
        }
        time_ms
    }

    /// Returns once all that the bucket has now has expired.
    async fn expire_history(&self) {
        self.advance_to_next_base(3 * DAY_MS).await;
        let position = self.fetch_status().await.end_position;
        self.advance_to_next_base(3 * DAY_MS).await;
        self.advance_to_next_base(11 * DAY_MS).await;
        wait_until(async || self.fetch_status().await.expired_position >= position).await;
    }

    /// Queries `snapshot` on a new process, which has nothing cached.
    async fn query_on_new_node(&mut self, snapshot: &Value, sql: &str) -> Value {
        let index = self.cluster.nodes.len();
        let configure = |config: &mut quirelog::server::EngineConfig| {
            config.backup_interval = Duration::from_millis(25);
            config.garbage_collection_interval = Duration::from_millis(25);
            config.sweep_interval = Duration::from_millis(250);
        };
        self.cluster.add_node(&format!("reader-{index}"), App::new(), configure).await;
        self.insert_values(&["successor"]).await;
        self.cluster.move_session("a", index).await;
        Self::query_snapshot(&self.cluster.api(index), snapshot, sql).await.get_first_value()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn late_upload_returns_a_purged_session_to_no_snapshot_or_restore() {
    let backup = BackupCluster::start().await;
    let time_ms = backup.upload_segments_after_purge().await;
    assert_eq!(backup.list_values_at_lsn(1).await, "not_found");
    assert_eq!(backup.list_values_at_time(time_ms).await, "not_found");
    assert_eq!(backup.plan_restore(time_ms).await.unwrap().count_sessions(), 0);

    backup.insert_values(&["successor"]).await;
    assert_eq!(backup.list_values_at_lsn(1).await, "successor");
    backup.expire_history().await;
    wait_until(async || backup.list_paths("purges").await.is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn sweep_erases_a_late_upload_of_a_purged_session() {
    let backup = BackupCluster::start_with(|config| config.sweep_interval = Duration::from_millis(50)).await;
    backup.upload_segments_after_purge().await;
    wait_until(async || backup.find_secret_objects().await.is_empty()).await;
    assert_eq!(backup.list_problems().await, [] as [String; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn unlisted_or_damaged_segment_keeps_a_purge_pending_but_not_the_other_segments() {
    for is_damaged in [false, true] {
        let backup = BackupCluster::start().await;
        backup.insert_values(&[SECRET]).await;
        backup.wait_for_backup().await;
        backup.archive_copy_of_secret().await;
        backup.delete_session().await;
        let [_, (path, bytes)] = backup.find_secret_objects().await.try_into().unwrap();
        if is_damaged {
            backup.cluster.bulk.put(&path, bytes.slice(..bytes.len() - 1).into()).await.unwrap();
        } else {
            backup.cluster.bulk.delete(&path).await.unwrap();
            assert_eq!(backup.list_values_at_lsn(2).await, "bulk_unavailable");
        }
        backup.request_purge().await;
        wait_until(async || backup.find_secret_objects().await.iter().all(|(other, _)| *other == path)).await;
        backup.wait_for_backup().await;
        assert_eq!(backup.fetch_pending_purge_count().await, 1);
        backup.cluster.bulk.put(&path, bytes.into()).await.unwrap();
        wait_until(async || backup.fetch_pending_purge_count().await == 0).await;
        assert_eq!(backup.find_secret_objects().await, []);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn purge_that_a_forced_recovery_undoes_hides_no_later_state() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    let survivor = backup.cluster.store.copy_shard(backup.shard);
    backup.delete_session().await;
    backup.purge_session().await;
    backup.cluster.store.recover_shard(backup.shard, survivor);
    backup.wait_for_backup().await;
    assert_eq!(backup.plan_restore(u64::MAX).await.unwrap().count_sessions(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn purge_deletes_bulk_objects_that_a_snapshot_has_kept_beyond_the_history() {
    let backup = BackupCluster::start().await;
    backup.create_large_session().await;
    backup.create_snapshot(json!({"ttl_ms": DAY_MS})).await.expect_ok();
    backup.delete_session().await;
    backup.expire_history().await;
    assert!(backup.count_bulk_packs().await > 0);
    backup.purge_session().await;
    assert_eq!(backup.count_bulk_packs().await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn purge_is_pending_until_its_bulk_objects_are_deleted() {
    for retention_ms in [DAY_MS, 0] {
        let backup = BackupCluster::start().await;
        backup.set_retention(retention_ms).await;
        backup.create_large_session().await;
        let reject_query = &backup.cluster.nodes[0].link.reject_query;
        reject_query
            .send_replace(|query| matches!(query, Query::ListGarbage { .. }).then_some(Rejection::ReplicaLagging));
        backup.delete_session().await;
        backup.request_purge().await;
        let is_unfinished = |purge: &quirelog_protocol::shard::Purge| purge.position < u64::MAX;
        wait_until(async || !backup.fetch_status().await.purges.iter().any(is_unfinished)).await;
        assert_eq!(backup.fetch_pending_purge_count().await, 1);
        reject_query.send_replace(|_| None);
        wait_until(async || backup.fetch_pending_purge_count().await == 0).await;
        assert_eq!(backup.count_bulk_packs().await, 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn past_snapshot_keeps_only_its_own_state() {
    for is_backup_turned_off in [false, true] {
        let mut backup = BackupCluster::start().await;
        let lsn = backup.create_large_session().await;
        let snapshot = backup.create_snapshot(json!({"lsn": lsn, "ttl_ms": DAY_MS})).await.expect_ok();
        backup.delete_session().await;
        backup.insert_values(&[SECRET]).await;
        backup.delete_session().await;
        backup.wait_for_backup().await;
        assert!(!backup.find_secret_objects().await.is_empty());
        if is_backup_turned_off {
            backup.set_retention(0).await;
        } else {
            backup.expire_history().await;
            assert_eq!(backup.list_values_at_lsn(1).await, "not_found");
        }
        wait_until(async || backup.find_secret_objects().await.is_empty()).await;
        assert_eq!(backup.query_on_new_node(&snapshot, SUM_SQL).await, 20_000_000);

        backup.release_snapshot(&snapshot).await;
        wait_until(async || backup.count_bulk_packs().await + backup.list_paths("snapshots").await.len() == 0).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn purge_deletes_the_copy_of_a_past_snapshot() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&[SECRET]).await;
    backup.create_snapshot(json!({"lsn": 1, "ttl_ms": DAY_MS})).await.expect_ok();
    backup.delete_session().await;
    backup.expire_history().await;
    assert!(!backup.find_secret_objects().await.is_empty());
    backup.purge_session().await;
    assert_eq!(backup.find_secret_objects().await, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn shorter_retention_ends_older_history_within_a_base() {
    let mut backup = BackupCluster::start().await;
    backup.insert_values(&["held"]).await;
    let snapshot = backup.create_snapshot(json!({"lsn": 1, "ttl_ms": DAY_MS})).await.expect_ok();
    backup.delete_session().await;
    backup.insert_values(&[SECRET]).await;
    backup.wait_for_backup().await;
    let early_time_ms = backup.take_time_ms().await;
    backup.delete_session().await;
    backup.insert_values(&["1", "2"]).await;
    backup.wait_for_backup().await;
    backup.cluster.clock.offset_ms.store(DAY_MS, std::sync::atomic::Ordering::Relaxed);
    backup.wait_for_backup().await;
    let late_time_ms = backup.take_time_ms().await;
    backup.insert_values(&["3"]).await;
    assert_eq!(backup.list_values_at_lsn(1).await, "1");

    backup.set_retention(DAY_MS / 24).await;
    assert_eq!(backup.list_values_at_lsn(1).await, "not_found");
    assert_eq!(backup.list_values_at_time(early_time_ms).await, "not_found");
    wait_until(async || backup.find_secret_objects().await.is_empty()).await;
    assert_eq!(backup.list_values_at_lsn(2).await, "1,2");
    assert_eq!(backup.list_values_at_time(late_time_ms).await, "1,2");
    assert_eq!(backup.plan_restore(late_time_ms).await.unwrap().count_sessions(), 1);
    assert!(backup.plan_restore(early_time_ms).await.is_err_and(|error| error.to_string().contains("has expired")));
    assert_eq!(backup.query_on_new_node(&snapshot, LIST_SQL).await, "held");
}

#[tokio::test(flavor = "multi_thread")]
async fn purge_deletes_the_packs_that_only_a_lost_history_knew() {
    let check_purge = async |retention_ms| {
        let backup = BackupCluster::start().await;
        backup.set_retention(retention_ms).await;
        backup.delete_session_with_lost_pack().await;
        assert!(backup.count_bulk_packs().await > 0);
        backup.purge_session().await;
        assert_eq!(backup.count_bulk_packs().await, 0, "retention_ms is {retention_ms}");
    };
    tokio::join!(check_purge(8 * DAY_MS), check_purge(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn packs_that_only_a_lost_history_knew_expire_without_a_purge() {
    let backup = BackupCluster::start_with(|config| config.sweep_interval = Duration::from_millis(25)).await;
    backup.delete_session_with_lost_pack().await;
    backup.advance_to_next_base(3 * DAY_MS).await;
    assert!(backup.count_bulk_packs().await > 0);
    backup.expire_history().await;
    wait_until(async || backup.count_bulk_packs().await == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_of_a_lost_state_keeps_its_packs_beyond_the_retention() {
    let mut backup = BackupCluster::start_with(|config| config.sweep_interval = Duration::from_millis(25)).await;
    backup.api.transact("a", &["CREATE TABLE other(value)"]).await.expect_ok();
    let survivor = backup.cluster.store.copy_shard(backup.shard);
    backup.create_large_session().await;
    backup.wait_for_backup().await;
    let at = format_time(backup.take_time_ms().await);
    backup.wait_for_backup().await;
    backup.cluster.store.recover_shard(backup.shard, survivor);
    wait_until(async || backup.api.transact("a", &["INSERT INTO other VALUES (1)"]).await.status == 200).await;
    backup.wait_for_backup().await;
    let snapshot = backup.create_snapshot(json!({"at": at, "ttl_ms": DAY_MS})).await.expect_ok();
    backup.delete_session().await;
    backup.expire_history().await;
    backup.wait_for_backup().await;
    assert_eq!(backup.query_on_new_node(&snapshot, SUM_SQL).await, 20_000_000);
    backup.release_snapshot(&snapshot).await;
    wait_until(async || backup.count_bulk_packs().await == 0).await;
}

async fn discard_lost_history(backup: &BackupCluster) {
    let (bulk, cluster_id) = (&backup.cluster.bulk, backup.cluster.store.get_settings().cluster_id);
    let discard = async || RecoveryBucket::open(bulk.clone(), cluster_id).await?.discard_lost_history().await;
    wait_until(async || discard().await.unwrap() == 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn packs_of_a_session_that_only_a_lost_history_knew_stay_until_it_is_discarded() {
    let check_discard = async |retention_ms| {
        let backup = BackupCluster::start_with(|config| config.sweep_interval = Duration::from_millis(25)).await;
        backup.set_retention(retention_ms).await;
        let survivor = backup.cluster.store.copy_shard(backup.shard);
        backup.insert_values(&["1"]).await;
        backup.api.run_maintenance("a", "promote").await;
        backup.cluster.store.recover_shard(backup.shard, survivor);
        if retention_ms > 0 {
            backup.expire_history().await;
            backup.wait_for_backup().await;
        }
        assert_eq!(backup.count_bulk_packs().await, 1);
        discard_lost_history(&backup).await;
        wait_until(async || backup.count_bulk_packs().await == 0).await;
    };
    tokio::join!(check_discard(8 * DAY_MS), check_discard(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn discard_that_passes_the_request_of_a_recovery_deletes_none_of_its_packs() {
    let backup = BackupCluster::start_with(|config| config.sweep_interval = Duration::from_secs(86_400)).await;
    backup.set_retention(0).await;
    let survivor = backup.cluster.store.copy_shard(backup.shard);
    backup.insert_values(&["1"]).await;
    backup.api.run_maintenance("a", "promote").await;
    backup.cluster.store.recover_shard(backup.shard, survivor);
    let (store, bulk) = (&backup.cluster.store, &backup.cluster.bulk);
    let cluster_id = store.get_settings().cluster_id;
    let open_bucket = async || RecoveryBucket::open(bulk.clone(), cluster_id).await.unwrap();
    wait_until(async || open_bucket().await.list_used_generations().contains(&1)).await;

    // Each command has made its check before the other writes.
    let (bucket, replicas) = (open_bucket().await, [(backup.shard, 0)]);
    bucket.reserve_generations(&replicas).await.unwrap();
    let archive = ShardArchive::new(Bucket::new(bulk.clone()), cluster_id, backup.shard);
    archive.discard_earlier_generations(1).await.unwrap();
    let archiver = Archiver::new(store.clone(), archive, Duration::from_secs(1));
    archiver.clean_up(0, 0, &mut Default::default()).await.unwrap();
    assert_eq!(backup.count_bulk_packs().await, 1, "the sweep has deleted a reserved pack");
    assert!(bucket.reserve_generations(&replicas).await.is_err(), "a reservation after the discard is accepted");
}

#[tokio::test(flavor = "multi_thread")]
async fn discarded_history_keeps_its_packs_for_the_retention_and_for_a_snapshot() {
    let mut backup = BackupCluster::start_with(|config| config.sweep_interval = Duration::from_millis(25)).await;
    backup.api.transact("a", &["CREATE TABLE other(value)"]).await.expect_ok();
    backup.api.run_maintenance("a", "promote").await;
    let (survivor, live_packs) = (backup.cluster.store.copy_shard(backup.shard), backup.list_bulk_packs().await);
    backup.create_large_session().await;
    backup.wait_for_backup().await;
    let earlier_packs = backup.list_bulk_packs().await;
    let at = format_time(backup.take_time_ms().await);
    backup.wait_for_backup().await;
    backup.cluster.store.recover_shard(backup.shard, survivor);
    discard_lost_history(&backup).await;
    wait_until(async || backup.api.transact("a", &["INSERT INTO other VALUES (1)"]).await.status == 200).await;
    backup.advance_to_next_base(3 * DAY_MS).await;
    let snapshot = backup.create_snapshot(json!({"at": at, "ttl_ms": DAY_MS})).await.expect_ok();
    backup.expire_history().await;
    backup.wait_for_backup().await;
    assert_eq!(backup.query_on_new_node(&snapshot, SUM_SQL).await, 20_000_000);
    backup.release_snapshot(&snapshot).await;
    // The session has been idle for a whole base, so it also has an image object.
    wait_until(async || backup.count_bulk_packs().await == live_packs.len() + 1).await;
    let (kept_packs, new_packs): (Vec<_>, Vec<_>) =
        backup.list_bulk_packs().await.into_iter().partition(|path| earlier_packs.contains(path));
    assert_eq!(kept_packs, live_packs);
    let snapshot = backup.create_snapshot(json!({"ttl_ms": DAY_MS})).await.expect_ok();
    assert_eq!(backup.query_on_new_node(&snapshot, "SELECT count(*) FROM other").await, 1);

    // The new object is the image, since the backup needs it and the session does not.
    let [image_path] = new_packs.try_into().unwrap();
    backup.cluster.bulk.put(&image_path, "damaged".into()).await.unwrap();
    let problems = backup.list_problems().await;
    assert!(!problems.is_empty() && problems.iter().all(|line| line.contains(image_path.as_ref())), "{problems:?}");
    assert_eq!(backup.api.run_maintenance("a", "verify").await["ok"], true);
}

#[tokio::test(flavor = "multi_thread")]
async fn purge_of_a_successor_erases_a_session_that_only_a_retained_lost_history_knew() {
    let backup = BackupCluster::start().await;
    let survivor = backup.cluster.store.copy_shard(backup.shard);
    backup.insert_values(&[SECRET]).await;
    backup.api.run_maintenance("a", "promote").await;
    backup.wait_for_backup().await;
    backup.cluster.store.recover_shard(backup.shard, survivor);
    wait_until(async || backup.api.transact("a", &["CREATE TABLE other(value)"]).await.status == 200).await;
    backup.delete_session().await;
    assert!(backup.count_bulk_packs().await > 0);
    backup.purge_session().await;
    assert_eq!((backup.count_bulk_packs().await, backup.find_secret_objects().await.len()), (0, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn second_recovery_from_a_newer_disk_finds_the_packs_that_the_first_had_lost() {
    let mut backup = BackupCluster::start_with(|config| config.sweep_interval = Duration::from_millis(25)).await;
    let older_disk = backup.cluster.store.copy_shard(backup.shard);
    backup.create_large_session().await;
    let newer_disk = backup.cluster.store.copy_shard(backup.shard);
    backup.cluster.store.recover_shard(backup.shard, older_disk);
    backup.expire_history().await;
    backup.wait_for_backup().await;
    backup.cluster.store.recover_shard(backup.shard, newer_disk);
    // The first recovery has used generation 1.
    backup.cluster.store.recover_shard(backup.shard, backup.cluster.store.copy_shard(backup.shard));
    wait_until(async || backup.api.transact("a", &["INSERT INTO items VALUES ('')"]).await.status == 200).await;
    let snapshot = backup.create_snapshot(json!({"ttl_ms": DAY_MS})).await.expect_ok();
    assert_eq!(backup.query_on_new_node(&snapshot, SUM_SQL).await, 20_000_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn shorter_retention_does_not_interrupt_the_restore_of_a_retained_cut() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&[SECRET]).await;
    backup.delete_session().await;
    backup.insert_values(&["1", "2"]).await;
    backup.wait_for_backup().await;
    backup.cluster.clock.offset_ms.store(DAY_MS, std::sync::atomic::Ordering::Relaxed);
    backup.wait_for_backup().await;
    let plan = backup.plan_restore(u64::MAX).await.unwrap();
    backup.set_retention(DAY_MS / 24).await;
    wait_until(async || backup.find_secret_objects().await.is_empty()).await;
    let settings = ClusterSettings { cluster_id: ClusterId(2), ..backup.cluster.store.get_settings() };
    let result = plan.restore_cluster(&MemoryStore::new(settings), settings, &|_| {}).await;
    assert_eq!(result, Ok(Vec::new()));
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_history_stays_for_the_retention_after_a_recovery_from_a_lagging_survivor() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.wait_for_backup().await;
    let survivor = backup.cluster.store.copy_shard(backup.shard);
    backup.expire_history().await;
    let time_ms = backup.archive_value("2").await;
    let lost_position = backup.fetch_status().await.end_position;
    backup.cluster.store.recover_shard(backup.shard, survivor);
    backup.wait_for_expiry().await;
    assert_eq!(backup.list_values_at_time(time_ms).await, "1,2");
    assert_eq!(backup.list_problems().await, Vec::<String>::new());
    backup.advance_to_next_base(9 * DAY_MS).await;
    wait_until(async || backup.fetch_status().await.expired_position > lost_position).await;
}

async fn assert_lost_history_stays_after_a_recovery_without_a_backup(backup: &BackupCluster) {
    let time_ms = backup.recover_from_survivor_without_backup().await;
    backup.set_retention(8 * DAY_MS).await;
    backup.wait_for_expiry().await;
    // The release of the first snapshot advances `expired_position`.
    for _ in 0..2 {
        let values = backup.list_values_at_time(time_ms).await;
        assert_eq!(values, format!("{SECRET},2"), "the lost history has expired early");
    }
    backup.plan_restore(time_ms).await.unwrap().check_retention().await.unwrap();
    assert_eq!(backup.list_problems().await, [] as [String; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_history_stays_after_a_recovery_from_a_survivor_without_a_backup() {
    let backup = BackupCluster::start().await;
    assert_lost_history_stays_after_a_recovery_without_a_backup(&backup).await;
    let lost_base_path = backup.list_paths("bases").await.remove(0);
    backup.advance_to_next_base(7 * DAY_MS).await;
    backup.wait_for_expiry().await;
    assert!(backup.list_paths("bases").await.contains(&lost_base_path));
    backup.advance_to_next_base(3 * DAY_MS).await;
    wait_until(async || !backup.list_paths("bases").await.contains(&lost_base_path)).await;
    assert_eq!(backup.list_problems().await, [] as [String; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn shorter_retention_purges_no_session_whose_delete_a_recovery_undid() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.api.run_maintenance("a", "promote").await;
    // A second session of the shard, whose purge shows that the cleanup has read the period.
    let shard_count = backup.cluster.store.get_settings().shard_count;
    let is_in_shard = |id: &String| SessionId::new(id).unwrap().slot().shard(shard_count) == backup.shard;
    let other_id = (0..).map(|index| format!("other-{index}")).find(is_in_shard).unwrap();
    let sql = format!("CREATE TABLE items AS SELECT '{SECRET}' AS value");
    backup.api.transact(&other_id, &[&sql]).await.expect_ok();
    backup.api.send("DELETE", &format!("/v1/sessions/{other_id}"), None, "").await.expect_ok();
    let survivor = backup.cluster.store.copy_shard(backup.shard);
    backup.delete_session().await;
    backup.wait_for_backup().await;
    backup.cluster.clock.offset_ms.store(DAY_MS, std::sync::atomic::Ordering::Relaxed);
    backup.wait_for_backup().await;
    backup.cluster.store.recover_shard(backup.shard, survivor);
    backup.wait_for_backup().await;
    let time_ms = backup.archive_value("2").await;
    backup.delete_session().await;
    assert!(!backup.find_secret_objects().await.is_empty());
    backup.set_retention(DAY_MS / 24).await;
    wait_until(async || backup.find_secret_objects().await.is_empty()).await;
    assert_eq!(backup.list_paths("purges").await.len(), 1);
    backup.wait_for_backup().await;
    assert!(backup.fetch_status().await.retained_bytes > 0);
    assert_eq!(backup.list_values_at_time(time_ms).await, "1,2");
}

#[tokio::test(flavor = "multi_thread")]
async fn purge_erases_a_backup_that_only_a_lost_history_enabled() {
    let backup = BackupCluster::start().await;
    backup.recover_from_survivor_without_backup().await;
    backup.delete_session().await;
    assert!(!backup.find_secret_objects().await.is_empty());
    backup.purge_session().await;
    assert_eq!(backup.find_secret_objects().await.len(), 0);
    assert!(!backup.list_paths("segments").await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn zero_retention_deletes_a_backup_that_only_a_lost_history_enabled() {
    let backup = BackupCluster::start().await;
    backup.recover_from_survivor_without_backup().await;
    assert!(!backup.list_paths("segments").await.is_empty());
    backup.set_retention(0).await;
    wait_until(async || backup.find_secret_objects().await.is_empty()).await;
}

/// The cleanup deletes only the segments below `expired_position`.
#[tokio::test(flavor = "multi_thread")]
async fn zero_retention_expires_a_backup_that_only_a_lost_history_enabled() {
    let backup = BackupCluster::start().await;
    backup.recover_from_survivor_without_backup().await;
    let last_segment = backup.list_paths("segments").await.pop().unwrap();
    let (start_position, _) = last_segment.filename().unwrap().split_once('-').unwrap();
    let start_position = u64::from_str_radix(start_position, 16).unwrap();
    backup.set_retention(0).await;
    assert!(backup.fetch_status().await.expired_position > start_position, "the lost history's backup has not expired");
}

#[tokio::test(flavor = "multi_thread")]
async fn purge_without_bulk_objects_is_pending_while_a_replica_lags() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&[SECRET]).await;
    let reject_query = &backup.cluster.nodes[0].link.reject_query;
    reject_query.send_replace(|query| matches!(query, Query::ListGarbage { .. }).then_some(Rejection::ReplicaLagging));
    backup.delete_session().await;
    backup.request_purge().await;
    let is_finished = |purge: &Purge| purge.position == Purge::FINISHED_POSITION;
    wait_until(async || backup.fetch_status().await.purges.iter().all(is_finished)).await;
    assert_eq!(backup.find_secret_objects().await, []);
    assert_eq!(backup.fetch_pending_purge_count().await, 1);
    reject_query.send_replace(|_| None);
    wait_until(async || backup.fetch_pending_purge_count().await == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn late_purge_of_a_lost_history_keeps_retained_packs() {
    BackupCluster::start().await.assert_late_purge_keeps_retained_packs().await;
}

async fn assert_packs_of_a_lost_backup_stay_while_the_backup_is_off(backup: &BackupCluster) {
    backup.insert_values(&["1"]).await;
    backup.api.run_maintenance("a", "promote").await;
    let time_ms = backup.recover_from_survivor_without_backup().await;
    assert!(backup.count_bulk_packs().await > 0);
    backup.delete_session().await;
    assert!(backup.fetch_status().await.retained_bytes > 0, "the pack of the lost backup is not retained");
    // A complete purge shows that the cleanup and the garbage collector have run.
    let shard_count = backup.cluster.store.get_settings().shard_count;
    let is_in_shard = |id: &String| SessionId::new(id).unwrap().slot().shard(shard_count) == backup.shard;
    let other_id = (0..).map(|index| format!("other-{index}")).find(is_in_shard).unwrap();
    backup.api.transact(&other_id, &["CREATE TABLE items(value)"]).await.expect_ok();
    backup.api.send("DELETE", &format!("/v1/sessions/{other_id}"), None, "").await.expect_ok();
    backup.api.send("POST", &format!("/v1/sessions/{other_id}/purge"), None, "").await.expect_ok();
    wait_until(async || backup.fetch_pending_purge_count().await == 0).await;
    let verification = backup.plan_restore(time_ms).await.unwrap().verify(Default::default(), &|_| {}).await;
    assert_eq!(verification.unwrap().problems, [] as [String; 0]);
    assert!(backup.count_bulk_packs().await > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn packs_of_a_lost_backup_stay_after_a_recovery_that_leaves_the_backup_off() {
    let check_release = async |is_purged| {
        let backup = BackupCluster::start().await;
        assert_packs_of_a_lost_backup_stay_while_the_backup_is_off(&backup).await;
        if is_purged {
            backup.purge_session().await
        } else {
            backup.set_retention(0).await
        }
        wait_until(async || backup.count_bulk_packs().await == 0).await;
    };
    tokio::join!(check_release(false), check_release(true));
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_of_a_shard_without_any_backup_retains_no_pack() {
    let backup = BackupCluster::start().await;
    backup.set_retention(0).await;
    backup.insert_values(&["1"]).await;
    backup.api.run_maintenance("a", "promote").await;
    backup.delete_session_with_lost_pack().await;
    wait_until(async || backup.fetch_status().await.retained_bytes == 0).await;
    assert!(!fetch_retention(&*backup.cluster.store, backup.shard).await.unwrap().may_have_lost_backup);
}

/// A row of `a` is overwritten a day before the retention falls to an hour.
async fn shorten_retention_after_overwrite(discard_history: bool) -> BackupCluster {
    let backup = BackupCluster::start().await;
    backup.insert_values(&[SECRET, "kept"]).await;
    backup.api.run_maintenance("a", "checkpoint").await;
    backup.api.transact("a", &["DELETE FROM items WHERE value != 'kept'"]).await.expect_ok();
    // The session's own free pages, tail and packs have the row too.
    for action in ["vacuum", "promote", "compact"] {
        backup.api.run_maintenance("a", action).await;
    }
    backup.wait_for_backup().await;
    backup.cluster.clock.offset_ms.store(DAY_MS, std::sync::atomic::Ordering::Relaxed);
    backup.wait_for_backup().await;
    assert!(!backup.find_secret_objects().await.is_empty());
    let body = json!({"retention_ms": DAY_MS / 24, "discard_history": discard_history}).to_string();
    backup.api.send("PUT", "/v1/cluster/backup", None, body).await.expect_ok();
    backup
}

#[tokio::test(flavor = "multi_thread")]
async fn shorter_retention_erases_overwritten_rows_at_once_if_it_may_discard_the_history() {
    let backup = shorten_retention_after_overwrite(true).await;
    wait_until(async || backup.find_secret_objects().await.is_empty()).await;
    assert_eq!(backup.list_problems().await, [] as [String; 0]);
    let target = backup.restore_into_new_cluster(u64::MAX).await;
    assert_eq!(target.api.query_value("a", LIST_SQL).await, "kept");
}

#[tokio::test(flavor = "multi_thread")]
async fn shorter_retention_erases_overwritten_rows_within_one_new_retention() {
    let backup = shorten_retention_after_overwrite(false).await;
    wait_until(async || backup.list_paths("bases").await.len() > 1).await;
    backup.wait_for_backup().await;
    backup.wait_for_backup().await;
    backup.cluster.clock.offset_ms.fetch_add(DAY_MS / 24, std::sync::atomic::Ordering::Relaxed);
    wait_until(async || backup.find_secret_objects().await.is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn history_is_discarded_only_once_every_shard_has_a_later_cut() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.wait_for_backup().await;
    let link = &backup.cluster.nodes[0].link;
    *link.unavailable_shard.lock() = Some(ShardId(1 - backup.shard.0));
    backup.cluster.clock.offset_ms.store(1_000, std::sync::atomic::Ordering::Relaxed);
    let command = ArchiveCommand::ConfigureAndDiscard { retention_ms: 8 * DAY_MS, time_ms: 0 };
    submit_command(&*backup.cluster.store, backup.shard, command).await.unwrap();
    let fetch_base = async || fetch_retention(&*backup.cluster.store, backup.shard).await.unwrap().replacing_base;
    wait_until(async || fetch_base().await.is_some()).await;
    // The retention record of the new base shows that a cleanup has seen it.
    wait_until(async || backup.list_paths("retained").await.len() == 2).await;
    assert_eq!(backup.plan_restore(u64::MAX).await.unwrap().count_sessions(), 1);
    assert!(fetch_base().await.is_some());
    *link.unavailable_shard.lock() = None;
    wait_until(async || fetch_base().await.is_none() && backup.list_paths("bases").await.len() == 1).await;
}

/// Returns once the cluster reports that the discard is complete.
async fn discard_history(backup: &BackupCluster, before_completion: impl Future<Output = ()>) {
    let body = json!({"retention_ms": 8 * DAY_MS, "discard_history": true}).to_string();
    backup.api.send("PUT", "/v1/cluster/backup", None, body).await.expect_ok();
    before_completion.await;
    wait_until(async || backup.fetch_pending_purge_count().await == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn discard_is_pending_until_its_objects_are_deleted() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&[SECRET]).await;
    backup.api.run_maintenance("a", "promote").await;
    backup.delete_session().await;
    backup.wait_for_backup().await;
    let reject_query = &backup.cluster.nodes[0].link.reject_query;
    reject_query.send_replace(|query| matches!(query, Query::ListGarbage { .. }).then_some(Rejection::ReplicaLagging));
    let assert_pending_while_packs_remain = async {
        wait_until(async || backup.fetch_status().await.retained_bytes == 0).await;
        wait_until(async || backup.list_paths("bases").await.len() == 1).await;
        backup.wait_for_backup().await;
        assert!(backup.count_bulk_packs().await > 0);
        assert_ne!(backup.fetch_pending_purge_count().await, 0);
        reject_query.send_replace(|_| None);
    };
    discard_history(&backup, assert_pending_while_packs_remain).await;
    assert_eq!((backup.count_bulk_packs().await, backup.find_secret_objects().await.len()), (0, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn discard_releases_the_packs_of_an_image_that_was_queued_at_the_time() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&[SECRET]).await;
    backup.api.run_maintenance("a", "promote").await;
    backup.wait_for_backup().await;
    let reject_query = &backup.cluster.nodes[0].link.reject_query;
    reject_query.send_replace(|query| {
        matches!(query, Query::Archive(ArchiveQuery::ReadEvents { .. })).then_some(Rejection::ReplicaLagging)
    });
    backup.insert_values(&["1"]).await;
    let end_position = backup.fetch_status().await.end_position;
    // The image of this staged commit names the pack with the secret.
    backup.api.transact("a", &[&build_bulk_insert(3_000)]).await.expect_ok();
    backup.api.transact("a", &["DELETE FROM items"]).await.expect_ok();
    for action in ["vacuum", "promote", "compact"] {
        backup.api.run_maintenance("a", action).await;
    }
    let acknowledge_earlier_upload = async {
        let start_position = backup.fetch_status().await.start_position;
        let command = ArchiveCommand::Acknowledge { start_position, end_position, marks: Vec::new() };
        submit_command(&*backup.cluster.store, backup.shard, command).await.unwrap();
        reject_query.send_replace(|_| None);
    };
    discard_history(&backup, acknowledge_earlier_upload).await;
    assert_eq!(backup.fetch_status().await.retained_bytes, 0);
    assert_eq!(backup.find_secret_objects().await.len(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn discard_deletes_a_recording_that_a_gap_ended_before_its_first_cut() {
    let backup = BackupCluster::start().await;
    backup.set_retention(0).await;
    let (store, shard) = (&*backup.cluster.store, backup.shard);
    // Without a status, the shard gets no cut and is archived only by this test.
    let reject_query = &backup.cluster.nodes[0].link.reject_query;
    reject_query.send_replace(|query| {
        matches!(query, Query::Archive(ArchiveQuery::GetStatus)).then_some(Rejection::ReplicaLagging)
    });
    submit_command(store, shard, ArchiveCommand::Configure { retention_ms: 8 * DAY_MS, time_ms: 0 }).await.unwrap();
    backup.insert_values(&[SECRET]).await;
    let archive = ShardArchive::new(Bucket::new(backup.cluster.bulk.clone()), store.get_settings().cluster_id, shard);
    Archiver::new(backup.cluster.store.clone(), archive, Duration::from_secs(1)).archive_events().await.unwrap();
    backup.delete_session().await;
    let start_position = backup.fetch_status().await.start_position;
    submit_command(store, shard, ArchiveCommand::Abandon { start_position }).await.unwrap();
    let command = ArchiveCommand::ConfigureAndDiscard { retention_ms: 8 * DAY_MS, time_ms: 0 };
    submit_command(store, shard, command).await.unwrap();
    assert!(!backup.find_secret_objects().await.is_empty());
    submit_command(store, ShardId(1 - shard.0), ArchiveCommand::Configure { retention_ms: 8 * DAY_MS, time_ms: 0 })
        .await
        .unwrap();
    reject_query.send_replace(|_| None);
    wait_until(async || backup.find_secret_objects().await.is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_whose_cut_is_discarded_meanwhile_is_refused_and_omits_no_session() {
    let backup = BackupCluster::start().await;
    backup.create_large_session().await;
    backup.wait_for_backup().await;
    let plan = backup.plan_restore(u64::MAX).await.unwrap();
    let (bulk, mut segments) = (&backup.cluster.bulk, Vec::new());
    for path in backup.list_paths("segments").await {
        segments.push((bulk.get(&path).await.unwrap().bytes().await.unwrap(), path));
    }
    backup.delete_session().await;
    discard_history(&backup, async {}).await;
    // The restore has read the segments before their deletion, and copies the packs after theirs.
    for (bytes, path) in segments {
        bulk.put(&path, bytes.into()).await.unwrap();
    }
    let settings = ClusterSettings { cluster_id: ClusterId(2), ..backup.cluster.store.get_settings() };
    let target = MemoryStore::new(settings);
    let error = plan.restore_cluster(&target, settings, &|_| {}).await.unwrap_err();
    assert!(error.to_string().contains("has expired during the restore"), "{error}");
    assert!(fetch_status(&target, backup.shard).await.unwrap().restore_stage.is_incomplete());
}

#[tokio::test(flavor = "multi_thread")]
async fn purge_erases_the_objects_of_an_offloaded_session() {
    let backup = BackupCluster::start().await;
    backup.create_large_session().await;
    for table in ["first", "second"] {
        backup.api.transact("a", &[&format!("CREATE TABLE {table} AS SELECT '{SECRET}' AS value")]).await.expect_ok();
        backup.api.run_maintenance("a", "offload").await;
    }
    backup.wait_for_backup().await;
    assert!(!backup.find_secret_objects().await.is_empty());
    backup.delete_session().await;
    backup.purge_session().await;
    assert_eq!((backup.count_bulk_packs().await, backup.find_secret_objects().await), (0, vec![]));
}

#[tokio::test(flavor = "multi_thread")]
async fn purge_is_pending_while_another_shard_has_messages_to_deliver_again() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&[SECRET]).await;
    backup.delete_session().await;
    let (store, held_shard) = (&backup.cluster.store, ShardId(1 - backup.shard.0));
    store.recover_and_pause_shard(held_shard, store.copy_shard(held_shard));
    let open_archive =
        |shard| ShardArchive::new(Bucket::new(backup.cluster.bulk.clone()), store.get_settings().cluster_id, shard);
    let write_record = async |stage| {
        open_archive(held_shard).write_restore_record(1, &RestoreRecord { cut_number: 1, stage }).await.unwrap();
    };
    write_record(SettlementStage::Planned(SECRET.into())).await;
    backup.request_purge().await;
    wait_until(async || backup.find_secret_objects().await.len() == 1).await;

    let end_position = backup.fetch_status().await.end_position;
    wait_until(async || backup.fetch_status().await.start_position >= end_position).await;
    let archiver = Archiver::new(store.clone(), open_archive(backup.shard), Duration::from_secs(1));
    wait_until(async || archiver.clean_up(0, 0, &mut Default::default()).await.is_ok()).await;
    let purges = backup.fetch_status().await.purges;
    assert!(matches!(&purges[..], [purge] if purge.position != Purge::FINISHED_POSITION), "the purge has finished");
    write_record(SettlementStage::Delivered { announced_number: 1 }).await;
    wait_until(async || backup.fetch_pending_purge_count().await == 0).await;
    assert_eq!(backup.find_secret_objects().await.len(), 0);
}
