//! How long the archiver leaves a slow bucket to promotions.

use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use quirelog_backup::{Archiver, Bucket, ShardArchive, submit_command};
use quirelog_format::ShardId;
use quirelog_protocol::control::{ControlReply, ControlRequest, NodeId};
use quirelog_protocol::shard::{ArchiveCommand, ArchiveStatus, Command, Cut, Query, Reply};
use quirelog_protocol::{Store, StoreFuture};
use quirelog_state::MemoryStore;
use tokio::time::Instant;

const SHARD: ShardId = ShardId(0);
/// Longer than the archiver's interval, and shorter than the timeout of a first attempt.
const PUT_TIME: Duration = Duration::from_millis(3_800);

/// Reports a promotion backlog. From `upload_end` on, `edit_status` also changes the status.
struct BacklogStore {
    store: MemoryStore,
    upload_end: Instant,
    edit_status: fn(&mut ArchiveStatus),
}

impl Store for BacklogStore {
    fn submit(&self, shard: ShardId, command: Command) -> StoreFuture<Reply> {
        self.store.submit(shard, command)
    }

    fn query(&self, shard: ShardId, query: Query) -> StoreFuture<Reply> {
        let (has_uploaded, edit_status) = (Instant::now() >= self.upload_end, self.edit_status);
        Box::pin(self.store.query(shard, query).map_ok(move |mut reply| {
            if let Reply::ArchiveStatus(status) = &mut reply {
                status.promotion_backlog_bytes = 1 << 20;
                if has_uploaded {
                    edit_status(status);
                }
            }
            reply
        }))
    }

    fn call_control(&self, request: ControlRequest) -> StoreFuture<ControlReply> {
        self.store.call_control(request)
    }

    fn fetch_map_version(&self, node: NodeId, address: String) -> StoreFuture<u64> {
        self.store.fetch_map_version(node, address)
    }
}

/// Returns the time from the end of a slow upload to the archiver's next poll.
async fn measure_pause(edit_status: fn(&mut ArchiveStatus)) -> Duration {
    let settings = MemoryStore::DEFAULT_SETTINGS;
    let upload_end = Instant::now() + PUT_TIME;
    let store = Arc::new(BacklogStore { store: MemoryStore::new(settings), upload_end, edit_status });
    let bulk = Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default()));
    let archive = ShardArchive::new(Bucket::new(bulk.clone()), settings.cluster_id, SHARD);
    let archiver = Archiver::new(store.clone(), archive, Duration::from_secs(3));
    submit_command(&*store, SHARD, ArchiveCommand::Configure { retention_ms: 86_400_000, time_ms: 1 }).await.unwrap();
    archiver.archive_events().await.unwrap();
    let cut = Cut { number: 2, time_ms: 2 };
    for command in [ArchiveCommand::AnnounceCut(cut), ArchiveCommand::MarkCut(cut)] {
        submit_command(&*store, SHARD, command).await.unwrap();
    }
    bulk.config_mut(|config| config.wait_put_per_call = PUT_TIME);
    let started_at = Instant::now();
    archiver.archive_events().await.unwrap().saturating_sub(started_at.elapsed())
}

#[tokio::test(start_paused = true)]
async fn pause_after_a_slow_upload_is_short() {
    let pause = measure_pause(|_| {}).await;
    assert!((Duration::from_secs(1)..Duration::from_secs(10)).contains(&pause), "{pause:?}");
}

#[tokio::test(start_paused = true)]
async fn archiver_does_not_pause_once_the_promotions_have_caught_up() {
    assert_eq!(measure_pause(|status| status.promotion_backlog_bytes = 0).await, Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn archiver_does_not_pause_while_its_queue_may_overflow() {
    assert_eq!(measure_pause(|status| status.end_position += 60 << 20).await, Duration::ZERO);
}
