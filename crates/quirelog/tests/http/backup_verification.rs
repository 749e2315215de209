//! What the status and a verification report about a backup whose history is being erased.

use std::pin::pin;
use std::time::Duration;

use futures::future::maybe_done;
use futures::poll;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use quirelog_backup::{
    Archiver, Bucket, RestorePlan, ShardArchive, VerifyOptions, fetch_retention, fetch_status, submit_command,
};
use quirelog_engine::clock::format_time;
use quirelog_format::{ClusterId, Lsn, ObjectKey, PinId, SessionId, SessionUid, get_generation};
use quirelog_protocol::Store;
use quirelog_protocol::control::ClusterSettings;
use quirelog_protocol::shard::{ArchiveCommand, Command, Cut, Query, Reply, RestoreCommand, RetentionLease};
use quirelog_state::MemoryStore;
use tokio::task::unconstrained;

use crate::backup_fixture::{BackupCluster, DAY_MS};
use crate::harness::{build_bulk_insert, wait_until};

const HISTORY_OPTIONS: VerifyOptions = VerifyOptions { skip_pages: true, include_history: true };

/// The first of two periods holds a deleted session with bulk packs.
async fn start_with_old_period() -> BackupCluster {
    let backup = BackupCluster::start().await;
    backup.api.transact("a", &["CREATE TABLE items(value)", &build_bulk_insert(20_000)]).await.expect_ok();
    backup.wait_for_backup().await;
    backup.delete_session().await;
    backup.advance_to_next_base(5 * DAY_MS / 2).await;
    backup
}

/// The catalog and then the segments, which is the order of their expiry.
async fn list_first_period(backup: &BackupCluster) -> Vec<Path> {
    let bases = backup.list_paths("bases").await;
    let mut segments = backup.list_paths("segments").await;
    segments.retain(|segment| segment.filename().unwrap()[..16] < bases[1].filename().unwrap()[..16]);
    [&bases[..1], &segments].concat()
}

/// Returns once the archiver has recorded each retained base, and no other.
async fn wait_for_retention_records(backup: &BackupCluster) {
    wait_until(async || {
        let bases = fetch_retention(&*backup.cluster.store, backup.shard).await.unwrap().retained_bases;
        let paths = backup.list_paths("retained").await;
        let expected_names = bases.iter().map(|(position, _)| format!("{position:016x}"));
        expected_names.eq(paths.iter().map(|path| path.filename().unwrap()))
    })
    .await;
}

/// Deletes what an expiry does in a full bucket, which refuses the expiry record.
async fn delete_first_period(backup: &BackupCluster) {
    wait_for_retention_records(backup).await;
    backup.cluster.bulk.delete(&backup.list_paths("retained").await[0]).await.unwrap();
    for path in list_first_period(backup).await {
        backup.cluster.bulk.delete(&path).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn purge_during_a_verification_is_no_damage() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.wait_for_backup().await;
    let plan = backup.plan_restore(u64::MAX).await.unwrap();
    backup.delete_session().await;
    backup.api.send("POST", "/v1/sessions/a/purge", None, "").await.expect_ok();
    wait_until(async || backup.fetch_status().await.purges.is_empty()).await;
    assert_eq!(plan.verify(VerifyOptions::default(), &|_| {}).await.unwrap().problems, [] as [String; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn segments_that_expire_after_the_listing_are_not_missing() {
    let backup = start_with_old_period().await;
    let plan = backup.plan_restore(u64::MAX).await.unwrap();
    // The first poll lists the objects, and stops before it reads one.
    backup.cluster.bulk.config_mut(|config| config.wait_get_per_call = Duration::from_millis(50));
    let mut verification = pin!(unconstrained(plan.verify(HISTORY_OPTIONS, &|_| {})));
    assert!(poll!(&mut verification).is_pending());
    backup.cluster.bulk.config_mut(|config| config.wait_get_per_call = Duration::ZERO);
    delete_first_period(&backup).await;
    assert_eq!(verification.await.unwrap().problems, [] as [String; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn packs_that_expire_before_their_catalog_are_not_missing() {
    let backup = start_with_old_period().await;
    for path in backup.list_all_paths().await {
        if path.as_ref().parse::<ObjectKey>().is_ok() {
            backup.cluster.bulk.delete(&path).await.unwrap();
        }
    }
    let plan = backup.plan_restore(u64::MAX).await.unwrap();
    // The bucket answers at once, so the first poll runs until the verification waits for the catalog.
    let mut verification = pin!(unconstrained(plan.verify(HISTORY_OPTIONS, &|_| {})));
    let first_result = poll!(&mut verification);
    assert!(first_result.is_pending(), "{first_result:?}");
    delete_first_period(&backup).await;
    assert_eq!(verification.await.unwrap().problems, [] as [String; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn cut_that_expires_during_its_verification_is_refused() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.wait_for_backup().await;
    let plan = backup.plan_restore(u64::MAX).await.unwrap();
    backup.advance_to_next_base(5 * DAY_MS / 2).await;
    delete_first_period(&backup).await;
    let error = plan.verify(VerifyOptions::default(), &|_| {}).await.unwrap_err();
    assert!(error.to_string().contains("expired during the verification"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn longer_retention_does_not_list_the_history_that_a_shorter_one_has_ended() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.wait_for_backup().await;
    let erased_at = format_time(backup.take_time_ms().await);
    backup.delete_session().await;
    backup.wait_for_backup().await;
    backup.cluster.clock.offset_ms.store(DAY_MS, std::sync::atomic::Ordering::Relaxed);
    backup.wait_for_backup().await;
    let retained_at = format_time(backup.take_time_ms().await);
    backup.set_retention(DAY_MS / 24).await;
    wait_until(async || !backup.list_paths("purges").await.is_empty()).await;

    backup.set_retention(8 * DAY_MS).await;
    let status = backup.api.get("/v1/cluster").await.expect_ok();
    let earliest_at = status["backup"]["earliest_at"].as_str().unwrap().to_owned();
    assert!((erased_at..retained_at).contains(&earliest_at), "{earliest_at}");
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_names_a_concurrent_purge_and_continues_when_it_is_repeated() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.wait_for_backup().await;
    let settings = ClusterSettings { cluster_id: ClusterId(2), ..backup.cluster.store.get_settings() };
    let (bucket, target) = (Bucket::new(backup.cluster.bulk.clone()), MemoryStore::new(settings));
    let source = backup.cluster.store.get_settings().cluster_id;
    let create_plan =
        async || RestorePlan::create_for_cluster(&bucket, source, Some(u64::MAX), &target, settings).await;
    let plan = create_plan().await.unwrap();
    backup.delete_session().await;
    backup.api.send("POST", "/v1/sessions/a/purge", None, "").await.expect_ok();
    wait_until(async || backup.fetch_status().await.purges.is_empty()).await;

    let error = plan.restore_cluster(&target, settings, &|_| {}).await.unwrap_err();
    assert!(error.to_string().contains("purged during the restore"), "{error}");
    let plan = create_plan().await.unwrap();
    assert_eq!(plan.restore_cluster(&target, settings, &|_| {}).await, Ok(Vec::new()));
    assert_eq!(plan.count_sessions(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_restore_deletes_its_copies_of_a_session_that_was_purged_since() {
    let backup = BackupCluster::start().await;
    for session in ["a", "b"] {
        backup.api.transact(session, &["CREATE TABLE items(value)", &build_bulk_insert(20_000)]).await.expect_ok();
    }
    backup.wait_for_backup().await;
    let settings = ClusterSettings { cluster_id: ClusterId(2), ..backup.cluster.store.get_settings() };
    let list_copies = async || -> Vec<_> {
        let paths = backup.list_all_paths().await;
        let keys = paths.iter().filter_map(|path| path.as_ref().parse::<ObjectKey>().ok());
        keys.filter(|key| key.cluster == settings.cluster_id).map(|key| (key.uid, key.pack)).collect()
    };
    let status = backup.api.get("/v1/sessions/a").await.expect_ok();
    let purged_uid = u64::from_str_radix(status["uid"].as_str().unwrap(), 16).unwrap();
    // An interrupted run has copied the objects, and has sent no session to a shard.
    let interrupted_target = MemoryStore::new(settings);
    let plan = backup.plan_restore(u64::MAX).await.unwrap();
    plan.restore_cluster(&interrupted_target, settings, &|_| {}).await.unwrap();
    backup.delete_session().await;
    backup.api.send("POST", "/v1/sessions/a/purge", None, "").await.expect_ok();
    wait_until(async || backup.fetch_status().await.purges.is_empty()).await;
    let mut expected_packs = list_copies().await;
    expected_packs.retain(|(uid, _)| uid.0 != purged_uid);
    assert_ne!(list_copies().await, expected_packs);

    let plan = backup.plan_restore(plan.point.cut.time_ms).await.unwrap();
    plan.restore_cluster(&MemoryStore::new(settings), settings, &|_| {}).await.unwrap();
    assert_eq!(plan.count_sessions(), 1);
    assert!(!expected_packs.is_empty());
    assert_eq!(list_copies().await, expected_packs);
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_restore_keeps_the_packs_of_a_session_that_a_forced_recovery_lost() {
    let source = BackupCluster::start().await;
    source.wait_for_backup().await;
    let plan = source.plan_restore(u64::MAX).await.unwrap();
    let backup = source.restore_into_new_cluster(plan.point.cut.time_ms).await;
    backup.set_retention(8 * DAY_MS).await;
    backup.api.transact("a", &["CREATE TABLE items(value)", &build_bulk_insert(20_000)]).await.expect_ok();
    backup.wait_for_backup().await;
    assert_eq!(backup.list_problems().await, [] as [String; 0]);

    // The survivors missed the first restore, and their recovery starts a later generation.
    let settings = backup.cluster.store.get_settings();
    let survivors = MemoryStore::new(settings);
    let begin = RestoreCommand::Begin { point: plan.point, generation: backup.fetch_status().await.generation + 1 };
    submit_command(&survivors, backup.shard, ArchiveCommand::Restore(begin)).await.unwrap();
    plan.restore_cluster(&survivors, settings, &|_| {}).await.unwrap();
    assert_eq!(backup.list_problems().await, [] as [String; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_shard_allocates_above_the_tombstone_of_a_purge_from_a_later_generation() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.wait_for_backup().await;
    let point = backup.plan_restore(u64::MAX).await.unwrap().point;
    backup.cluster.store.recover_shard(backup.shard, backup.cluster.store.copy_shard(backup.shard));
    wait_until(async || backup.api.transact("a", &["INSERT INTO items VALUES ('2')"]).await.status == 200).await;
    backup.wait_for_backup().await;
    backup.delete_session().await;
    backup.api.send("POST", "/v1/sessions/a/purge", None, "").await.expect_ok();
    wait_until(async || backup.fetch_status().await.purges.is_empty()).await;

    let plan = RestorePlan::create(&Bucket::new(backup.cluster.bulk.clone()), point.source, point.cut).await.unwrap();
    let settings = ClusterSettings { cluster_id: ClusterId(2), ..backup.cluster.store.get_settings() };
    for is_interrupted in [false, true] {
        let target = MemoryStore::new(settings);
        if is_interrupted {
            // From a run that was planned before the purge.
            let begin = RestoreCommand::Begin { point: plan.point, generation: 1 };
            submit_command(&target, backup.shard, ArchiveCommand::Restore(begin)).await.unwrap();
        }
        plan.restore_cluster(&target, settings, &|_| {}).await.unwrap();
        let reply = target.query(backup.shard, Query::GetTombstone(SessionId::new("a").unwrap())).await;
        let Ok(Reply::Tombstone(Some(tombstone))) = reply else { panic!("{reply:?}") };
        assert_eq!(get_generation(tombstone.sequence.0), 1);
        assert_eq!(fetch_status(&target, backup.shard).await.unwrap().generation, 2, "{is_interrupted}");
    }
}

/// The first period has expired and lost its packs, but its catalog and segments are in the bucket.
async fn start_with_undeleted_period() -> BackupCluster {
    let backup = start_with_old_period().await;
    let (paths, mut objects) = (list_first_period(&backup).await, Vec::new());
    for path in paths.clone() {
        objects.push((backup.cluster.bulk.get(&path).await.unwrap().bytes().await.unwrap(), path));
    }
    backup.advance_to_next_base(9 * DAY_MS).await;
    let is_expired = |path: &Path| paths.contains(path) || path.as_ref().parse::<ObjectKey>().is_ok();
    wait_until(async || !backup.list_all_paths().await.iter().any(is_expired)).await;
    for (bytes, path) in objects {
        backup.cluster.bulk.put(&path, bytes.into()).await.unwrap();
    }
    backup
}

#[tokio::test(flavor = "multi_thread")]
async fn packs_of_an_expired_period_whose_deletion_is_delayed_are_not_missing() {
    let backup = start_with_undeleted_period().await;
    assert_eq!(backup.list_problems().await, [] as [String; 0]);

    // The record hides no loss in the oldest retained period.
    let first_name = backup.list_paths("expired").await.pop().unwrap().filename().unwrap().to_owned();
    let segments = backup.list_paths("segments").await;
    let path = segments.iter().find(|path| path.filename().unwrap().starts_with(&first_name)).unwrap();
    backup.cluster.bulk.put(path, "damaged".into()).await.unwrap();
    assert!(backup.list_problems().await.iter().any(|text| text.contains(path.as_ref())));

    backup.set_retention(0).await;
    wait_until(async || backup.list_paths("expired").await.is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn packs_of_an_expired_period_whose_record_is_delayed_too_are_not_missing() {
    let backup = start_with_undeleted_period().await;
    for path in backup.list_paths("expired").await {
        backup.cluster.bulk.delete(&path).await.unwrap();
    }
    assert!(!backup.list_problems().await.iter().any(|text| text.contains(".pack")), "an expired pack was reported");
}

async fn assert_loss_of_oldest_catalog_is_reported(backup: &BackupCluster) {
    wait_for_retention_records(backup).await;
    let path = backup.list_paths("bases").await.remove(0);
    backup.cluster.bulk.delete(&path).await.unwrap();
    let expected_text = format!("bases/{}-* is missing", &path.filename().unwrap()[..16]);
    let problems = backup.list_problems().await;
    assert!(problems.iter().any(|text| text.contains(&expected_text)), "the lost catalog was not reported");
}

/// The first of three periods has expired, and its objects are deleted.
async fn start_with_expired_period() -> BackupCluster {
    let backup = start_with_old_period().await;
    backup.advance_to_next_base(5 * DAY_MS).await;
    let expired_paths = list_first_period(&backup).await;
    let now_ms = backup.fetch_status().await.next_expiry_ms.unwrap();
    submit_command(&*backup.cluster.store, backup.shard, ArchiveCommand::Expire { now_ms }).await.unwrap();
    wait_until(async || backup.list_all_paths().await.iter().all(|path| !expired_paths.contains(path))).await;
    assert_eq!(backup.list_problems().await, [] as [String; 0]);
    backup
}

#[tokio::test(flavor = "multi_thread")]
async fn loss_of_the_oldest_retained_catalog_is_reported() {
    assert_loss_of_oldest_catalog_is_reported(&start_with_expired_period().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn loss_of_the_oldest_catalog_is_reported_before_the_first_expiry() {
    assert_loss_of_oldest_catalog_is_reported(&start_with_old_period().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn loss_of_the_oldest_retained_catalog_and_its_first_segment_is_reported() {
    let backup = start_with_expired_period().await;
    backup.cluster.bulk.delete(&list_first_period(&backup).await[1]).await.unwrap();
    assert_loss_of_oldest_catalog_is_reported(&backup).await;
}

/// Returns a hold that keeps the catalog of an empty shard. The archiver cannot detach it, because it finds no such state.
async fn start_with_attached_hold() -> (BackupCluster, PinId) {
    let backup = BackupCluster::start().await;
    let (session, uid) = (SessionId::new("a").unwrap(), SessionUid::new(backup.shard, 1));
    let hold = RetentionLease { session, uid, lsn: Lsn(1), base_position: 1, ttl_ms: DAY_MS };
    let reply = backup.cluster.store.submit(backup.shard, Command::Archive(ArchiveCommand::Hold(hold))).await;
    let Ok(Reply::ArchiveHeld(pin)) = reply else { panic!("{reply:?}") };
    (backup, pin)
}

async fn restart_backup(backup: &BackupCluster) {
    backup.set_retention(0).await;
    backup.set_retention(8 * DAY_MS).await;
    backup.wait_for_backup().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_segment_is_missing_while_an_earlier_backup_is_being_deleted() {
    let (backup, pin) = start_with_attached_hold().await;
    let old_path = backup.list_paths("bases").await.pop().unwrap();
    restart_backup(&backup).await;
    let plan = backup.plan_restore(u64::MAX).await.unwrap();
    let mut verification = pin!(maybe_done(unconstrained(plan.verify(HISTORY_OPTIONS, &|_| {}))));
    let _ = poll!(&mut verification);
    backup.cluster.store.submit(backup.shard, Command::Unpin(pin)).await.unwrap();
    wait_until(async || backup.list_paths("bases").await[0] > old_path).await;
    verification.as_mut().await;
    assert_eq!(verification.take_output().unwrap().unwrap().problems, [] as [String; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_segment_is_missing_while_a_snapshot_keeps_an_earlier_backup() {
    let (backup, _) = start_with_attached_hold().await;
    // A first cut in the millisecond of its base identifies the new recording.
    for _ in 0..10 {
        restart_backup(&backup).await;
        let problems = backup.list_problems().await;
        assert!(!problems.iter().any(|text| text.contains("the segment before")), "a segment was reported");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cut_of_a_backup_that_is_turned_off_during_its_verification_is_refused() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.wait_for_backup().await;
    let plan = backup.plan_restore(u64::MAX).await.unwrap();
    backup.set_retention(0).await;
    wait_until(async || backup.list_paths("segments").await.is_empty()).await;
    let error = plan.verify(HISTORY_OPTIONS, &|_| {}).await.expect_err("the expiry was not recognized");
    assert!(error.to_string().contains("expired during the verification"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn packs_that_are_deleted_before_the_rest_of_a_disabled_backup_are_not_missing() {
    for include_history in [false, true] {
        let backup = BackupCluster::start().await;
        backup.api.transact("a", &["CREATE TABLE items(value)", &build_bulk_insert(20_000)]).await.expect_ok();
        backup.wait_for_backup().await;
        let plan = backup.plan_restore(u64::MAX).await.unwrap();
        backup.delete_session().await;
        for path in backup.list_all_paths().await.iter().filter(|path| path.as_ref().parse::<ObjectKey>().is_ok()) {
            backup.cluster.bulk.delete(path).await.unwrap();
        }
        let options = VerifyOptions { skip_pages: true, include_history };
        let mut verification = pin!(maybe_done(unconstrained(plan.verify(options, &|_| {}))));
        let _ = poll!(&mut verification);
        backup.set_retention(0).await;
        wait_until(async || backup.list_paths("segments").await.is_empty()).await;
        verification.as_mut().await;
        let error = verification.take_output().unwrap().unwrap_err();
        assert!(error.to_string().contains("expired during the verification"), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn retention_record_is_deleted_before_its_base_expires() {
    let backup = start_with_old_period().await;
    wait_for_retention_records(&backup).await;
    let path = backup.list_paths("retained").await.remove(0);
    backup.cluster.bulk.config_mut(|config| config.wait_delete_per_call = Duration::from_millis(500));
    backup.cluster.clock.offset_ms.fetch_add(9 * DAY_MS, std::sync::atomic::Ordering::Relaxed);
    wait_until(async || backup.fetch_status().await.expired_position > 1).await;
    assert!(!backup.list_paths("retained").await.contains(&path));
}

/// The shard's last segment starts a base that is not complete, and the serving process is gone.
async fn start_with_killed_archiver() -> BackupCluster {
    let mut backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.wait_for_backup().await;
    let link = std::sync::Arc::downgrade(&backup.cluster.nodes[0].link);
    backup.cluster.crash_node(0);
    wait_until(async || link.strong_count() == 0).await;
    let (store, bucket) = (backup.cluster.store.clone(), Bucket::new(backup.cluster.bulk.clone()));
    let archive = ShardArchive::new(bucket, store.get_settings().cluster_id, backup.shard);
    let archiver = Archiver::new(store.clone(), archive, Duration::from_secs(1));
    while backup.list_paths("bases").await.len() < 2 {
        let Cut { number, time_ms } = backup.fetch_status().await.announced;
        let cut = Cut { number: number + 3 * DAY_MS, time_ms: time_ms + 3 * DAY_MS };
        for command in [ArchiveCommand::AnnounceCut(cut), ArchiveCommand::MarkCut(cut)] {
            submit_command(&*store, backup.shard, command).await.unwrap();
        }
        archiver.archive_events().await.unwrap();
    }
    assert_eq!(backup.list_problems().await, [] as [String; 0]);
    backup
}

#[tokio::test(flavor = "multi_thread")]
async fn loss_of_the_newest_catalog_is_reported_after_a_kill() {
    let backup = start_with_killed_archiver().await;
    let path = backup.list_paths("bases").await.pop().unwrap();
    backup.cluster.bulk.delete(&path).await.unwrap();
    let (path_start, _) = path.as_ref().rsplit_once('-').unwrap();
    assert_eq!(backup.list_problems().await, [format!("the catalog {path_start}-* is missing")]);
}

#[tokio::test(flavor = "multi_thread")]
async fn loss_of_the_newest_segment_is_reported_and_refuses_a_restore_after_a_kill() {
    let backup = start_with_killed_archiver().await;
    let path = backup.list_paths("segments").await.pop().unwrap();
    backup.cluster.bulk.delete(&path).await.unwrap();
    assert_eq!(backup.list_problems().await, [format!("the segment {path} is missing")]);

    let source = backup.cluster.store.get_settings().cluster_id;
    let settings = ClusterSettings { cluster_id: ClusterId(2), ..backup.cluster.store.get_settings() };
    let (bucket, target) = (Bucket::new(backup.cluster.bulk.clone()), MemoryStore::new(settings));
    let result = RestorePlan::create_for_cluster(&bucket, source, None, &target, settings).await;
    assert!(result.is_err_and(|error| error.to_string().contains(path.as_ref())));
}

#[tokio::test(flavor = "multi_thread")]
async fn loss_of_the_last_segment_before_a_gap_is_reported() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.run_in_gap(async {}).await;
    let path = list_first_period(&backup).await.pop().unwrap();
    backup.cluster.bulk.delete(&path).await.unwrap();
    assert_eq!(backup.list_problems().await, [format!("the segment {path} is missing")]);
    backup.set_retention(0).await;
    wait_until(async || backup.list_paths("gaps").await.is_empty()).await;
}
