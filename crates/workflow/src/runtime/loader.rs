//! Brings a due workflow into memory by replaying its journal, one page of entries at a time.

use std::sync::Arc;

use quirelog_admission::Permit;
use quirelog_engine::error::{Error, ErrorCode, Result};
use quirelog_engine::session::Session;

use super::import_pause::pause_marked_workflow;
use super::{HangGuard, Runtime, WorkflowSession};
use crate::context::SharedContext;
use crate::entry::Defect;
use crate::instance::Instance;
use crate::markers::{AMBIGUOUS_ORDER_REASON, MarkerMode};
use crate::operations::Exit;
use crate::registry::Definition;
use crate::sharing::UNKNOWN_POLL_COUNT_REASON;
use crate::tables::calls::{self, CalleeRetry};
use crate::tables::journal::{self, StoredEntry};
use crate::tables::lifecycle::{self, Cancellation, Source};
use crate::tables::{self, ordering, progress};
use crate::{Context, EntryKind, Wait, WaitKind};

pub const PAGE_ENTRY_COUNT: u32 = 256;
const MIN_DEFERRAL_MS: u64 = 1_000;
const MAX_DEFERRAL_MS: u64 = 60_000;

pub struct LoadedWorkflow {
    /// After a failed replay, its next exit is the pause.
    pub instance: Box<dyn Instance>,
    pub entry_count: u32,
    pub is_cancel_requested: bool,
    pub unsent_retries: Vec<CalleeRetry>,
    is_mismatch: bool,
    is_marker_order_confirmed: bool,
    marker_mode: MarkerMode,
    /// The shared entries that lack their poll counts and precede steps of one name, by ascending index.
    inexact_shared_indexes: Vec<u32>,
    /// The results of `probe_branch_order`, up to the first mismatch.
    probe_results: Vec<bool>,
}

impl LoadedWorkflow {
    /// Whether the journal may have been written under `MarkerMode::Suspend`, although this replay skipped its markers.
    fn needs_second_replay(&self) -> bool {
        let operations = self.instance.lock_operations();
        operations.markers.has_skipped
            && (self.is_mismatch || (operations.has_name_collision && !self.is_marker_order_confirmed))
    }

    /// Chooses between this replay and `second`, which ran under `MarkerMode::Suspend`. If both match the journal but give
    /// an entry to different steps, the workflow pauses. That write confirms this replay's order for a later `resume`.
    fn choose_replay(self, second: Self) -> Self {
        if second.is_mismatch {
            return self;
        }
        if self.is_mismatch {
            return second;
        }
        let (mut operations, second) = (self.instance.lock_operations(), second.instance.lock_operations());
        if operations.markers.list_exchanged_steps(&second.markers).any(|step| operations.find(step).is_none()) {
            operations.exit = Some(Exit::Paused(Defect(AMBIGUOUS_ORDER_REASON.into())));
        }
        drop(operations);
        self
    }
}

struct NeededMemory {
    size_bytes: usize,
}

/// Returns `None` if the workflow is not due, if this process lacks its code, or if the session cannot be migrated.
pub async fn load_workflow(runtime: &Arc<Runtime>, session: &Arc<Session>, key: i64) -> Result<Option<LoadedWorkflow>> {
    if runtime.hung_workflows.contains(session.id(), key) {
        return Ok(None);
    }
    let pool = &session.get_admission().work_memory;
    let mut permit = pool.create_permit(session.get_key());
    // The replay under `MarkerMode::Skip`, if it needs a second one.
    let mut first_replay: Option<LoadedWorkflow> = None;
    // The chosen replay, if a further one must probe its `inexact_shared_indexes`.
    let mut unverified_replay: Option<LoadedWorkflow> = None;
    loop {
        let (marker_mode, probed_indexes) = match &unverified_replay {
            Some(loaded) => (loaded.marker_mode, loaded.inexact_shared_indexes.clone()),
            None => (if first_replay.is_some() { MarkerMode::Suspend } else { MarkerMode::Skip }, Vec::new()),
        };
        match replay_workflow(runtime, session, key, marker_mode, &probed_indexes, &mut permit).await? {
            Ok(None) => return Ok(None),
            Ok(Some(LoadedWorkflow { probe_results, .. })) if let Some(mut loaded) = unverified_replay.take() => {
                if probe_results.is_empty() || probe_results.contains(&true) {
                    loaded.instance.lock_operations().exit =
                        Some(Exit::Paused(Defect(UNKNOWN_POLL_COUNT_REASON.into())));
                    return Ok(Some(loaded));
                }
                // The polls of a probe can cause a mismatch, which leaves the later entries to another replay.
                loaded.inexact_shared_indexes.drain(..probe_results.len());
                if loaded.inexact_shared_indexes.is_empty() {
                    return Ok(Some(loaded));
                }
                unverified_replay = Some(loaded);
            }
            Ok(Some(loaded)) if loaded.needs_second_replay() => first_replay = Some(loaded),
            Ok(Some(mut loaded)) => {
                if let Some(first) = first_replay.take() {
                    loaded = first.choose_replay(loaded);
                }
                let is_paused = matches!(loaded.instance.lock_operations().exit, Some(Exit::Paused(_)));
                if is_paused || loaded.inexact_shared_indexes.is_empty() {
                    return Ok(Some(loaded));
                }
                unverified_replay = Some(loaded);
            }
            Err(NeededMemory { size_bytes }) => {
                drop(permit);
                permit = pool.acquire(session.get_key(), size_bytes).await;
            }
        }
    }
}

/// The code may keep every result that it is given, so `permit` grows to the expected size of the whole journal. If it
/// cannot, the replay is abandoned, because one that waited halfway would hold memory that others need to finish.
async fn replay_workflow(
    runtime: &Arc<Runtime>,
    session: &Arc<Session>,
    key: i64,
    marker_mode: MarkerMode,
    probed_indexes: &[u32],
    permit: &mut Permit,
) -> Result<Result<Option<LoadedWorkflow>, NeededMemory>> {
    let read = session.read_ungated(|step| {
        let db = step.get_engine_connection();
        let is_due = |wake_at_ms| wake_at_ms <= step.now_ms();
        let row =
            lifecycle::find_by_key(db, key)?.filter(|row| row.status.is_active() && row.wake_at_ms.is_some_and(is_due));
        let Some(row) = row else { return Ok(None) };
        let entry_count = journal::count_entries(db, row.journal_key)?;
        let first_page = journal::read_replay_page(db, row.journal_key, 0, PAGE_ENTRY_COUNT)?;
        let has_passed_end = progress::has_passed_end(db, &row)?;
        let is_confirmed = ordering::is_marker_order_confirmed(db, row.journal_key)?;
        // A retry can leave a journal empty, but with overrides.
        let is_exact = entry_count > 0 && ordering::is_exact(db, row.journal_key)?;
        let order = (is_exact, ordering::read_overrides(db, row.journal_key)?);
        let unsent_retries = if entry_count > 0 { calls::list_unsent_retries(db, key)? } else { Vec::new() };
        Ok(Some((
            row,
            lifecycle::read_source(db, key)?,
            entry_count,
            first_page,
            has_passed_end,
            is_confirmed,
            order,
            unsent_retries,
        )))
    });
    let Some((
        row,
        source,
        entry_count,
        mut page,
        has_passed_end,
        is_marker_order_confirmed,
        (is_exact, overrides),
        unsent_retries,
    )) = session.run_workflow_transaction(read).await?
    else {
        return Ok(Ok(None));
    };
    if source.has_import_mark {
        return Box::pin(pause_marked_workflow(runtime, session, key, &source.id)).await.map(|()| Ok(None));
    }
    let Some(definition) = runtime.registry.get_definition(&source.name) else {
        let reason = runtime.describe_missing_code(&source.name);
        return defer_workflow(session, key, &reason, Wait { kind: WaitKind::Code, name: source.name })
            .await
            .map(|()| Ok(None));
    };
    if let Err(error) = session.migrate(&runtime.registry.migrations).await? {
        let kind = if error.code == ErrorCode::MigrationFailed { WaitKind::Migration } else { WaitKind::Code };
        return defer_workflow(session, key, &error.detail, Wait { kind, name: source.name }).await.map(|()| Ok(None));
    }

    let (input_bytes, mut entry_bytes) = (source.input.len(), 0);
    let mut instance = start_instance(runtime, session, key, definition, source, marker_mode);
    let (mut next_index, mut is_mismatch, mut probe_results) = (0, false, Vec::new());
    let mut first_exact_index = if is_exact { 0 } else { entry_count };
    'replay: while next_index < entry_count {
        if next_index > 0 {
            let read = session.read_ungated(|step| {
                journal::read_replay_page(step.get_engine_connection(), row.journal_key, next_index, PAGE_ENTRY_COUNT)
            });
            page = session.run_workflow_transaction(read).await?;
        }
        if page.last().is_none_or(|last| last.index + 1 != next_index + page.len() as u32) {
            let detail = format!("the journal of workflow key {key} has a gap at or after index {next_index}");
            return Err(Error::internal(detail));
        }
        next_index += page.len() as u32;
        entry_bytes += page.iter().map(|stored| stored.entry.get_payload_size_bytes()).sum::<usize>();
        let size_bytes = input_bytes + entry_bytes * entry_count as usize / next_index as usize;
        // A journal that is larger than the pool would have to wait until it is alone.
        let size_bytes = size_bytes.min(permit.pool().capacity() / 4);
        // With a last page that is already in memory, finishing frees the most.
        if next_index < entry_count && size_bytes > permit.amount() && permit.try_resize(size_bytes).is_err() {
            return Ok(Err(NeededMemory { size_bytes }));
        }
        announce_markers(&*instance, &page);
        for stored in page.drain(..) {
            // `record_trial_polls` omits this poll before cluster version 4.
            if stored.entry.trial_polls.last().is_some_and(|poll| poll.step == stored.entry.step) {
                first_exact_index = first_exact_index.min(stored.index);
            }
            let result = match probed_indexes.binary_search(&stored.index) {
                Ok(_) => instance
                    .probe_branch_order(stored.index, stored.entry)
                    .map(|is_ambiguous| probe_results.push(is_ambiguous)),
                Err(_) => instance.replay(stored.index, stored.entry).map(drop),
            };
            if let Err(defect) = result {
                instance.lock_operations().exit = Some(Exit::Paused(defect));
                is_mismatch = true;
                break 'replay;
            }
        }
    }
    instance.finish_replay(has_passed_end && !is_mismatch);
    if entry_count > 0 {
        metrics::counter!("quirelog_workflow_replayed_entries_total").increment(next_index.into());
    }
    let mut inexact_shared_indexes = Vec::from_iter(instance.lock_operations().sharing.list_collision_indexes());
    inexact_shared_indexes.retain(|index| (overrides.confirmed_entry_count..first_exact_index).contains(index));
    Ok(Ok(Some(LoadedWorkflow {
        instance,
        entry_count,
        is_cancel_requested: row.cancellation == Cancellation::Requested,
        unsent_retries,
        is_mismatch,
        is_marker_order_confirmed,
        marker_mode,
        inexact_shared_indexes,
        probe_results,
    })))
}

/// Call it before the first entry of `page` is replayed.
pub fn announce_markers(instance: &dyn Instance, page: &[StoredEntry]) {
    let markers = page.iter().map(|stored| &stored.entry.step).filter(|step| step.kind == EntryKind::Version);
    instance.lock_operations().markers.recorded.extend(markers.cloned());
}

pub fn start_instance(
    runtime: &Arc<Runtime>,
    session: &Arc<Session>,
    key: i64,
    definition: &Definition,
    source: Source,
    marker_mode: MarkerMode,
) -> Box<dyn Instance> {
    let hang_guard = HangGuard::new(runtime, session, key, source.id.clone());
    let shared = SharedContext {
        runtime: Arc::downgrade(runtime),
        session_id: session.id().clone(),
        workflow_id: source.id,
        workflow_key: key,
        message_seed: source.message_seed,
        clock: runtime.engine.clock.clone(),
        operations: Default::default(),
    };
    shared.operations.lock().markers.mode = marker_mode;
    (definition.start)(Context { shared: Arc::new(shared) }, source.input, hang_guard)
}

/// The delay equals the time since the first deferral, so it doubles with each one.
async fn defer_workflow(session: &Session, key: i64, reason: &str, wait: Wait) -> Result<()> {
    let write = session.write(|step| {
        step.remove_size_limit();
        let (db, now_ms) = (step.get_engine_connection(), step.now_ms());
        if let Some(row) = lifecycle::find_by_key(db, key)?.filter(|row| row.status.is_active()) {
            let deferred_at_ms = row.deferred_at_ms.unwrap_or(now_ms);
            let delay_ms = now_ms.saturating_sub(deferred_at_ms).clamp(MIN_DEFERRAL_MS, MAX_DEFERRAL_MS);
            row.defer(db, reason, &wait, deferred_at_ms, now_ms + delay_ms)?;
        }
        tables::update_summary(step)
    });
    metrics::counter!("quirelog_workflow_deferrals_total").increment(1);
    session.run_workflow_transaction(write).await?.into_ungated()
}
