//! Completes the local copy of sessions that keep missing bulk pages, by downloading their packs in the background.
//!
//! Filling uses only free room in the disk cache, so it never evicts a block in use, and `FillRate` paces it. The pack
//! with the most misses per absent byte goes first, from its highest pages, which hold the newest rows.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use quirelog_format::{PackIndex, PageNumber};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use super::fill_rate::FillRate;
use super::pack::Pack;
use super::{PackSet, ReadConfig};
use crate::bulk::Priority;
use crate::cache::DiskCache;
use crate::task::{TaskHandle, spawn_cancellable};

const MAX_CONCURRENT_REQUESTS: usize = 4;
/// A request is worth this long at the current rate, so that many processes at a low rate cause no bursts.
const REQUEST_INTERVAL: Duration = Duration::from_millis(125);
const MIN_REQUEST_BYTES: u64 = 128 << 10;
/// After a failover, the steps that queued for a session miss enough pages at once. They commit within this time.
const START_DELAY: Duration = Duration::from_secs(2);
/// An offloaded session needs this many times the misses. One step has about 30, and most wakes are for one step.
const OFFLOADED_MISS_FACTOR: u64 = 8;
const START_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// One session's claim on the filler. Dropping it ends the filling of that session.
#[derive(Default)]
pub struct FillRequest(Arc<Mutex<SessionProgress>>);

#[derive(Default)]
struct SessionProgress {
    miss_count: u64,
    /// Set while the filler lists the session.
    start_at: Option<Instant>,
    /// The incomplete packs, oldest first. They stay open while the session is out of memory.
    packs: Vec<PackProgress>,
}

struct PackProgress {
    pack: Arc<Pack>,
    /// The blocks from this one on have been requested.
    end_block_index: u32,
}

/// The state that the sessions of a process share with its fill tasks.
pub(super) struct Filler {
    pub rate: Mutex<FillRate>,
    disk: Arc<DiskCache>,
    max_request_bytes: u64,
    sessions: Mutex<Vec<Weak<Mutex<SessionProgress>>>>,
    has_work: Notify,
    /// The earliest start of the next request. A task holds the lock while it chooses one.
    next_request_at: tokio::sync::Mutex<Instant>,
}

impl PackSet {
    /// Notes that a reader waits for the pages `numbers`. Enough such misses in bulk storage start filling the set.
    pub fn record_misses(&self, request: &FillRequest, numbers: &[PageNumber]) {
        let shared = &self.0.store.0;
        let Some(filler) = shared.filler.as_ref().filter(|filler| filler.disk.has_capacity(MIN_REQUEST_BYTES)) else {
            return;
        };
        let miss_count @ 1.. = numbers.iter().filter(|number| self.needs_bulk_read(**number)).count() as u64 else {
            return;
        };
        let mut session = request.0.lock();
        session.miss_count += miss_count;
        let factor = if self.manifest().has_cold_packs() { OFFLOADED_MISS_FACTOR } else { 1 };
        if session.miss_count < factor * shared.config.fill_min_miss_count {
            return;
        }
        for pack in self.0.packs.iter().filter(|pack| pack.count_uncached_bulk_bytes() > 0) {
            if session.packs.iter().all(|known| known.pack.info.id != pack.info.id) {
                session.packs.push(PackProgress { pack: pack.clone(), end_block_index: u32::MAX });
            }
        }
        if session.start_at.is_none() {
            session.start_at = Some(Instant::now() + START_DELAY);
            drop(session);
            filler.sessions.lock().push(Arc::downgrade(&request.0));
            filler.has_work.notify_one();
        }
    }
}

/// The blocks of one request.
struct Download {
    session: Weak<Mutex<SessionProgress>>,
    pack: Arc<Pack>,
    index: Arc<PackIndex>,
    blocks: Range<u32>,
}

impl Filler {
    /// Dropping the task's handle stops the filler.
    pub fn start(disk: Arc<DiskCache>, config: &ReadConfig) -> (Arc<Self>, TaskHandle<()>) {
        let filler = Arc::new(Self {
            rate: Mutex::new(FillRate::new(config.fill_cluster_bytes_per_s, Instant::now())),
            disk,
            max_request_bytes: config.scan_request_bytes.into(),
            sessions: Mutex::default(),
            has_work: Notify::new(),
            next_request_at: Instant::now().into(),
        });
        let workers: Vec<_> = (0..MAX_CONCURRENT_REQUESTS).map(|_| filler.clone().run_downloads()).collect();
        let task = spawn_cancellable(async move {
            futures::future::join_all(workers).await;
            Ok(())
        });
        (filler, task)
    }

    async fn run_downloads(self: Arc<Self>) {
        self.disk.wait_until_loaded().await;
        loop {
            let Download { session, pack, index, blocks } = self.wait_for_download().await;
            // A disk that is slow, or that loses writes, must not keep bulk storage busy either.
            let result = pack.save_blocks(&index, blocks, Priority::Prefetch).await;
            if !matches!(result, Ok(true)) {
                tracing::debug!(pack = %pack.info.id, ?result, "stopped filling a session");
                self.rate.lock().record_failure();
                session.upgrade().inspect(|session| session.lock().stop_filling());
            }
        }
    }

    async fn wait_for_download(&self) -> Download {
        let mut next_request_at = self.next_request_at.lock().await;
        sleep_until(*next_request_at).await;
        loop {
            let Some((session, pack)) = self.choose_pack() else {
                let is_idle = self.sessions.lock().is_empty();
                if is_idle {
                    self.has_work.notified().await
                } else {
                    sleep(START_POLL_INTERVAL).await
                }
                continue;
            };
            let index = pack.load_index().await;
            let bytes_per_s = self.rate.lock().update_bytes_per_s(Instant::now());
            metrics::gauge!("quirelog_fill_limit_bytes_per_second").set(bytes_per_s);
            let request_bytes = (bytes_per_s * REQUEST_INTERVAL.as_secs_f64()) as u64;
            let request_bytes = request_bytes.max(MIN_REQUEST_BYTES).min(self.max_request_bytes);
            let Some(progress) = session.upgrade() else { continue };
            let Ok(index) = index else {
                progress.lock().stop_filling();
                continue;
            };
            let Some(blocks) = progress.lock().take_blocks(&pack, &index, request_bytes) else { continue };
            let range = index.get_byte_range(blocks.clone());
            *next_request_at = Instant::now() + Duration::from_secs_f64((range.end - range.start) as f64 / bytes_per_s);
            return Download { session, pack, index, blocks };
        }
    }

    /// Also unregisters the sessions that have nothing left to fill, which is all of them if the disk cache is full.
    fn choose_pack(&self) -> Option<(Weak<Mutex<SessionProgress>>, Arc<Pack>)> {
        let has_capacity = self.disk.has_capacity(self.max_request_bytes);
        let mut best = None;
        let mut backlog_bytes = 0;
        self.sessions.lock().retain(|weak_session| {
            let Some(session) = weak_session.upgrade() else { return false };
            let mut session = session.lock();
            let get_absent_bytes = |progress: &PackProgress| progress.pack.count_uncached_bulk_bytes();
            session
                .packs
                .retain(|progress| has_capacity && !progress.pack.is_removed() && get_absent_bytes(progress) > 0);
            let session_bytes: u64 = session.packs.iter().map(get_absent_bytes).sum();
            backlog_bytes += session_bytes;
            let has_started = session.start_at <= Some(Instant::now());
            for progress in session.packs.iter().filter(|progress| has_started && progress.end_block_index > 0) {
                let score = session.miss_count as f64 / session_bytes.max(1) as f64
                    + progress.pack.miss_count.load(Relaxed) as f64 / get_absent_bytes(progress).max(1) as f64;
                if best.as_ref().is_none_or(|(best_score, _)| score >= *best_score) {
                    best = Some((score, (weak_session.clone(), progress.pack.clone())));
                }
            }
            // A block that is lost after its request is left to the next miss, which starts another pass.
            if session.packs.iter().all(|progress| progress.end_block_index == 0) {
                (session.packs, session.start_at) = (Vec::new(), None);
            }
            session.start_at.is_some()
        });
        metrics::gauge!("quirelog_fill_backlog_bytes").set(backlog_bytes as f64);
        best.map(|(_, choice)| choice)
    }
}

impl SessionProgress {
    /// The session needs new misses to start again.
    fn stop_filling(&mut self) {
        (self.miss_count, self.packs) = (0, Vec::new());
    }

    /// Returns the highest blocks of `pack` that were not yet requested, about `request_bytes` of them. The first and
    /// the last are absent.
    fn take_blocks(&mut self, pack: &Pack, index: &PackIndex, request_bytes: u64) -> Option<Range<u32>> {
        let progress = self.packs.iter_mut().find(|progress| progress.pack.info.id == pack.info.id)?;
        let end_block_index = std::mem::take(&mut progress.end_block_index).min(index.block_count());
        let blocks = pack.find_absent_blocks(index, end_block_index, request_bytes)?;
        progress.end_block_index = blocks.start;
        Some(blocks)
    }
}
