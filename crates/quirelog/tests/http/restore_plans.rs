//! The cut that a restore chooses after a forced recovery or a wrong clock, and what it leaves out.

use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use futures::FutureExt;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use object_store::path::Path;
use quirelog_backup::{
    Archiver, Bucket, RestorePlan, ShardArchive, fetch_status, finish_remaining_shards, submit_command,
};
use quirelog_format::{ClusterId, ObjectKey, SessionId, ShardId};
use quirelog_protocol::Store;
use quirelog_protocol::control::ClusterSettings;
use quirelog_protocol::shard::{ArchiveCommand, Cut, Query, Reply, RestoreCommand, RestoreStage};
use quirelog_state::MemoryStore;
use serde_json::json;

use crate::backup_fixture::{BackupCluster, DAY_MS};
use crate::harness::{Api, build_bulk_insert, wait_until};

const SHARDS: [ShardId; 2] = [ShardId(0), ShardId(1)];
const HOUR_SECONDS: u64 = 3_600;

/// Two empty shards, whose cuts the test creates. A base starts 6 hours after the previous one.
struct CutSource {
    store: Arc<MemoryStore>,
    bucket: Bucket,
    start_ms: u64,
    last_number: u64,
}

impl CutSource {
    async fn start(start_ms: u64) -> Self {
        let store = Arc::new(MemoryStore::new(MemoryStore::DEFAULT_SETTINGS));
        for shard in SHARDS {
            let configure = ArchiveCommand::Configure { retention_ms: DAY_MS, time_ms: start_ms };
            submit_command(&*store, shard, configure).await.unwrap();
        }
        Self { store, bucket: Bucket::new(Arc::new(InMemory::new())), start_ms, last_number: 0 }
    }

    async fn archive_cut(&self, shards: &[ShardId], cut: Cut) {
        for &shard in shards {
            for command in [ArchiveCommand::AnnounceCut, ArchiveCommand::MarkCut, ArchiveCommand::ConfirmCut]
                .map(|create| create(cut))
            {
                submit_command(&*self.store, shard, command).await.unwrap();
            }
            let archive = ShardArchive::new(self.bucket.clone(), self.store.get_settings().cluster_id, shard);
            let archiver = Archiver::new(self.store.clone(), archive, Duration::from_secs(3_600));
            // A base starts a segment, so the queue can need two.
            for _ in 0..2 {
                archiver.archive_events().await.unwrap();
            }
        }
    }

    /// Archives one cut for each of `seconds`, which count from `start_ms`. Returns the last.
    async fn create_cuts(&mut self, shards: &[ShardId], seconds: impl IntoIterator<Item = u64>) -> Cut {
        let mut cut = Cut::default();
        for second in seconds {
            self.last_number += 1;
            cut = Cut { number: self.last_number, time_ms: self.start_ms + second * 1_000 };
            self.archive_cut(shards, cut).await;
        }
        cut
    }

    async fn find_cut(&self, limit: Cut) -> Cut {
        RestorePlan::create(&self.bucket, self.store.get_settings().cluster_id, limit).await.unwrap().point.cut
    }

    async fn assert_restorable(&self, cut: Cut) {
        assert_eq!(self.find_cut(Cut { number: u64::MAX, time_ms: cut.time_ms + 500 }).await, cut);
    }
}

#[tokio::test]
async fn marks_after_a_forced_recovery_do_not_stand_for_the_cuts_of_the_lost_history() {
    for repeats_announced_cut in [false, true] {
        let mut source = CutSource::start(1_000).await;
        source.create_cuts(&SHARDS, 1..4).await;
        let survivor = source.store.copy_shard(ShardId(1));
        let announced_cut = source.create_cuts(&SHARDS, [4]).await;
        let last_common_cut = source.create_cuts(&SHARDS, 5..8).await;
        source.create_cuts(&[ShardId(0)], 8..10).await;
        source.store.recover_shard(ShardId(1), survivor);
        if repeats_announced_cut {
            // As a message from a shard whose survivor had announced it does.
            source.archive_cut(&[ShardId(1)], announced_cut).await;
        }
        source.create_cuts(&[ShardId(1)], 60..63).await;
        assert_eq!(source.find_cut(Cut { number: u64::MAX, time_ms: u64::MAX }).await, last_common_cut);
        source.assert_restorable(last_common_cut).await;
    }
}

#[tokio::test]
async fn shard_that_missed_a_cut_has_it_at_its_next_mark() {
    let mut source = CutSource::start(1_000).await;
    source.create_cuts(&SHARDS, 1..4).await;
    let missed_cut = source.create_cuts(&[ShardId(0)], [4]).await;
    source.create_cuts(&[ShardId(1)], [5]).await;
    assert_eq!(source.find_cut(Cut { number: u64::MAX, time_ms: u64::MAX }).await, missed_cut);
}

#[tokio::test]
async fn cuts_after_several_late_bases_are_restorable() {
    let mut source = CutSource::start(1_000).await;
    source.create_cuts(&SHARDS, 1..4).await;
    for hour in [7, 14, 21] {
        source.create_cuts(&SHARDS, (0..3).map(|second| hour * HOUR_SECONDS + second)).await;
    }
    let cut = source.create_cuts(&SHARDS, 13..17).await;
    source.create_cuts(&SHARDS, 17..20).await;
    source.assert_restorable(cut).await;
}

#[tokio::test]
async fn late_cut_does_not_stand_for_the_time_that_it_claims() {
    // The bucket dates the bases with the system clock.
    let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    let mut source = CutSource::start(now_ms).await;
    source.create_cuts(&SHARDS, 1..4).await;
    for hour in [7, 14] {
        source.create_cuts(&SHARDS, (0..3).map(|second| hour * HOUR_SECONDS + second)).await;
    }
    source.create_cuts(&SHARDS, 10..13).await;
    let cut = source.create_cuts(&SHARDS, 7 * HOUR_SECONDS - 2..7 * HOUR_SECONDS + 2).await;
    source.assert_restorable(cut).await;
}

#[tokio::test]
async fn cuts_with_early_times_do_not_hide_the_cuts_before_them() {
    for early_count in [1, 5] {
        let mut source = CutSource::start(1_000).await;
        source.create_cuts(&SHARDS, 1..4).await;
        let cut = source.create_cuts(&SHARDS, 7..10).await;
        source.create_cuts(&SHARDS, 10..30).await;
        source.create_cuts(&SHARDS, 4..4 + early_count).await;
        source.create_cuts(&SHARDS, 35..38).await;
        source.assert_restorable(cut).await;
    }
}

#[tokio::test]
async fn time_that_two_runs_of_cuts_claim_is_refused() {
    let mut source = CutSource::start(1_000).await;
    // The clock is 15 s fast from the start, and is then corrected.
    source.create_cuts(&SHARDS, 16..50).await;
    let cut = source.create_cuts(&SHARDS, 35..52).await;
    source.create_cuts(&SHARDS, 52..55).await;
    for second in [35, 45, 48] {
        let limit = Cut { number: u64::MAX, time_ms: source.start_ms + second * 1_000 + 500 };
        let plan = RestorePlan::create(&source.bucket, source.store.get_settings().cluster_id, limit).await;
        let error = plan.map(|plan| plan.point.cut).unwrap_err();
        assert!(error.to_string().contains("two cuts claim that time"), "{error}");
    }
    source.assert_restorable(cut).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn shard_that_was_recovered_during_a_restore_opens_only_once_it_is_filled_again() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.wait_for_backup().await;
    let plan = backup.plan_restore(u64::MAX).await.unwrap();
    let settings = ClusterSettings { cluster_id: ClusterId(2), ..backup.cluster.store.get_settings() };
    let target = MemoryStore::new(settings);
    let begin = RestoreCommand::Begin { point: plan.point, generation: 1 };
    submit_command(&target, backup.shard, ArchiveCommand::Restore(begin)).await.unwrap();
    let survivor = target.copy_shard(backup.shard);
    plan.restore_cluster(&target, settings, &|_| {}).await.unwrap();
    target.recover_shard(backup.shard, survivor);

    let statuses = futures::future::join_all(SHARDS.map(|shard| fetch_status(&target, shard))).await;
    finish_remaining_shards(&target, &statuses.into_iter().map(Result::ok).collect::<Vec<_>>()).await.unwrap();
    let stage = fetch_status(&target, backup.shard).await.unwrap().restore_stage;
    assert!(stage.is_incomplete(), "the shard lacks its session, and has the stage {stage:?}");

    let bucket = Bucket::new(backup.cluster.bulk.clone());
    let plan = RestorePlan::create_for_cluster(&bucket, plan.point.source, None, &target, settings).await.unwrap();
    let omissions = plan.restore_cluster(&target, settings, &|_| {}).await;
    assert_eq!(omissions, Ok(Vec::new()));
    assert_eq!(fetch_status(&target, backup.shard).await.unwrap().restore_stage, RestoreStage::Paused(plan.point));
    target.query(backup.shard, Query::GetSession(SessionId::new("a").unwrap())).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn shard_that_was_recovered_to_its_state_before_a_restore_is_filled_again() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    // An empty shard takes any restore, so the other one gets a session too.
    let is_in_other_shard = |id: &String| SessionId::new(id).unwrap().slot().shard(2) != backup.shard;
    let other_id = (0..).map(|index| format!("other-{index}")).find(is_in_other_shard).unwrap();
    backup.api.transact(&other_id, &["CREATE TABLE items(value)"]).await.expect_ok();
    backup.wait_for_backup().await;
    let plan = backup.plan_restore(u64::MAX).await.unwrap();
    let settings = ClusterSettings { cluster_id: ClusterId(2), ..backup.cluster.store.get_settings() };
    let target = MemoryStore::new(settings);
    target.await_restore();
    let survivor = target.copy_shard(backup.shard);
    plan.restore_cluster(&target, settings, &|_| {}).await.unwrap();
    target.recover_shard(backup.shard, survivor);
    // The source has later cuts than the shard that has finished.
    backup.wait_for_backup().await;

    let (bucket, point) = (Bucket::new(backup.cluster.bulk.clone()), plan.point);
    let plan = RestorePlan::create_for_cluster(&bucket, point.source, None, &target, settings).await.unwrap();
    assert_eq!(plan.point, point);
    // A serving process tries this at any time, so also before the shard has its session.
    let finish_shards = |_| {
        let statuses = SHARDS.map(|shard| fetch_status(&target, shard).now_or_never().unwrap().ok());
        finish_remaining_shards(&target, &statuses).now_or_never().unwrap().unwrap();
        let stage = fetch_status(&target, backup.shard).now_or_never().unwrap().unwrap().restore_stage;
        assert!(stage.is_incomplete(), "the shard has the stage {stage:?} before the restore has filled it");
    };
    let omissions = plan.restore_cluster(&target, settings, &finish_shards).await;
    assert_eq!(omissions, Ok(Vec::new()));
    assert_eq!(fetch_status(&target, backup.shard).await.unwrap().restore_stage, RestoreStage::Paused(point));
    target.query(backup.shard, Query::GetSession(SessionId::new("a").unwrap())).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn shard_that_was_recovered_to_its_state_before_a_released_restore_is_restored_from_its_own_backup() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.wait_for_backup().await;
    let plan = backup.plan_restore(u64::MAX).await.unwrap();
    let settings = ClusterSettings { cluster_id: ClusterId(2), ..backup.cluster.store.get_settings() };
    let (store, bucket) = (Arc::new(MemoryStore::new(settings)), Bucket::new(backup.cluster.bulk.clone()));
    store.await_restore();
    for shard in SHARDS {
        submit_command(&*store, shard, ArchiveCommand::Configure { retention_ms: DAY_MS, time_ms: 1 }).await.unwrap();
    }
    let survivor = store.copy_shard(backup.shard);
    plan.restore_cluster(&*store, settings, &|_| {}).await.unwrap();
    for shard in SHARDS {
        submit_command(&*store, shard, ArchiveCommand::Restore(RestoreCommand::ReleaseWorkflows)).await.unwrap();
    }
    let mut target = CutSource { store: store.clone(), bucket: bucket.clone(), start_ms: 1_000, last_number: 0 };
    let cut = target.create_cuts(&SHARDS, 1..4).await;
    store.recover_shard(backup.shard, survivor);
    target.create_cuts(&SHARDS, 4..6).await;

    let plan = RestorePlan::create_in_place(&bucket, settings, &[backup.shard], None, None).await.unwrap();
    assert_eq!(plan.point.cut, cut);
    assert_eq!(plan.restore_cluster(&*store, settings, &|_| {}).await, Ok(Vec::new()));
    store.query(backup.shard, Query::GetSession(SessionId::new("a").unwrap())).await.unwrap();
    let cut = target.create_cuts(&SHARDS, 6..10).await;
    target.assert_restorable(cut).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn interrupted_restore_whose_cut_has_expired_is_refused() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.wait_for_backup().await;
    let (plan, first_base) = (backup.plan_restore(u64::MAX).await.unwrap(), backup.list_paths("bases").await.remove(0));
    let settings = ClusterSettings { cluster_id: ClusterId(2), ..backup.cluster.store.get_settings() };
    let target = MemoryStore::new(settings);
    let begin = RestoreCommand::Begin { point: plan.point, generation: 1 };
    submit_command(&target, backup.shard, ArchiveCommand::Restore(begin)).await.unwrap();
    for _ in 0..4 {
        backup.advance_to_next_base(4 * DAY_MS).await;
    }
    wait_until(async || !backup.list_paths("bases").await.contains(&first_base)).await;

    let bucket = Bucket::new(backup.cluster.bulk.clone());
    let result = RestorePlan::create_for_cluster(&bucket, plan.point.source, None, &target, settings).await;
    let error = result.map(|plan| plan.point).unwrap_err();
    assert!(error.to_string().contains("no complete state"), "{error}");
    // A run that made its plan before the expiry fails too.
    plan.restore_cluster(&target, settings, &|_| {}).await.unwrap_err();
    assert!(fetch_status(&target, backup.shard).await.unwrap().restore_stage.is_incomplete());
}

#[tokio::test]
async fn copy_lacks_its_last_segment_although_the_queue_has_moved_on() {
    let mut source = CutSource::start(1_000).await;
    source.create_cuts(&SHARDS, 1..4).await;
    let status = fetch_status(&*source.store, SHARDS[0]).await.unwrap();
    source.create_cuts(&SHARDS, 4..6).await;
    let list_missing_ends = async |bucket| {
        let archive = ShardArchive::new(bucket, source.store.get_settings().cluster_id, SHARDS[0]);
        archive.list_missing_segment_ends(&*source.store, &status).await.unwrap()
    };
    assert_eq!(list_missing_ends(source.bucket.clone()).await, [].into());
    assert_eq!(list_missing_ends(Bucket::new(Arc::new(InMemory::new()))).await, [status.start_position].into());
}

/// Returns a cluster whose session `a` has lost its bulk objects, and those objects.
async fn start_cluster_with_lost_packs() -> (BackupCluster, Vec<(Path, Bytes)>) {
    let (backup, mut objects) = (BackupCluster::start().await, Vec::new());
    backup.api.transact("a", &["CREATE TABLE items(value)", &build_bulk_insert(20_000)]).await.expect_ok();
    backup.wait_for_backup().await;
    for path in backup.list_all_paths().await.into_iter().filter(|path| path.as_ref().parse::<ObjectKey>().is_ok()) {
        let bytes = backup.cluster.bulk.get(&path).await.unwrap().bytes().await.unwrap();
        backup.cluster.bulk.delete(&path).await.unwrap();
        objects.push((path, bytes));
    }
    (backup, objects)
}

async fn assert_steps_are_refused(api: &Api) {
    let start = json!({"name": "sql_script", "input": {"steps": []}}).to_string();
    let start_reply = api.send("PUT", "/v1/sessions/a/workflows/w", None, start).await;
    for reply in [api.transact("a", &["CREATE TABLE IF NOT EXISTS items(value)"]).await, start_reply] {
        assert_eq!(reply.expect_error(500, "corrupt_data")["outcome"], "not_committed");
    }
    api.get("/v1/sessions/a").await.expect_error(404, "not_found");
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_import_or_a_clone_creates_a_session_that_a_restore_left_out() {
    let (backup, _) = start_cluster_with_lost_packs().await;
    backup.api.transact("template", &["CREATE TABLE items(value)"]).await.expect_ok();
    backup.wait_for_backup().await;
    let mut target = backup.restore_into_new_cluster(u64::MAX).await;
    assert_steps_are_refused(&target.api).await;
    target.set_retention(DAY_MS).await;
    target.wait_for_backup().await;
    target = target.restore_into_new_cluster(u64::MAX).await;
    assert_steps_are_refused(&target.api).await;

    target.api.post("/v1/sessions/template/clone", json!({"target": "a"})).await.expect_ok();
    assert_eq!(target.insert_values(&["1"]).await, 2);
    target.delete_session().await;
    assert_eq!(target.insert_values(&["2"]).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_keeps_no_copy_of_a_session_that_it_leaves_out() {
    let backup = BackupCluster::start().await;
    backup.api.transact("a", &["CREATE TABLE items(value)", &build_bulk_insert(20_000)]).await.expect_ok();
    backup.api.transact("a", &[&build_bulk_insert(20_000)]).await.expect_ok();
    backup.wait_for_backup().await;
    let list_packs = async |cluster| {
        let is_pack = |path: &Path| path.as_ref().parse::<ObjectKey>().is_ok_and(|key| key.cluster == cluster);
        Vec::from_iter(backup.list_all_paths().await.into_iter().filter(is_pack))
    };
    let (plan, source) = (backup.plan_restore(u64::MAX).await.unwrap(), backup.cluster.store.get_settings());
    let settings = ClusterSettings { cluster_id: ClusterId(2), ..source };
    plan.restore_cluster(&MemoryStore::new(settings), settings, &|_| {}).await.unwrap();
    let copies = list_packs(settings.cluster_id).await;
    assert!(copies.len() > 1, "{copies:?}");
    let key = ObjectKey { cluster: source.cluster_id, ..copies[0].as_ref().parse().unwrap() };
    backup.cluster.bulk.delete(&Path::from(key.to_string())).await.unwrap();

    let settings = ClusterSettings { cluster_id: ClusterId(3), ..source };
    assert_eq!(plan.restore_cluster(&MemoryStore::new(settings), settings, &|_| {}).await.unwrap().len(), 1);
    assert_eq!(list_packs(settings.cluster_id).await, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn continued_restore_adds_a_session_that_an_earlier_run_left_out() {
    let (backup, objects) = start_cluster_with_lost_packs().await;
    let plan = backup.plan_restore(u64::MAX).await.unwrap();
    let settings = ClusterSettings { cluster_id: ClusterId(2), ..backup.cluster.store.get_settings() };
    let target = Arc::new(MemoryStore::new(settings));
    let survivor = Mutex::new(None);
    let copy_shard = |_| *survivor.lock().unwrap() = Some(target.copy_shard(backup.shard));
    let restore = plan.restore_and_report_omissions(&*target, settings, &|_| {}, &copy_shard);
    assert_eq!(restore.await.unwrap().len(), 1);
    target.recover_shard(backup.shard, survivor.into_inner().unwrap().unwrap());
    for (path, bytes) in objects {
        backup.cluster.bulk.put(&path, bytes.into()).await.unwrap();
    }
    assert_eq!(plan.restore_cluster(&*target, settings, &|_| {}).await, Ok(Vec::new()));
    let reply = target.query(backup.shard, Query::GetTombstone(SessionId::new("a").unwrap())).await;
    assert_eq!(reply, Ok(Reply::Tombstone(None)));
}

#[tokio::test(flavor = "multi_thread")]
async fn continued_restore_reports_the_omissions_of_a_finished_shard() {
    let (backup, _) = start_cluster_with_lost_packs().await;
    let plan = backup.plan_restore(u64::MAX).await.unwrap();
    let settings = ClusterSettings { cluster_id: ClusterId(2), ..backup.cluster.store.get_settings() };
    let target = MemoryStore::new(settings);
    for run_index in 0..2 {
        let reports = Mutex::new(Vec::new());
        let report_omissions = |omissions: Vec<String>| {
            let status = fetch_status(&target, backup.shard).now_or_never().unwrap().unwrap();
            reports.lock().unwrap().push((omissions.len(), status.restore_stage));
        };
        let restore = plan.restore_and_report_omissions(&target, settings, &|_| {}, &report_omissions);
        let omissions = restore.await.unwrap();
        assert!(matches!(&omissions[..], [line] if line.contains("\"a\" was left out")), "{run_index}: {omissions:?}");
        if run_index == 0 {
            let expected_reports = [(1, RestoreStage::Restoring(plan.point))];
            assert_eq!(*reports.lock().unwrap(), expected_reports, "the omission was not reported before `Finish`");
        }
    }
    let reply = target.query(backup.shard, Query::GetTombstone(SessionId::new("a").unwrap())).await;
    assert!(matches!(reply, Ok(Reply::Tombstone(Some(_)))), "a message would create the session: {reply:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn purge_erases_an_incarnation_that_only_a_lost_history_had() {
    for is_recreated in [false, true] {
        let backup = BackupCluster::start().await;
        backup.insert_values(&["1"]).await;
        backup.delete_session().await;
        backup.wait_for_backup().await;
        let survivor = backup.cluster.store.copy_shard(backup.shard);
        backup.insert_values(&["2"]).await;
        backup.wait_for_backup().await;
        let time_ms = backup.take_time_ms().await;
        backup.wait_for_backup().await;
        backup.cluster.store.recover_shard(backup.shard, survivor);
        if is_recreated {
            let sql = ["CREATE TABLE IF NOT EXISTS other(value)"];
            wait_until(async || backup.api.transact("a", &sql).await.status == 200).await;
        }
        backup.wait_for_backup().await;
        assert_eq!(backup.plan_restore(time_ms).await.unwrap().count_sessions(), 1);

        backup.api.send("POST", "/v1/sessions/a/purge", None, "").await.expect_ok();
        wait_until(async || backup.fetch_status().await.purges.is_empty()).await;
        assert_eq!(backup.plan_restore(time_ms).await.unwrap().count_sessions(), 0, "{is_recreated}");
        assert_eq!(backup.list_values_at_time(time_ms).await, "not_found");
        backup.wait_for_backup().await;
        assert_eq!(backup.plan_restore(u64::MAX).await.unwrap().count_sessions(), usize::from(is_recreated));
    }
}
