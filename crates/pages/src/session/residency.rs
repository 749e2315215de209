//! Loading a session's tail into memory, and evicting it under the same epoch.
//!
//! Only a session with no unacknowledged commit is evicted, so a reload always finds the owner's own last state.

use std::sync::Arc;

use quirelog_format::{PageNumber, Tier};
use quirelog_protocol::shard::{Query, Reply, SessionImage};

use super::{Session, State};
use crate::error::expect_reply;
use crate::maintenance::Job;
use crate::view::Snapshot;
use crate::{Error, Result, View};

/// An estimate of what a snapshot occupies besides its pages and indexes.
const SNAPSHOT_OVERHEAD_BYTES: u64 = 1024;

impl Session {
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
        if let Some(task) = state.prefetch.take() {
            task.abort();
        }
        self.services.memory.unregister_session(self.ownership);
        self.update_memory_charge(state);
        Some(snapshot)
    }

    /// Called by the clock sweep. Returns the bytes that are freed, or soon will be.
    pub fn free_memory(self: &Arc<Self>) -> u64 {
        let mut state = self.state.lock();
        let charged_bytes = state.charged_bytes;
        if std::mem::take(&mut state.was_used) {
            return 0;
        }
        // A checkpoint frees as much, and spares every later reload a long tail.
        if state.tail_bytes >= self.services.config.min_checkpoint_tail_bytes && state.maintenance.can_checkpoint() {
            self.request_checkpoint(&mut state);
            return charged_bytes;
        }
        // A tail that was reloaded during a checkpoint would have deltas whose base the checkpoint replaces.
        let job_guard = self.job_locks[Job::Hot as usize].try_lock();
        if job_guard.is_err() || state.pipeline.durable_lsn < state.current.lsn {
            return 0;
        }
        let snapshot = self.take_snapshot(&mut state);
        drop(state);
        drop(snapshot);
        metrics::counter!("quirelog_session_evictions_total").increment(1);
        charged_bytes
    }

    /// Notes pages that a step had to wait for: they are candidates for the warm set, and a sign that prefetch pays.
    pub fn record_misses(&self, snapshot: &Snapshot, numbers: &[PageNumber]) {
        let manifest = snapshot.packs.manifest();
        if manifest.packs.iter().all(|pack| pack.tier == Tier::Hot) {
            return;
        }
        self.record_page_usage(&snapshot.state, numbers.iter().map(|&number| (number, 1)));
        let mut state = self.state.lock();
        if state.snapshot.is_some() && state.prefetch.as_ref().is_none_or(tokio::task::AbortHandle::is_finished) {
            let packs = snapshot.packs.clone();
            let task = tokio::spawn(async move { packs.prefetch().await });
            state.prefetch = Some(task.abort_handle());
        }
    }
}
