//! Loading a session's tail into memory, and evicting it under the same epoch.
//!
//! Only a session with no unacknowledged commit is evicted, so a reload always finds the owner's own last state.

use std::sync::Arc;

use quirelog_format::{PageNumber, Tier};
use quirelog_protocol::shard::{Query, Reply, SessionImage};

use super::{PageSession, State};
use crate::error::expect_reply;
use crate::maintenance::{record_page_usage, request_checkpoint};
use crate::memory::ReclaimMethods;
use crate::view::Snapshot;
use crate::{Error, OwnedSession, Result, View};

/// An estimate of what a snapshot occupies besides its pages and indexes.
const SNAPSHOT_OVERHEAD_BYTES: u64 = 1024;
/// The weight, in the memory sweep, of a session that was not used since the sweep's last visit.
const IDLE_SCORE_FACTOR: u64 = 4;
/// With a longer tail, the shard lists an open, offloaded session for a return even if colder ones must then leave.
const LIGHT_TAIL_BYTES: u64 = 64 << 10;

impl OwnedSession {
    /// Whether the session is offloaded, and has written little since.
    pub fn is_lightly_woken(&self) -> bool {
        let State { manifest, tail_bytes, .. } = &*self.0.state.lock();
        *tail_bytes < LIGHT_TAIL_BYTES
            && manifest.has_cold_packs()
            && manifest.packs.iter().all(|info| info.tier == Tier::Cold)
    }
}

#[derive(PartialEq)]
enum Reclaim {
    Checkpoint,
    Eviction,
}

impl PageSession {
    pub async fn get_view(self: &Arc<Self>) -> Result<View> {
        {
            let mut state = self.state.lock();
            state.was_used = true;
            if let Some(snapshot) = state.snapshot.as_ref().filter(|_| !state.is_publishing_commit) {
                return Ok(View(snapshot.clone()));
            }
        }
        Box::pin(self.load_view()).await
    }

    async fn load_view(self: &Arc<Self>) -> Result<View> {
        let _edit_guard = self.edit_lock.lock().await;
        {
            let state = self.state.lock();
            state.check_not_lost()?;
            if let Some(snapshot) = &state.snapshot {
                return Ok(View(snapshot.clone()));
            }
        }
        metrics::counter!("quirelog_session_reloads_total").increment(1);
        let query = Query::LoadSession { ownership: self.ownership, preload_bytes: self.services.config.preload_bytes };
        expect_reply!(Reply::Image(image) = self.send_query(query).await?);
        self.install_image(*image).inspect_err(|error| self.mark_lost(error.clone(), None))
    }

    pub(super) fn install_image(self: &Arc<Self>, image: SessionImage) -> Result<View> {
        let retention = self.state.lock().retention.clone();
        let snapshot = Arc::new(Snapshot::from_image(&self.services.pack_store, image, retention)?);
        let mut state = self.state.lock();
        state.check_not_lost()?;
        // A late copy of a refused edit can change the manifest without the owner's knowledge.
        if snapshot.state != state.current || *snapshot.packs.manifest() != state.manifest {
            return Err(Error::Fenced);
        }
        state.snapshot = Some(snapshot.clone());
        state.was_used = true;
        self.services.memory.register_session(self);
        self.update_memory_charge(&mut state);
        Ok(View(snapshot))
    }

    pub fn update_memory_charge(&self, state: &mut State) {
        let size_bytes = state.snapshot.as_ref().map_or(0, |snapshot| {
            let index_bytes: u64 = state.manifest.packs.iter().map(|pack| u64::from(pack.index_size_bytes)).sum();
            SNAPSHOT_OVERHEAD_BYTES + 2 * index_bytes + snapshot.tail.memory_bytes()
        });
        self.services.memory.update_charge(&mut state.charged_bytes, size_bytes);
    }

    /// Returns the snapshot, so that the caller can free it after unlocking.
    pub(super) fn take_snapshot(&self, state: &mut State) -> Option<Arc<Snapshot>> {
        let snapshot = state.snapshot.take()?;
        self.services.memory.unregister_session(self.ownership);
        self.update_memory_charge(state);
        Some(snapshot)
    }

    /// Returns how worthwhile it is to free this session's memory, or `None` if that is not possible now. A large tail
    /// is mostly pages that were written once, while the few pages of a small one come back with the next step.
    pub fn score_for_sweep(&self, methods: ReclaimMethods) -> Option<u64> {
        let mut state = self.state.lock();
        let was_used = std::mem::take(&mut state.was_used);
        self.choose_reclaim(&state, methods)?;
        Some(if was_used {
            state.snapshot.as_ref()?.tail.memory_bytes()
        } else {
            IDLE_SCORE_FACTOR * state.charged_bytes
        })
    }

    fn choose_reclaim(&self, state: &State, methods: ReclaimMethods) -> Option<Reclaim> {
        if state.maintenance.is_replacing_tail() {
            return None;
        }
        let is_long = state.tail_bytes >= self.services.config.min_checkpoint_tail_bytes;
        // A checkpoint spares every later reload a long tail.
        if methods.may_checkpoint && is_long && state.maintenance.can_checkpoint() {
            return (!state.maintenance.is_checkpoint_pending()).then_some(Reclaim::Checkpoint);
        }
        (methods.may_evict && state.pipeline.durable_lsn == state.current.lsn).then_some(Reclaim::Eviction)
    }

    /// Evicts the session, or requests a checkpoint and returns the bytes that it will free.
    pub fn free_memory(self: &Arc<Self>, methods: ReclaimMethods) -> Option<u64> {
        let mut state = self.state.lock();
        if self.choose_reclaim(&state, methods)? == Reclaim::Checkpoint {
            request_checkpoint(self, &mut state);
            return state.snapshot.as_ref().map(|snapshot| snapshot.tail.memory_bytes());
        }
        let snapshot = self.take_snapshot(&mut state);
        drop(state);
        drop(snapshot);
        metrics::counter!("quirelog_session_evictions_total").increment(1);
        None
    }

    pub fn is_freeing_memory(&self) -> bool {
        let state = self.state.lock();
        state.snapshot.is_some() && state.maintenance.is_checkpoint_pending()
    }

    /// Notes pages that a step had to wait for: they are candidates for the warm set, and a sign that filling pays.
    pub fn record_misses(&self, snapshot: &Snapshot, numbers: &[PageNumber]) {
        let manifest = snapshot.packs.manifest();
        if manifest.packs.iter().all(|pack| pack.tier == Tier::Hot) {
            return;
        }
        record_page_usage(self, &snapshot.state, numbers.iter().map(|&number| (number, 1)));
        if let Some(request) = &*self.fill_request.lock() {
            snapshot.packs.record_misses(request, numbers);
        }
    }
}
