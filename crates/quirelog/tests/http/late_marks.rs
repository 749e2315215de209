//! A restore by time has no step that began later, however late a cut is marked.

use std::collections::BTreeSet;
use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use quirelog::server::Clock;
use quirelog_backup::{Bucket, CutClock, RestorePlan, submit_command};
use quirelog_engine::clock::format_time;
use quirelog_format::{ClusterId, SessionId, ShardId};
use quirelog_protocol::control::{ClusterSettings, ControlReply, ControlRequest, NodeId};
use quirelog_protocol::shard::{ArchiveCommand, ArchiveQuery, Command, Cut, Query, Reply};
use quirelog_protocol::{Store, StoreFuture};
use quirelog_state::MemoryStore;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::backup_fixture::{BackupCluster, LIST_SQL};
use crate::commit_times::{mark_cut, resume_cuts};

const OUTAGE_MS: u64 = 20_000;

fn list_shards(store: &MemoryStore) -> impl Iterator<Item = ShardId> + use<> {
    (0..store.get_settings().shard_count).map(ShardId)
}

async fn submit_to_all_shards(store: &MemoryStore, command: ArchiveCommand) {
    try_join_all(list_shards(store).map(|shard| submit_command(store, shard, command.clone()))).await.unwrap();
}

async fn fetch_marked_cut(store: &MemoryStore, shard: ShardId) -> Cut {
    match store.query(shard, Query::Archive(ArchiveQuery::GetCuts)).await {
        Ok(Reply::Cuts { marked, .. }) => marked,
        reply => panic!("{reply:?}"),
    }
}

/// Commits "1", announces the returned cut, and commits "2" after an outage. No further cut is created.
async fn commit_around_outage() -> (BackupCluster, Cut) {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.wait_for_backup().await;
    backup.stop_cuts().await;
    let time_ms = backup.take_time_ms().await;
    // The number exceeds that of any cut that is still in flight.
    let cut = Cut { number: time_ms + OUTAGE_MS / 2, time_ms };
    submit_to_all_shards(&backup.cluster.store, ArchiveCommand::AnnounceCut(cut)).await;
    backup.cluster.clock.offset_ms.fetch_add(OUTAGE_MS, Ordering::Relaxed);
    backup.insert_values(&["2"]).await;
    (backup, cut)
}

async fn list_restored_values(backup: BackupCluster, time_ms: u64) -> Value {
    resume_cuts(&backup).await;
    backup.restore_into_new_cluster(time_ms).await.api.query_value("a", LIST_SQL).await
}

#[tokio::test(flavor = "multi_thread")]
async fn message_after_an_outage_adds_no_step_to_an_earlier_time() {
    let (backup, cut) = commit_around_outage().await;
    let store = &backup.cluster.store;
    let cuts = CutClock::new(store.clone(), store.get_settings().shard_count);
    try_join_all(list_shards(store).map(|shard| cuts.order_shards(backup.shard, shard))).await.unwrap();
    for shard in list_shards(store) {
        assert_eq!(fetch_marked_cut(store, shard).await.number, cut.number);
    }
    assert_eq!(list_restored_values(backup, cut.time_ms + 900).await, "1");
}

#[tokio::test(flavor = "multi_thread")]
async fn late_mark_of_a_survivor_does_not_replace_the_cut_of_the_lost_history() {
    let backup = BackupCluster::start().await;
    let store = &backup.cluster.store;
    let survivor = store.copy_shard(backup.shard);
    backup.insert_values(&["lost"]).await;
    backup.wait_for_backup().await;
    let cut = fetch_marked_cut(store, backup.shard).await;
    backup.wait_for_backup().await;
    backup.stop_cuts().await;
    store.recover_shard(backup.shard, survivor);
    mark_cut(&backup, Cut { time_ms: backup.take_time_ms().await, ..cut }).await;
    resume_cuts(&backup).await;
    let (bucket, source) = (Bucket::new(backup.cluster.bulk.clone()), store.get_settings().cluster_id);
    let plan = RestorePlan::create(&bucket, source, Cut { time_ms: u64::MAX, ..cut }).await.unwrap();
    assert_eq!(plan.count_sessions(), 1);
}

/// Delays each command and each reply at random, so they also overtake each other.
struct DelayingStore(Arc<MemoryStore>, Mutex<StdRng>);

impl Store for DelayingStore {
    fn submit(&self, shard: ShardId, command: Command) -> StoreFuture<Reply> {
        let (store, mut generator) = (self.0.clone(), self.1.lock());
        let [command_delay, reply_delay] =
            [(); 2].map(|()| Duration::from_millis(generator.random_range(0..5u64).pow(3)));
        Box::pin(async move {
            sleep(command_delay).await;
            let reply = store.submit(shard, command).await;
            sleep(reply_delay).await;
            reply
        })
    }

    fn query(&self, shard: ShardId, query: Query) -> StoreFuture<Reply> {
        self.0.query(shard, query)
    }

    fn call_control(&self, request: ControlRequest) -> StoreFuture<ControlReply> {
        self.0.call_control(request)
    }

    fn fetch_map_version(&self, node: NodeId, address: String) -> StoreFuture<u64> {
        self.0.fetch_map_version(node, address)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn mark_that_is_delayed_in_transit_adds_no_step_to_an_earlier_time() {
    let (backup, cut) = commit_around_outage().await;
    submit_to_all_shards(&backup.cluster.store, ArchiveCommand::MarkCut(cut)).await;
    let values = list_restored_values(backup, cut.time_ms + 900).await;
    assert_eq!(values, "1", "the restore has a step from after the outage");
}

#[tokio::test(flavor = "multi_thread")]
async fn time_before_a_delete_that_overtook_a_mark_does_not_report_the_session_as_absent() {
    let (backup, cut) = commit_around_outage().await;
    backup.delete_session().await;
    submit_to_all_shards(&backup.cluster.store, ArchiveCommand::MarkCut(cut)).await;
    resume_cuts(&backup).await;
    assert_eq!(backup.list_values_at_time(cut.time_ms + 900).await, "1");
}

/// Returns the time of the restored cut, and the LSN of `a` in it.
async fn restore_lsn(backup: &BackupCluster, time_ms: u64) -> (u64, usize) {
    let plan = backup.plan_restore(time_ms).await.unwrap();
    assert!(plan.get_selecting_time_ms() <= time_ms);
    assert_eq!(backup.plan_restore(plan.get_selecting_time_ms()).await.unwrap().point, plan.point);
    let settings = ClusterSettings { cluster_id: ClusterId(2), ..backup.cluster.store.get_settings() };
    let target = MemoryStore::new(settings);
    plan.restore_cluster(&target, settings, &|_| {}).await.unwrap();
    match target.query(backup.shard, Query::GetSession(SessionId::new("a").unwrap())).await {
        Ok(Reply::Status(status)) => (plan.point.cut.time_ms, status.state.lsn.0 as usize),
        reply => panic!("{reply:?}"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_has_no_later_step_whatever_the_delays_of_the_commands() {
    let backup = BackupCluster::start().await;
    let (store, clock) = (&backup.cluster.store, &backup.cluster.clock);
    backup.insert_values(&["first"]).await;
    backup.stop_cuts().await;
    // Two processes create cuts, as during a handover, and a third sends messages.
    let create_cut_clock = |seed| {
        let store = DelayingStore(store.clone(), Mutex::new(StdRng::seed_from_u64(seed)));
        Arc::new(CutClock::new(Arc::new(store), 2))
    };
    let create_cuts = async |cuts: Arc<CutClock>| loop {
        let (statuses, clock) = (cuts.fetch_statuses().await, clock.clone());
        cuts.create_cut(&statuses, clock.read_checked_ms(), move || ready(clock.read_checked_ms())).await;
    };
    let order_shards = async |cuts: Arc<CutClock>| loop {
        cuts.order_shards(ShardId(1 - backup.shard.0), backup.shard).await.unwrap();
        sleep(Duration::from_millis(50)).await;
    };
    // The start and the end of each step after the first.
    let mut steps_ms = Vec::new();
    let commit_steps = async {
        let mut generator = StdRng::seed_from_u64(0);
        for _ in 0..150 {
            // Every command that is in flight takes that much longer.
            clock.offset_ms.fetch_add(if generator.random_bool(0.1) { OUTAGE_MS } else { 0 }, Ordering::Relaxed);
            let start_ms = backup.take_time_ms().await;
            backup.insert_values(&["next"]).await;
            steps_ms.push((start_ms, backup.take_time_ms().await));
        }
    };
    tokio::select! {
        () = commit_steps => {}
        _ = create_cuts(create_cut_clock(1)) => {}
        _ = create_cuts(create_cut_clock(2)) => {}
        _ = order_shards(create_cut_clock(3)) => {}
    }
    resume_cuts(&backup).await;

    let mut restored_lsns = BTreeSet::new();
    for (index, &(time_ms, _)) in steps_ms.iter().enumerate() {
        let (cut_ms, lsn) = restore_lsn(&backup, time_ms).await;
        assert!(lsn <= index + 1, "the restore to the time before LSN {} has LSN {lsn}", index + 2);
        let acknowledged_count = steps_ms.iter().filter(|(_, end_ms)| *end_ms < cut_ms).count();
        assert!(lsn > acknowledged_count, "the cut at {cut_ms} has LSN {lsn}, and lacks a step from before its time");
        restored_lsns.insert(lsn);
        let row_count =
            backup.query_past_value(json!({"at": format_time(time_ms)}), "SELECT count(*) FROM items").await;
        assert_eq!(row_count, index + 1);
    }
    assert!(restored_lsns.len() > 2, "the delayed cuts were not selected: {restored_lsns:?}");
}
