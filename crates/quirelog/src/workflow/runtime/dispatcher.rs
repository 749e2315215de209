//! Finds a session's due work in its tables: workflows to run, messages to send, and expired workflows to prune.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::{MAX_TASK_COUNT, Task, wake_session, wake_task};
use crate::engine::Engine;
use crate::error::{Error, Result};
use crate::session::Session;
use crate::workflow::tables::{self, lifecycle, outbox};

/// Keeps a pruning transaction about as short as a few ordinary steps.
const PRUNED_ROW_COUNT: u32 = 256;

pub async fn dispatch_due_work(engine: &Arc<Engine>, session: &Arc<Session>) -> Result<()> {
    // Rows whose tasks are running stay due, so the limit must reach past them.
    let limit = MAX_TASK_COUNT + PRUNED_ROW_COUNT;
    let due_work = session.read(|step| {
        let db = step.engine();
        if !tables::has_tables(db)? {
            return Ok::<_, Error>(Default::default());
        }
        Ok((lifecycle::list_due(db, step.now_ms(), limit)?, outbox::list_targets(db, limit)?))
    });
    let (due_rows, targets): (Vec<_>, Vec<_>) = due_work.await?.into_ungated()?;
    let is_truncated = due_rows.len().max(targets.len()) == limit as usize;
    session.workflows.has_backlog.store(is_truncated, Ordering::Relaxed);

    let (expired_rows, runnable_rows): (Vec<_>, Vec<_>) = due_rows.iter().partition(|(_, status)| status.is_finished());
    let executions = runnable_rows.into_iter().map(|(key, _)| Task::Execute(key));
    for task in executions.chain(targets.into_iter().map(Task::Deliver)) {
        if !session.workflows.is_running(&task) {
            wake_task(engine, session, task);
        }
    }

    if !expired_rows.is_empty() {
        let expired_keys: Vec<_> = expired_rows.into_iter().map(|(key, _)| key).collect();
        let pruning = session.write(|step| {
            lifecycle::prune_workflows(step.engine(), &expired_keys, PRUNED_ROW_COUNT)?;
            tables::update_summary(step)
        });
        // Waiting for durability paces the pruning of a long journal.
        pruning.await?.wait().await??;
        wake_session(engine, session);
    }
    Ok(())
}
