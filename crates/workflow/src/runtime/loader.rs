//! Brings a due workflow into memory by replaying its journal, one page of entries at a time.

use std::sync::Arc;

use quirelog_admission::Permit;
use quirelog_engine::error::{Error, ErrorCode, Result};
use quirelog_engine::session::Session;
use quirelog_workflow_protocol::RunInput;

use super::hang::{StartIdentity, pause_until_resumed};
use super::import_pause::pause_marked_workflow;
use super::worker_waits::defer_until_worker;
use super::{HangGuard, Runtime, WorkflowSession};
use crate::restore_check::RestoreCheck;
use crate::run::{ReplayEnd, Run, SeedingRepeats};
use crate::sdk_run::SdkRun;
use crate::tables::calls::{self, CalleeRetry};
use crate::tables::journal::{self, Journal, JournalVersion, StoredEntry};
use crate::tables::lifecycle::{self, Cancellation, Source};
use crate::tables::{self, ordering, progress};
use crate::time::convert_to_ms;
use crate::version_1::JournalOrder;
use crate::workers::{Assignment, Placement, PrefetchFallback, RunMode, RunRequest};
use crate::{Wait, WaitKind, WorkerInstance};

const PAGE_ENTRY_COUNT: u32 = 256;
const MIN_DEFERRAL_MS: u64 = 1_000;
const MAX_DEFERRAL_MS: u64 = 60_000;

pub struct LoadedWorkflow {
    /// After a failed replay, its exit is the pause.
    pub run: Box<dyn Run>,
    /// Without its input.
    pub source: Source,
    pub entry_count: u32,
    pub is_cancel_requested: bool,
    pub unsent_retries: Vec<CalleeRetry>,
    pub restore_check: Option<Box<RestoreCheck>>,
}

/// What the first transaction of a load reads.
struct StoredWorkflow {
    source: Source,
    entry_count: u32,
    first_page: Vec<StoredEntry>,
    has_passed_end: bool,
    order: JournalOrder,
    is_cancel_requested: bool,
    unsent_retries: Vec<CalleeRetry>,
    restore_check: Option<Box<RestoreCheck>>,
}

/// Returns `None` if the workflow is not due, if this process lacks its code, or if the session cannot be migrated. It
/// clears `excluded_builds` if no worker has another build.
pub async fn load_workflow(
    runtime: &Arc<Runtime>,
    session: &Arc<Session>,
    key: i64,
    excluded_builds: &mut Vec<String>,
    preemption_count: &mut u32,
) -> Result<Option<LoadedWorkflow>> {
    if runtime.hung_workflows.contains(session.id(), key) {
        return Ok(None);
    }
    let pool = &session.get_admission().work_memory;
    let mut permit = pool.create_permit(session.get_key());
    let (mut awaited_placement, mut repeats) = (None, SeedingRepeats::default());
    let mut fallback = PrefetchFallback::default();
    loop {
        let Some(mut stored) = read_due_workflow(runtime, session, key).await? else { return Ok(None) };
        if stored.source.has_import_mark {
            return Box::pin(pause_marked_workflow(runtime, session, key, &stored.source.id)).await.map(|()| None);
        }
        let Source { id, name, input, .. } = &stored.source;
        let identify_start = || StartIdentity::new(session.id(), id, name, input);
        if let Some(reason) = runtime.hung_workflows.find_start(identify_start) {
            Box::pin(pause_until_resumed(session, key, id, &reason)).await?;
            runtime.hung_workflows.remove_start(&identify_start());
            return Ok(None);
        }
        let input_bytes = stored.source.input.len();
        let mut run = None;
        if needs_worker(runtime, &stored.source) {
            let (workflow_id, name) = (&stored.source.id, &stored.source.name);
            let request = RunRequest { session, workflow_id, name, excluded_builds };
            match awaited_placement.take().or_else(|| runtime.workers.try_place_run(request)) {
                Some(Placement::Assigned(assignment)) => {
                    run = Some(create_worker_run(runtime, session, &mut stored.source, assignment, RunMode::Ordinary))
                }
                Some(Placement::NoWorker) if runtime.is_expecting_worker() => {
                    Box::pin(runtime.workers.wait_for_worker()).await;
                    continue;
                }
                // A worker has connected since the placement. A test engine would take a recorded wait for idleness.
                Some(Placement::NoWorker)
                    if runtime.workers.has_worker(session.id().as_str(), name, excluded_builds) =>
                {
                    continue;
                }
                Some(Placement::NoWorker) if !excluded_builds.is_empty() => {
                    excluded_builds.clear();
                    continue;
                }
                Some(Placement::NoWorker) if runtime.is_worker_workflow(session.id(), name) => {
                    return Box::pin(defer_until_worker(runtime, session, key, name)).await.map(|()| None);
                }
                Some(Placement::NoWorker) => {}
                Some(Placement::Blamed(reason)) => {
                    return Box::pin(pause_until_resumed(session, key, workflow_id, &reason)).await.map(|()| None);
                }
                // A backlog of workflows must hold no payloads, so the rows are read again.
                None => {
                    drop((stored.source.input, stored.first_page));
                    permit = pool.create_permit(session.get_key());
                    awaited_placement = Some(Box::pin(runtime.workers.place_run(request)).await);
                    continue;
                }
            }
        }
        let Some(mut run) = run.or_else(|| create_run(runtime, session, key, &mut stored.source, stored.order)) else {
            let reason = runtime.describe_missing_code(&stored.source.name);
            let wait = Wait::new(WaitKind::Code, stored.source.name);
            return defer_workflow(session, key, &reason, wait).await.map(|()| None);
        };
        if let Some(instance) = run.as_worker_instance() {
            instance.allow_preemption(*preemption_count);
        }
        if let Err(error) = session.migrate(&runtime.registry.migrations).await? {
            let kind = if error.code == ErrorCode::MigrationFailed { WaitKind::Migration } else { WaitKind::Code };
            let wait = Wait::new(kind, stored.source.name);
            return defer_workflow(session, key, &error.detail, wait).await.map(|()| None);
        }
        fallback.prepare_run(&mut *run);
        repeats.prepare_run(&mut *run);
        if let Some(check) = &stored.restore_check {
            run.track_step_order(check.create_step_order(stored.source.journal.key));
            run.as_worker_instance()
                .into_iter()
                .for_each(|instance| instance.restore_id = Some(check.restore_id.clone()));
        }
        let replay = replay_within_memory(session, &mut *run, &mut stored, input_bytes, &mut permit).await;
        if run.as_worker_instance().is_some_and(|instance| instance.is_preempted()) {
            *preemption_count += 1;
            continue;
        }
        if let Some(size_bytes) = replay? {
            drop((run, permit));
            permit = pool.acquire(session.get_key(), size_bytes).await;
            continue;
        }
        if repeats.take_repeat(run.has_conflicting_draws()) || fallback.take_repeat(&mut *run) {
            continue;
        }
        drop(permit);
        share_replay_memory(&mut *run, 0);
        let StoredWorkflow { source, entry_count, is_cancel_requested, unsent_retries, restore_check, .. } = stored;
        return Ok(Some(LoadedWorkflow {
            run,
            source,
            entry_count,
            is_cancel_requested,
            unsent_retries,
            restore_check,
        }));
    }
}

async fn read_due_workflow(runtime: &Runtime, session: &Session, key: i64) -> Result<Option<StoredWorkflow>> {
    let retention_ms = convert_to_ms(runtime.engine.config.limits.retention);
    let read = session.read_ungated(|step| {
        let db = step.get_engine_connection();
        let is_due = |wake_at_ms| wake_at_ms <= step.now_ms();
        let row =
            lifecycle::find_by_key(db, key)?.filter(|row| row.status.is_active() && row.wake_at_ms.is_some_and(is_due));
        let Some(row) = row else { return Ok(None) };
        let (source, entry_count) = (lifecycle::read_source(db, key)?, journal::count_entries(db, row.journal_key)?);
        let (first_page, unsent_retries) = match entry_count {
            0 => Default::default(),
            _ => (
                journal::read_replay_page(db, source.journal, 0, PAGE_ENTRY_COUNT)?,
                calls::list_unsent_retries(db, key)?,
            ),
        };
        let order = match source.journal.version {
            JournalVersion::One => ordering::read_order(db, row.journal_key)?,
            JournalVersion::Two => JournalOrder::CONFIRMED,
        };
        let has_passed_end = progress::has_passed_end(db, &row)?;
        let is_cancel_requested = row.cancellation == Cancellation::Requested;
        let restore_check = RestoreCheck::read_rows(step, &row, retention_ms)?;
        Ok(Some(StoredWorkflow {
            source,
            entry_count,
            first_page,
            has_passed_end,
            order,
            is_cancel_requested,
            unsent_retries,
            restore_check: restore_check.map(Box::new),
        }))
    });
    session.run_workflow_transaction(read).await
}

/// The code may keep every result that it is given, so `permit` grows to the expected size of the whole journal. If it
/// cannot, the replay is abandoned and that size is returned, because one that waited halfway would hold memory that others
/// need to finish.
async fn replay_within_memory(
    session: &Session,
    run: &mut dyn Run,
    stored: &mut StoredWorkflow,
    input_bytes: usize,
    permit: &mut Permit,
) -> Result<Option<usize>> {
    let (entry_count, mut page) = (stored.entry_count, std::mem::take(&mut stored.first_page));
    share_replay_memory(run, permit.amount());
    loop {
        let (mut next_index, mut entry_bytes) = (0, 0);
        while next_index < entry_count {
            if page.is_empty() {
                page = read_page(session, stored.source.journal, next_index).await?;
            }
            if page.last().is_none_or(|last| last.index + 1 != next_index + page.len() as u32) {
                let detail =
                    format!("the journal of workflow {:?} has a gap at or after index {next_index}", stored.source.id);
                return Err(Error::internal(detail));
            }
            next_index += page.len() as u32;
            entry_bytes += page.iter().map(|stored| stored.entry.get_payload_size_bytes()).sum::<usize>();
            let size_bytes = input_bytes + entry_bytes * entry_count as usize / next_index as usize;
            // A journal that is larger than the pool would have to wait until it is alone.
            let size_bytes = size_bytes.min(permit.pool().capacity() / 4);
            // With a last page that is already in memory, finishing frees the most.
            if next_index < entry_count && size_bytes > permit.amount() {
                if permit.try_resize(size_bytes).is_err() {
                    return Ok(Some(size_bytes));
                }
                share_replay_memory(run, size_bytes);
            }
            run.replay_page(std::mem::take(&mut page)).await?;
        }
        if entry_count > 0 {
            metrics::counter!("quirelog_workflow_replayed_entries_total").increment(entry_count.into());
        }
        if run.finish_replay(stored.has_passed_end).await? == ReplayEnd::Done {
            return Ok(None);
        }
    }
}

/// A worker keeps the results in its own process, so the run's messages may use the `size_bytes` of the replay's permit.
pub fn share_replay_memory(run: &mut dyn Run, size_bytes: usize) {
    if let Some(instance) = run.as_worker_instance() {
        instance.set_prepaid_bytes(size_bytes);
    }
}

pub async fn read_page(session: &Session, journal: Journal, first_index: u32) -> Result<Vec<StoredEntry>> {
    let read = session.read_ungated(|step| {
        journal::read_replay_page(step.get_engine_connection(), journal, first_index, PAGE_ENTRY_COUNT)
    });
    session.run_workflow_transaction(read).await
}

/// Takes the input of `source`, and runs no application code. Returns `None` if this process lacks the workflow's code.
pub fn create_run(
    runtime: &Arc<Runtime>,
    session: &Arc<Session>,
    key: i64,
    source: &mut Source,
    order: JournalOrder,
) -> Option<Box<dyn Run>> {
    let (definition, registry) = (runtime.registry.get_definition(&source.name)?, &runtime.registry);
    let hang_guard = HangGuard::new(runtime, session, key, source.id.clone());
    let input = take_run_input(session, source);
    match source.journal.version {
        JournalVersion::One => definition.create_version_1_run(input, hang_guard, registry, order),
        JournalVersion::Two => {
            Some(Box::new(SdkRun::new(definition.create_instance(input, hang_guard, registry), source.started_at_ms)))
        }
    }
}

/// Only the Rust SDK replays journal version 1.
pub fn needs_worker(runtime: &Runtime, source: &Source) -> bool {
    source.journal.version == JournalVersion::Two && runtime.registry.get_definition(&source.name).is_none()
}

/// Takes the input of `source`, and sends nothing yet.
pub fn create_worker_run(
    runtime: &Arc<Runtime>,
    session: &Arc<Session>,
    source: &mut Source,
    assignment: Assignment,
    mode: RunMode,
) -> Box<dyn Run> {
    let input = take_run_input(session, source);
    let instance = WorkerInstance::new(runtime, session, assignment, input, source.started_at_ms, mode);
    Box::new(SdkRun::new(Box::new(instance), source.started_at_ms))
}

fn take_run_input(session: &Session, source: &mut Source) -> RunInput {
    RunInput {
        session_id: session.id().to_string(),
        workflow_id: source.id.clone(),
        workflow_name: source.name.clone(),
        input: std::mem::take(&mut source.input),
    }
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
