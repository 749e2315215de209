//! The public handle of an owned session.

use std::sync::Arc;

use quirelog_format::{DatabaseState, Epoch, Lsn, SessionId, SessionUid, Tier, WorkflowSummary, WriteSet};
use quirelog_protocol::shard::{Command, ShardSequence};

use super::{Gate, ImportWriter, PageSession, StagedCopy, StagedImport, Verification};
use crate::maintenance::{Lane, request_bulk_residency, request_listed_jobs, run_listed_jobs, run_requested_job};
use crate::{CommitError, Error, Result, View};

/// One epoch of one session. Clones share it. Dropping the last clone frees its memory and sends nothing.
#[derive(Clone)]
pub struct OwnedSession(pub(crate) Arc<PageSession>);

impl OwnedSession {
    pub fn id(&self) -> &SessionId {
        &self.0.id
    }

    pub fn uid(&self) -> SessionUid {
        self.0.ownership.uid
    }

    pub fn epoch(&self) -> Epoch {
        self.0.ownership.epoch
    }

    pub fn get_cluster_id(&self) -> quirelog_format::ClusterId {
        self.0.services.settings.cluster_id
    }

    /// The delete that ended the previous incarnation of this id, if there was one.
    pub fn last_delete(&self) -> Option<ShardSequence> {
        self.0.last_delete
    }

    /// The start of the range of the shard's sequences in which no LSN of this id repeats. A delete starts a new one, and so
    /// does a new generation, since a restore or a forced recovery can lose the last steps.
    pub fn get_timeline(&self) -> u64 {
        self.last_delete().unwrap_or_default().0.max(quirelog_format::get_generation_start(self.epoch().0))
    }

    /// The state after the last commit, which may not be durable yet.
    pub fn get_state(&self) -> DatabaseState {
        self.0.state.lock().current
    }

    /// Whether a read of a page may wait for bulk storage.
    pub fn has_bulk_packs(&self) -> bool {
        self.0.state.lock().manifest.packs.iter().any(|pack| pack.tier.has_object())
    }

    /// As `has_bulk_packs`, but false for a small offloaded session, whose first read fetches all of it.
    pub fn may_read_bulk_blocks(&self) -> bool {
        let manifest = &self.0.state.lock().manifest;
        manifest.packs.iter().any(|pack| pack.tier == Tier::Bulk)
            || !self.0.services.config.read.is_woken_at_once(manifest)
    }

    pub fn has_cold_packs(&self) -> bool {
        self.0.state.lock().manifest.packs.iter().any(|pack| pack.tier == Tier::Cold)
    }

    pub fn get_summary(&self) -> WorkflowSummary {
        self.0.state.lock().summary
    }

    /// Why the session was lost, if it was. A lost session fails every call: drop it and open a new epoch.
    pub fn get_loss(&self) -> Option<Error> {
        self.0.state.lock().check_not_lost().err()
    }

    /// Calls `listener` once, without any mutex of this crate held, when the session is lost, closed or deleted
    /// (at once if it already is). It replaces any earlier listener, and must not block or own the session.
    pub fn set_loss_listener(&self, listener: impl FnOnce(Error) + Send + 'static) {
        let mut state = self.0.state.lock();
        match state.check_not_lost() {
            Ok(()) => state.loss_listener = Some(Box::new(listener)),
            Err(cause) => {
                drop(state);
                listener(cause);
            }
        }
    }

    /// Returns the latest state. It waits only after an eviction, or while a staged commit is being published.
    pub async fn get_view(&self) -> Result<View> {
        self.0.get_view().await
    }

    /// The view that holds the session's pages in memory, if it has one. It lets the caller choose where they are freed.
    pub fn find_resident_view(&self) -> Option<View> {
        self.0.state.lock().snapshot.clone().map(View)
    }

    /// Waits, or fails with `ShardOverloaded`, while commits queue up at the session's shard. Call it before a client's
    /// step runs.
    pub async fn wait_for_backlog_capacity(&self) -> Result<()> {
        self.0.wait_for_backlog_capacity().await
    }

    /// Waits for room in the commit window and for hot tier credit. Call it before a step runs.
    pub async fn admit_step(&self) -> Result<()> {
        self.0.admit_step().await
    }

    /// Appends `write_set`, made on `view`, as the next LSN. The next `get_view` includes it, and the gate opens when
    /// it is durable. The caller serializes commits. An ordinary write set completes without yielding, and is fastest
    /// if no clone of `view` is left. A spilled or oversized one is staged, and dropping the future then may lose the
    /// session. It is delayed while the shard's backup is behind.
    pub async fn commit(&self, view: View, write_set: WriteSet, summary: WorkflowSummary) -> Result<Gate, CommitError> {
        self.0.commit(view, write_set, summary).await
    }

    /// For a reply that commits nothing: the gate opens once `view` is durable and the epoch has been proved current
    /// after this call. Its failures have the outcome `Unknown`.
    pub fn confirm_view(&self, view: &View) -> Gate {
        self.0.confirm_lsn(view.0.state.lsn)
    }

    /// A gate that opens once `lsn` is durable, without an epoch check.
    pub fn wait_until_durable(&self, lsn: Lsn) -> Gate {
        self.0.wait_until_durable(lsn)
    }

    /// See `Store::expedite_calls`.
    pub fn expedite_commits(&self) {
        self.0.services.store.expedite_calls();
    }

    /// Makes this session, which must be at LSN 0, an independent copy of the pinned view `source` with `write_set`
    /// (made on `source`) on top. The copy is durable on return, at LSN 1.
    pub async fn commit_clone(
        &self,
        source: &View,
        write_set: Option<WriteSet>,
        summary: WorkflowSummary,
    ) -> Result<Lsn, CommitError> {
        self.0.commit_clone(source, write_set, summary).await
    }

    /// Copies the pinned view `source` for `commit_replacement`, while steps continue.
    pub async fn stage_copy(&self, source: &View) -> Result<StagedCopy> {
        self.0.stage_copy(source).await
    }

    /// Replaces the database, which must be in the state `base`, by `copy` with `write_set` on top. `lsn` must follow
    /// that of `base`, unless the session is at LSN 0. The commit is durable on return, and the session is lost.
    pub async fn commit_replacement(
        &self,
        base: DatabaseState,
        copy: StagedCopy,
        write_set: Option<WriteSet>,
        summary: WorkflowSummary,
        lsn: Lsn,
    ) -> Result<Lsn, CommitError> {
        self.0.commit_replacement(base, copy, write_set, summary, lsn).await
    }

    pub fn start_import(&self) -> ImportWriter<'_> {
        ImportWriter::new(&self.0)
    }

    /// As `commit_clone`, for the view of an import that this epoch started.
    pub async fn commit_import(
        &self,
        import: StagedImport,
        write_set: Option<WriteSet>,
        summary: WorkflowSummary,
    ) -> Result<Lsn, CommitError> {
        self.0.commit_first_state(&import.view, async { Ok(import.packs) }, write_set, summary, import.lsn).await
    }

    /// Moves the whole tail into hot packs.
    pub async fn checkpoint(&self) -> Result<()> {
        run_requested_job(&self.0, Lane::Hot).await
    }

    /// Checkpoints, then moves all hot packs to bulk storage, whatever their size. A small database is not demoted again.
    pub async fn promote(&self) -> Result<()> {
        self.checkpoint().await?;
        request_bulk_residency(&self.0).await?;
        run_requested_job(&self.0, Lane::Promotion).await
    }

    /// Moves everything that the session has committed out of the hot tier. Its indexes leave once the epoch has ended. It
    /// gives way, and still succeeds, if steps need a checkpoint or a staged commit meanwhile.
    pub async fn offload(&self) -> Result<()> {
        run_requested_job(&self.0, Lane::Offload).await
    }

    /// Merges bulk packs until none holds garbage and at most one is under a quarter of the maximum size.
    pub async fn compact(&self) -> Result<()> {
        run_requested_job(&self.0, Lane::Compaction).await
    }

    /// Releases the removed packs that no view uses, and deletes the shard's dead bulk objects.
    pub async fn cleanup(&self) -> Result<()> {
        let services = &self.0.services;
        services.releaser.flush_releases().await;
        self.0.check_epoch().await?;
        quirelog_faults::reach("cleanup.released");
        services.pack_store.collect_garbage(self.0.shard()).await?;
        Ok(())
    }

    /// For a session that its shard lists with `needs_maintenance`. The jobs run in the background, at the shard's pace.
    pub async fn request_maintenance(&self) -> Result<()> {
        request_listed_jobs(&self.0).await
    }

    /// Whether the jobs of an earlier `request_maintenance` are still waiting or running.
    pub fn is_maintenance_requested(&self) -> bool {
        self.0.state.lock().maintenance.is_listed()
    }

    /// As `request_maintenance`, and waits until the session has no job left or one fails.
    pub async fn run_maintenance(&self) -> Result<()> {
        run_listed_jobs(&self.0).await
    }

    /// Rereads every page from the durable tiers, bypassing caches, and recomputes the checksum.
    pub async fn verify(&self) -> Result<Verification> {
        self.0.verify().await
    }

    /// Waits for outstanding commits, then ends the epoch and frees the cached pages of its hot packs.
    pub async fn close(&self) -> Result<()> {
        let drained = self.wait_until_durable(self.get_state().lsn).await;
        let result = self.0.submit_command(Command::Close(self.0.ownership)).await;
        self.0.state.lock().snapshot.iter().for_each(|snapshot| snapshot.packs.release_cached_pages());
        self.0.mark_lost(Error::Fenced, None);
        drained.map_err(|error| error.cause)?;
        match result {
            Ok(_) | Err(Error::Fenced) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Removes the session and ends the epoch. Its pins stay readable.
    pub async fn delete(&self) -> Result<(), CommitError> {
        self.0.state.lock().check_not_lost().map_err(CommitError::not_committed)?;
        let drained = self.wait_until_durable(self.get_state().lsn).await;
        drained.map_err(|error| CommitError::not_committed(error.cause))?;
        let result = self.0.submit_command(Command::Delete(self.0.ownership)).await;
        self.0.mark_lost(Error::Fenced, None);
        self.0.services.pack_store.remove_local_copy(self.uid());
        result.map(drop).map_err(CommitError::unknown)
    }
}
