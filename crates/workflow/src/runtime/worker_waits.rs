//! Workflows that wait for a worker.
//!
//! Such a workflow has no wake time, so it costs nothing while it waits. Its session's summary has a flag instead, by which
//! `resumption` finds it when a worker brings new code or the session moves.

use std::sync::Arc;

use quirelog_engine::error::Result;
use quirelog_engine::session::Session;

use super::{Runtime, Task, WorkflowSession, wake_task};
use crate::tables::{self, lifecycle};
use crate::{Wait, WaitKind};

/// Keeps a transaction about as short as a few ordinary steps.
const PAGE_WORKFLOW_COUNT: u32 = 256;

pub fn describe_missing_worker(name: &str) -> String {
    format!("no worker for workflow {name:?} is connected to the session's serving process")
}

pub async fn defer_until_worker(runtime: &Arc<Runtime>, session: &Arc<Session>, key: i64, name: &str) -> Result<()> {
    let (reason, wait) = (describe_missing_worker(name), Wait::new(WaitKind::Worker, name.into()));
    let write = session.write(|step| {
        step.remove_size_limit();
        let db = step.get_engine_connection();
        if let Some(row) = lifecycle::find_by_key(db, key)?.filter(|row| row.status.is_active()) {
            row.defer(db, &reason, &wait, step.now_ms(), lifecycle::WORKER_WAKE_AT_MS)?;
        }
        tables::update_summary(step)
    });
    metrics::counter!("quirelog_worker_waits_total").increment(1);
    session.run_workflow_transaction(write).await?.wait().await??;
    // The scan for a worker that has arrived meanwhile may have preceded the write.
    if runtime.workers.has_worker(session.id().as_str(), name, &[]) {
        wake_workflows(runtime, session, &[key]).await?;
    }
    Ok(())
}

/// Wakes the waiting workflows whose code is available now.
pub async fn wake_runnable_workflows(runtime: &Arc<Runtime>, session: &Arc<Session>) -> Result<()> {
    let has_code = |name: &str| {
        runtime.registry.get_definition(name).is_some() || runtime.workers.has_worker(session.id().as_str(), name, &[])
    };
    let mut after_key = 0;
    loop {
        let read = session.read_ungated(|step| {
            lifecycle::list_awaiting_worker(step.get_engine_connection(), after_key, PAGE_WORKFLOW_COUNT)
        });
        let workflows = session.run_workflow_transaction(read).await?;
        let Some(&(last_key, _)) = workflows.last() else { return Ok(()) };
        after_key = last_key;
        let keys = Vec::from_iter(workflows.iter().filter(|(_, name)| has_code(name)).map(|&(key, _)| key));
        if !keys.is_empty() {
            wake_workflows(runtime, session, &keys).await?;
        }
    }
}

async fn wake_workflows(runtime: &Arc<Runtime>, session: &Arc<Session>, keys: &[i64]) -> Result<()> {
    let write = session.write(|step| {
        step.remove_size_limit();
        let db = step.get_engine_connection();
        for &key in keys {
            if let Some(row) = lifecycle::find_by_key(db, key)?.filter(|row| row.deferred_at_ms.is_some()) {
                row.mark_running(db, step.now_ms())?;
            }
        }
        tables::update_summary(step)
    });
    let (result, gate) = session.run_workflow_transaction(write).await?.split();
    keys.iter().for_each(|&key| wake_task(runtime, session, Task::Execute(key)));
    gate.wait().await.and(result)
}
