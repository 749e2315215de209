//! A restore by time has no step from after an outage, although a cut from before it is marked only afterwards.

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::try_join_all;
use quirelog::server::Clock;
use quirelog_backup::{Bucket, CutClock, RestorePlan, submit_command};
use quirelog_format::ShardId;
use quirelog_protocol::control::{ControlReply, ControlRequest, NodeId};
use quirelog_protocol::shard::{ArchiveCommand, ArchiveQuery, Command, Cut, Query, Reply};
use quirelog_protocol::{Store, StoreFuture};
use quirelog_state::MemoryStore;
use serde_json::Value;

use crate::backup_fixture::{BackupCluster, LIST_SQL};
use crate::commit_times::{mark_cut, resume_cuts};

const OUTAGE_MS: u64 = 20_000;
const ANNOUNCEMENT_DELAY_MS: u64 = 2_100;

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
    let read_time_ms = || ready(backup.cluster.clock.read_checked_ms());
    try_join_all(list_shards(store).map(|shard| cuts.order_shards(backup.shard, shard, read_time_ms))).await.unwrap();
    for shard in list_shards(store) {
        assert_eq!(fetch_marked_cut(store, shard).await.number, cut.number);
    }
    assert_eq!(list_restored_values(backup, cut.time_ms + 900).await, "1");
}

#[tokio::test(start_paused = true)]
async fn process_with_a_fast_clock_leaves_the_mark_to_the_creator_of_the_cut() {
    let store = Arc::new(MemoryStore::new(MemoryStore::DEFAULT_SETTINGS));
    let (cuts, cut) = (CutClock::new(store.clone(), 1), Cut { number: 1, time_ms: 10_000 });
    submit_to_all_shards(&store, ArchiveCommand::AnnounceCut(cut)).await;
    let submit_mark = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        submit_to_all_shards(&store, ArchiveCommand::MarkCut(cut)).await;
    };
    let (result, ()) = tokio::join!(cuts.order_shards(ShardId(0), ShardId(0), || ready(14_000)), submit_mark);
    result.unwrap();
    assert_eq!(fetch_marked_cut(&store, ShardId(0)).await, cut);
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

/// Blocks the thread during each announcement, as a pause of the process does.
struct PausingStore(Arc<MemoryStore>);

impl Store for PausingStore {
    fn submit(&self, shard: ShardId, command: Command) -> StoreFuture<Reply> {
        let is_announcement = matches!(command, Command::Archive(ArchiveCommand::AnnounceCut(_)));
        let reply = self.0.submit(shard, command);
        if is_announcement {
            std::thread::sleep(Duration::from_millis(ANNOUNCEMENT_DELAY_MS));
        }
        reply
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

#[tokio::test]
async fn mark_has_the_time_after_a_pause_during_its_announcement() {
    let store = Arc::new(MemoryStore::new(MemoryStore::DEFAULT_SETTINGS));
    let (cuts, cut) = (CutClock::new(Arc::new(PausingStore(store.clone())), 1), Cut { number: 1, time_ms: 10_000 });
    submit_to_all_shards(&store, ArchiveCommand::AnnounceCut(cut)).await;
    cuts.order_shards(ShardId(0), ShardId(0), || ready(cut.time_ms)).await.unwrap();
    let marked = fetch_marked_cut(&store, ShardId(0)).await;
    assert!(marked.time_ms >= cut.time_ms + ANNOUNCEMENT_DELAY_MS && marked.time_ms.is_multiple_of(2), "{marked:?}");
}

/// See journal/bug-late-mark-restores-later-steps.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the restore has a step from after the outage")]
async fn mark_that_is_delayed_in_transit_adds_no_step_to_an_earlier_time() {
    let (backup, cut) = commit_around_outage().await;
    submit_to_all_shards(&backup.cluster.store, ArchiveCommand::MarkCut(cut)).await;
    let values = list_restored_values(backup, cut.time_ms + 900).await;
    assert_eq!(values, "1", "the restore has a step from after the outage");
}
