//! The process-wide budget for tails in memory. The step path only updates a counter.
//!
//! Above the limit, a background sweep checkpoints sessions. Checkpoints load the store, so it starts few at a time, and
//! the page cache lends up to two thirds of its memory meanwhile. Beyond that, sessions are evicted. Tails and cache
//! together stay within the sum of their limits. journal/serving-memory.md has the measurements.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use quirelog_protocol::shard::Ownership;
use tokio::sync::Notify;
use tokio::task::AbortHandle;

use crate::PagesConfig;
use crate::open_pacer::OpenPacer;
use crate::read::PackStore;
use crate::session::PageSession;

const SWEEP_INTERVAL: Duration = Duration::from_millis(10);
/// Sessions that are compared to choose one.
const SAMPLE_COUNT: usize = 32;
const RECLAIMS_PER_YIELD: usize = 8;

pub(crate) struct MemoryBudget {
    accounting: Arc<Accounting>,
    sweep_task: AbortHandle,
}

pub(crate) struct MemoryCharge {
    accounting: Arc<Accounting>,
    size_bytes: u64,
}

struct Accounting {
    limit_bytes: u64,
    borrowable_bytes: u64,
    used_bytes: AtomicU64,
    over_limit: Notify,
    /// The sessions whose tail is in memory.
    sessions: Mutex<BTreeMap<Ownership, Weak<PageSession>>>,
}

impl MemoryBudget {
    pub fn start(config: &PagesConfig, pack_store: PackStore, open_pacer: Arc<OpenPacer>) -> Self {
        let accounting = Arc::new(Accounting {
            limit_bytes: config.tail_memory_bytes,
            borrowable_bytes: config.read.memory_cache_bytes / 3 * 2,
            used_bytes: AtomicU64::new(0),
            over_limit: Notify::new(),
            sessions: Mutex::default(),
        });
        let sweeper = Sweeper {
            accounting: accounting.clone(),
            pack_store,
            open_pacer,
            cache_limit_bytes: config.read.memory_cache_bytes,
            max_checkpoint_count: config.hot_job_count as u64,
            cursor: None,
            checkpoints: Vec::new(),
        };
        Self { sweep_task: tokio::spawn(sweeper.run()).abort_handle(), accounting }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.accounting.used_bytes.load(Ordering::Relaxed)
    }

    /// Replaces a session's charge of `*charged_bytes` with `size_bytes`.
    pub fn update_charge(&self, charged_bytes: &mut u64, size_bytes: u64) {
        self.accounting.update_charge(charged_bytes, size_bytes);
    }

    /// Charges `size_bytes` of a tail that is not a session's own, until the result is dropped.
    pub fn create_charge(&self, size_bytes: u64) -> MemoryCharge {
        let mut charge = MemoryCharge { accounting: self.accounting.clone(), size_bytes: 0 };
        self.update_charge(&mut charge.size_bytes, size_bytes);
        charge
    }

    /// Whether the tails exceed their limit and all that they may borrow.
    pub fn is_exhausted(&self) -> bool {
        self.accounting.get_excess_bytes() > self.accounting.borrowable_bytes
    }

    pub fn register_session(&self, session: &Arc<PageSession>) {
        self.accounting.sessions.lock().insert(session.ownership, Arc::downgrade(session));
    }

    pub fn unregister_session(&self, ownership: Ownership) {
        self.accounting.sessions.lock().remove(&ownership);
    }
}

impl Drop for MemoryBudget {
    fn drop(&mut self) {
        self.sweep_task.abort();
    }
}

impl Drop for MemoryCharge {
    fn drop(&mut self) {
        self.accounting.update_charge(&mut self.size_bytes, 0);
    }
}

impl Accounting {
    fn update_charge(&self, charged_bytes: &mut u64, size_bytes: u64) {
        let difference = size_bytes.wrapping_sub(std::mem::replace(charged_bytes, size_bytes));
        if difference == 0 {
            return;
        }
        let previous_bytes = self.used_bytes.fetch_add(difference, Ordering::Relaxed);
        let limit_bytes = self.limit_bytes;
        if previous_bytes <= limit_bytes && previous_bytes.wrapping_add(difference) > limit_bytes {
            self.over_limit.notify_one();
        }
    }

    fn get_excess_bytes(&self) -> u64 {
        self.used_bytes.load(Ordering::Relaxed).saturating_sub(self.limit_bytes)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct ReclaimMethods {
    pub may_checkpoint: bool,
    pub may_evict: bool,
}

struct Sweeper {
    accounting: Arc<Accounting>,
    pack_store: PackStore,
    open_pacer: Arc<OpenPacer>,
    cache_limit_bytes: u64,
    max_checkpoint_count: u64,
    cursor: Option<Ownership>,
    /// Those that this sweep requested and that have not ended, with the bytes that each will free.
    checkpoints: Vec<(Weak<PageSession>, u64)>,
}

impl Sweeper {
    async fn run(mut self) {
        loop {
            let excess_bytes = self.accounting.get_excess_bytes();
            let borrowed_bytes = excess_bytes.min(self.accounting.borrowable_bytes);
            self.pack_store.set_memory_cache_capacity(self.cache_limit_bytes - borrowed_bytes);
            self.free_sessions().await;
            match excess_bytes {
                0 => self.accounting.over_limit.notified().await,
                _ => tokio::time::sleep(SWEEP_INTERVAL).await,
            }
        }
    }

    async fn free_sessions(&mut self) {
        self.checkpoints.retain(|(session, _)| session.upgrade().is_some_and(|session| session.is_freeing_memory()));
        let session_count = self.accounting.sessions.lock().len();
        for reclaim_count in 1..=session_count {
            let (excess_bytes, borrowable_bytes) =
                (self.accounting.get_excess_bytes(), self.accounting.borrowable_bytes);
            let pending_bytes: u64 = self.checkpoints.iter().map(|(_, size_bytes)| size_bytes).sum();
            let checkpoint_limit =
                (1 + self.max_checkpoint_count * excess_bytes / borrowable_bytes.max(1)).min(self.max_checkpoint_count);
            // The opens of a failover go first.
            let may_checkpoint = excess_bytes > pending_bytes
                && (self.checkpoints.len() as u64) < checkpoint_limit
                && !self.open_pacer.has_waiters();
            // A reload delays a step, so nothing is evicted while the cache can lend its memory instead.
            let methods = ReclaimMethods { may_checkpoint, may_evict: excess_bytes > borrowable_bytes };
            if !methods.may_checkpoint && !methods.may_evict {
                return;
            }
            let Some(session) = self.choose_session(methods) else { return };
            if let Some(size_bytes) = session.free_memory(methods) {
                self.checkpoints.push((Arc::downgrade(&session), size_bytes));
            }
            if reclaim_count.is_multiple_of(RECLAIMS_PER_YIELD) {
                tokio::task::yield_now().await;
            }
        }
    }

    /// Returns the best of the next sessions in a circular order.
    fn choose_session(&mut self, methods: ReclaimMethods) -> Option<Arc<PageSession>> {
        let mut samples = Vec::with_capacity(SAMPLE_COUNT);
        let sessions = self.accounting.sessions.lock();
        let after_cursor = sessions.range((self.cursor.map_or(Unbounded, Excluded), Unbounded));
        for (ownership, session) in after_cursor.chain(sessions.iter()).take(SAMPLE_COUNT.min(sessions.len())) {
            self.cursor = Some(*ownership);
            samples.extend(session.upgrade());
        }
        drop(sessions);
        let scores = samples.into_iter().filter_map(|session| Some((session.score_for_sweep(methods)?, session)));
        scores.max_by_key(|(score, _)| *score).map(|(_, session)| session)
    }
}
