//! Keeps commits from overflowing a shard's backup queue while its uploads proceed. See journal/backup-backpressure.md.
//!
//! The throttle starts at half of the backup's room, so it does not stop a burst that is larger than the other half. A
//! commit that is large for its shard therefore reserves room first. It waits only while the queue's start moves, and never
//! fails. The first waiting commit polls the shard, and later ones that have room pass it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use quirelog_format::ShardId;
use quirelog_protocol::Store;
use quirelog_protocol::shard::{ArchiveQuery, ArchiveStatus, Query, Reply};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

/// No commit waits longer for the backup, so that its request does not time out.
pub(crate) const MAX_WAIT: Duration = Duration::from_secs(16);
/// The bucket counts as failing once commits have waited this long without an upload.
const STALL_TIMEOUT: Duration = Duration::from_secs(4);
/// After a stall that ended in a gap, no commit waits for this long, unless a new base is complete.
const STALL_BACKOFF: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A commit is large from this size, if it also exceeds one part in `LARGE_COMMIT_DIVISOR` of the free hot budget.
const MIN_LARGE_COMMIT_BYTES: u64 = 64 << 10;
const LARGE_COMMIT_DIVISOR: u64 = 2048;
/// A process's commits in progress take at most one part in this of the room. A record is stored in the queue and in its
/// tail, a checkpoint can follow it, and other processes see the same room.
const ROOM_DIVISOR: u64 = 8;
/// The commits that pass a waiting one take at most one part in this of the largest room during its wait.
const PASSING_DIVISOR: u64 = 4;

pub(crate) struct BackupRoom {
    store: Arc<dyn Store>,
    shard: ShardId,
    large_commit_bytes: AtomicU64,
    /// Of the commits in progress that have held `turn`.
    reserved_bytes: Arc<AtomicU64>,
    /// Of those that have passed its holder.
    passed_bytes: Arc<AtomicU64>,
    /// What further commits may add to `passed_bytes` until the next poll.
    passing_allowance_bytes: watch::Sender<u64>,
    /// The lock is fair.
    turn: tokio::sync::Mutex<()>,
    upload_wait: parking_lot::Mutex<Option<UploadWait>>,
}

/// Commits have waited since `started_at` for the queue's start to leave `position`.
struct UploadWait {
    position: u64,
    started_at: Instant,
    is_stalled: bool,
}

/// Keep it until the shard has the commit.
pub(crate) struct RoomReservation {
    size_bytes: u64,
    reserved_bytes: Arc<AtomicU64>,
}

impl RoomReservation {
    fn new(size_bytes: u64, reserved_bytes: &Arc<AtomicU64>) -> Self {
        reserved_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        Self { size_bytes, reserved_bytes: reserved_bytes.clone() }
    }
}

impl Drop for RoomReservation {
    fn drop(&mut self) {
        self.reserved_bytes.fetch_sub(self.size_bytes, Ordering::Relaxed);
    }
}

impl BackupRoom {
    pub fn new(store: Arc<dyn Store>, shard: ShardId) -> Self {
        let (reserved_bytes, passed_bytes, passing_allowance_bytes, turn, upload_wait) = Default::default();
        let large_commit_bytes = MIN_LARGE_COMMIT_BYTES.into();
        Self {
            store,
            shard,
            large_commit_bytes,
            reserved_bytes,
            passed_bytes,
            passing_allowance_bytes,
            turn,
            upload_wait,
        }
    }

    pub fn set_free_bytes(&self, free_bytes: u64) {
        self.large_commit_bytes
            .store((free_bytes / LARGE_COMMIT_DIVISOR).max(MIN_LARGE_COMMIT_BYTES), Ordering::Relaxed);
    }

    pub fn is_large_commit(&self, size_bytes: u64) -> bool {
        size_bytes >= self.large_commit_bytes.load(Ordering::Relaxed)
    }

    /// Returns `None` if the commit is not large, if the backup is off, or at `deadline`.
    pub async fn reserve_room(&self, size_bytes: u64, deadline: Instant) -> Option<RoomReservation> {
        if !self.is_large_commit(size_bytes) {
            return None;
        }
        let reserve = async {
            let _turn = tokio::select! {
                biased;
                turn = self.turn.lock() => turn,
                reservation = self.pass_waiting_commit(size_bytes) => return reservation,
            };
            self.wait_for_room(size_bytes).await?;
            Some(RoomReservation::new(size_bytes, &self.reserved_bytes))
        };
        tokio::time::timeout_at(deadline, reserve).await.ok()?
    }

    async fn pass_waiting_commit(&self, size_bytes: u64) -> Option<RoomReservation> {
        let (mut receiver, mut reservation) = (self.passing_allowance_bytes.subscribe(), None);
        while reservation.is_none() {
            receiver.wait_for(|allowance_bytes| *allowance_bytes >= size_bytes).await.ok()?;
            // A smaller allowance wakes no other commit.
            self.passing_allowance_bytes.send_if_modified(|allowance_bytes| {
                if *allowance_bytes >= size_bytes {
                    *allowance_bytes -= size_bytes;
                    reservation = Some(RoomReservation::new(size_bytes, &self.passed_bytes));
                }
                false
            });
        }
        reservation
    }

    async fn wait_for_room(&self, size_bytes: u64) -> Option<()> {
        // Once the events before this are uploaded, the backup holds nothing of the earlier holders of `turn`. Passing commits do
        // not move it, so they cannot starve this one.
        let mut drained_position = None;
        let mut protected_bytes = 0;
        loop {
            self.passing_allowance_bytes.send_if_modified(|allowance_bytes| {
                *allowance_bytes = 0;
                false
            });
            // A commit that ends after this is counted twice, and none is missed.
            let reserved_bytes = self.reserved_bytes.load(Ordering::Relaxed);
            let pending_bytes = reserved_bytes + self.passed_bytes.load(Ordering::Relaxed);
            let (status, usage) = tokio::join!(self.fetch_status(), self.query_shard(Query::GetUsage));
            let (status, Reply::Usage(usage)) = (status?, usage?) else { return None };
            let used_bytes = usage.hot_bytes + (status.end_position - status.start_position);
            let is_drained =
                reserved_bytes == 0 && status.start_position >= *drained_position.get_or_insert(status.end_position);
            let room_bytes = usage.hot_budget_bytes.saturating_sub(used_bytes);
            let has_room = (pending_bytes + size_bytes) * ROOM_DIVISOR <= room_bytes;
            if has_room || is_drained || self.is_stalled(&status) {
                return Some(());
            }
            protected_bytes = (room_bytes - room_bytes / PASSING_DIVISOR).max(protected_bytes);
            // A record is stored twice.
            let allowance_bytes = room_bytes.saturating_sub(protected_bytes) / 2;
            self.passing_allowance_bytes.send_replace(allowance_bytes.saturating_sub(pending_bytes));
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns once the queue's start has not moved for `STALL_TIMEOUT`, or the shard does not answer.
    pub async fn wait_for_stall(&self) {
        while self.fetch_status().await.is_some_and(|status| !self.is_stalled(&status)) {
            sleep(STALL_TIMEOUT / 4).await;
        }
    }

    fn is_stalled(&self, status: &ArchiveStatus) -> bool {
        let mut upload_wait = self.upload_wait.lock();
        // A shard that drops its queue moves the start too.
        let may_be_gap =
            |wait: &UploadWait| wait.is_stalled && status.lacks_base && wait.started_at.elapsed() < STALL_BACKOFF;
        upload_wait.take_if(|wait| wait.position != status.start_position && !may_be_gap(wait));
        let wait = upload_wait.get_or_insert_with(|| UploadWait {
            position: status.start_position,
            started_at: Instant::now(),
            is_stalled: false,
        });
        wait.is_stalled = wait.started_at.elapsed() >= STALL_TIMEOUT;
        wait.is_stalled
    }

    /// Returns `None` if the backup is off.
    async fn fetch_status(&self) -> Option<ArchiveStatus> {
        match self.query_shard(Query::Archive(ArchiveQuery::GetStatus)).await? {
            Reply::ArchiveStatus(status) if status.retention_ms > 0 => Some(*status),
            _ => None,
        }
    }

    async fn query_shard(&self, query: Query) -> Option<Reply> {
        timeout(STALL_TIMEOUT, self.store.query(self.shard, query)).await.ok()?.ok()
    }
}
