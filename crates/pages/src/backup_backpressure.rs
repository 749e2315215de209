//! Delays a large commit that would make its shard drop the backup's queue, until the archiver has freed room.
//!
//! The delay is bounded and never fails the commit. An archiver that makes no progress delays no further commit.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use quirelog_format::{DatabaseState, WriteSet, WrittenPages};
use quirelog_protocol::shard::{ArchiveQuery, MAX_QUEUE_BYTES, Query, Reply};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use crate::session::PageSession;

/// A commit that writes fewer bytes of pages sends no query and never waits.
const MIN_DELAYED_BYTES: u64 = 1 << 20;
const MAX_DELAY: Duration = Duration::from_secs(4);
const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// One part in this of the budget is left to small steps, maintenance and other processes.
const MARGIN_DIVISOR: u64 = 4;
/// An upload frees too little to wait for if the backup holds less than one part in this of the budget.
const MIN_BACKUP_SHARE_DIVISOR: u64 = 8;

/// One process's large commits in one shard.
#[derive(Default)]
pub(crate) struct BackupBackpressure {
    /// Held by the commit that polls the shard, so that commits proceed in order of arrival.
    poll_lock: Mutex<()>,
    /// The bytes of the commits that have proceeded and not yet ended.
    reserved_bytes: AtomicU64,
    /// The queue's `start_position` at the last poll, and at the last expiry of `MAX_DELAY`.
    polled_position: AtomicU64,
    stalled_position: AtomicU64,
}

/// Drop it after the commit.
pub(crate) struct CapacityReservation<'a> {
    room: &'a BackupBackpressure,
    size_bytes: u64,
}

impl Drop for CapacityReservation<'_> {
    fn drop(&mut self) {
        self.room.reserved_bytes.fetch_sub(self.size_bytes, Ordering::Relaxed);
    }
}

/// Returns the bytes of the pages of `write_set`, if its commit may have to wait. Pages for bulk storage take no room.
pub(crate) fn find_delayed_bytes(session: &PageSession, base: &DatabaseState, write_set: &WriteSet) -> Option<u64> {
    let page_count = match &write_set.pages {
        WrittenPages::Memory(writes) => writes.len() as u64,
        WrittenPages::Spilled(pages) => pages.page_count().into(),
    };
    let size_bytes = page_count * u64::from(write_set.page_size);
    let is_hot = || {
        let usage = session.get_account(base).get_usage();
        size_bytes <= usage.promotion_threshold_bytes.max(usage.max_hot_database_bytes)
    };
    (size_bytes >= MIN_DELAYED_BYTES && is_hot()).then_some(size_bytes)
}

impl BackupBackpressure {
    pub async fn reserve_capacity(
        &self,
        session: &PageSession,
        base: &DatabaseState,
        size_bytes: u64,
    ) -> CapacityReservation<'_> {
        let wait_for_capacity = async {
            let guard = self.poll_lock.lock().await;
            while self.needs_upload(session, base, size_bytes).await {
                sleep(POLL_INTERVAL).await;
            }
            guard
        };
        let guard = timeout(MAX_DELAY, wait_for_capacity).await;
        if guard.is_err() {
            self.stalled_position.store(self.polled_position.load(Ordering::Relaxed), Ordering::Relaxed);
        }
        self.reserved_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        CapacityReservation { room: self, size_bytes }
    }

    /// Returns `false` if a query fails, or if the backup is off, in a gap or stalled.
    async fn needs_upload(&self, session: &PageSession, base: &DatabaseState, size_bytes: u64) -> bool {
        // Read before the queries, so that a commit that ends meanwhile is counted at least once.
        let added_bytes = self.reserved_bytes.load(Ordering::Relaxed) + size_bytes;
        let (store, shard) = (&session.services.store, session.shard());
        let replies = tokio::join!(
            store.query(shard, Query::Archive(ArchiveQuery::GetStatus)),
            store.query(shard, Query::GetUsage)
        );
        let (Ok(Reply::ArchiveStatus(status)), Ok(Reply::Usage(usage))) = replies else { return false };
        self.polled_position.store(status.start_position, Ordering::Relaxed);
        let queue_bytes = status.end_position - status.start_position;
        if status.lacks_base
            || queue_bytes == 0
            || status.start_position == self.stalled_position.load(Ordering::Relaxed)
        {
            return false;
        }
        let (budget_bytes, used_bytes) = (usage.hot_budget_bytes, usage.hot_bytes + queue_bytes);
        // The account's use omits what only the backup keeps.
        let backup_bytes = used_bytes.saturating_sub(session.get_account(base).get_usage().hot_bytes);
        queue_bytes > MAX_QUEUE_BYTES / 2
            || (used_bytes + added_bytes > budget_bytes - budget_bytes / MARGIN_DIVISOR
                && backup_bytes >= budget_bytes / MIN_BACKUP_SHARE_DIVISOR)
    }
}
