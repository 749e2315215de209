//! Brings a due workflow into memory by replaying its journal, one page of entries at a time.

use std::sync::Arc;

use quirelog_engine::error::{Error, Result};
use quirelog_engine::session::Session;

use super::{Runtime, WorkflowSession};
use crate::Context;
use crate::context::SharedContext;
use crate::instance::Instance;
use crate::operations::Exit;
use crate::tables::lifecycle::{self, Cancellation};
use crate::tables::{self, journal};

const PAGE_ENTRY_COUNT: u32 = 256;
const MIN_DEFERRAL_MS: u64 = 1_000;
const MAX_DEFERRAL_MS: u64 = 60_000;

pub struct LoadedWorkflow {
    /// After a failed replay, its next exit is the pause.
    pub instance: Box<dyn Instance>,
    pub entry_count: u32,
    pub is_cancel_requested: bool,
}

/// Returns `None` if the workflow is not due, or if this process lacks its code.
pub async fn load_workflow(runtime: &Runtime, session: &Session, key: i64) -> Result<Option<LoadedWorkflow>> {
    runtime.engine.pace_workflow_load().await;
    let read = session.read_ungated(|step| {
        let db = step.engine();
        let is_due = |wake_at_ms| wake_at_ms <= step.now_ms();
        let row =
            lifecycle::find_by_key(db, key)?.filter(|row| row.status.is_active() && row.wake_at_ms.is_some_and(is_due));
        let Some(row) = row else { return Ok(None) };
        let entry_count = journal::count_entries(db, row.journal_key)?;
        let first_page = journal::read_entries(db, row.journal_key, 0, PAGE_ENTRY_COUNT)?;
        Ok(Some((row, lifecycle::read_source(db, key)?, entry_count, first_page)))
    });
    let Some((row, source, entry_count, mut page)) = session.workflows().run_transaction(read).await? else {
        return Ok(None);
    };
    let Some(definition) = runtime.registry.get_definition(&source.name) else {
        let reason =
            format!("workflow {:?} is not registered in serving process {}", source.name, runtime.engine.config.name);
        return defer_workflow(session, key, &reason).await.map(|()| None);
    };

    let shared = SharedContext {
        session_id: session.id().clone(),
        workflow_id: source.id,
        workflow_key: key,
        clock: runtime.engine.clock.clone(),
        operations: Default::default(),
    };
    let context = Context { shared: Arc::new(shared) };
    let mut instance = (definition.start)(context, source.input);
    let mut next_index = 0;
    'replay: while next_index < entry_count {
        if next_index > 0 {
            tokio::task::yield_now().await;
            let read = session.read_ungated(|step| {
                journal::read_entries(step.engine(), row.journal_key, next_index, PAGE_ENTRY_COUNT)
            });
            page = session.workflows().run_transaction(read).await?;
        }
        if page.last().is_none_or(|last| last.index + 1 != next_index + page.len() as u32) {
            let detail = format!("the journal of workflow key {key} has a gap at or after index {next_index}");
            return Err(Error::internal(detail));
        }
        next_index += page.len() as u32;
        for stored in page.drain(..) {
            if let Err(defect) = instance.replay(stored.index, stored.entry) {
                instance.lock_operations().exit = Some(Exit::Paused(defect));
                break 'replay;
            }
        }
    }
    if entry_count > 0 {
        metrics::counter!("quirelog_workflow_replayed_entries_total").increment(next_index.into());
    }
    Ok(Some(LoadedWorkflow { instance, entry_count, is_cancel_requested: row.cancellation == Cancellation::Requested }))
}

/// The delay equals the time since the first deferral, so it doubles with each one.
async fn defer_workflow(session: &Session, key: i64, reason: &str) -> Result<()> {
    let write = session.write(|step| {
        step.remove_size_limit();
        let (db, now_ms) = (step.engine(), step.now_ms());
        if let Some(row) = lifecycle::find_by_key(db, key)?.filter(|row| row.status.is_active()) {
            let deferred_at_ms = row.deferred_at_ms.unwrap_or(now_ms);
            let delay_ms = now_ms.saturating_sub(deferred_at_ms).clamp(MIN_DEFERRAL_MS, MAX_DEFERRAL_MS);
            row.defer(db, reason, deferred_at_ms, now_ms + delay_ms)?;
        }
        tables::update_summary(step)
    });
    metrics::counter!("quirelog_workflow_deferrals_total").increment(1);
    session.workflows().run_transaction(write).await?.into_ungated()
}
