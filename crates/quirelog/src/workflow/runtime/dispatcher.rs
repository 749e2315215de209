//! Finds a session's due work in its tables: workflows to run, messages to send, and expired workflows to prune.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::{MAX_TASK_COUNT, Task, wake_session, wake_task};
use crate::engine::Engine;
use crate::error::Result;
use crate::session::Session;
use crate::workflow::tables::{self, lifecycle, outbox};

/// Keeps a pruning transaction about as short as a few ordinary steps.
const PRUNED_ROW_COUNT: u32 = 256;

pub async fn dispatch_due_work(engine: &Arc<Engine>, session: &Arc<Session>) -> Result<()> {
    // Rows whose tasks are running stay due, so the limit must reach past them.
    let limit = MAX_TASK_COUNT + MAX_TASK_COUNT / 8;
    let due_work = session.read_ungated(|step| {
        let (db, now_ms) = (step.engine(), step.now_ms());
        if !tables::has_tables(db)? {
            return Ok(Default::default());
        }
        let expired_keys = lifecycle::list_expired(db, now_ms, PRUNED_ROW_COUNT)?;
        Ok((lifecycle::list_runnable(db, now_ms, limit)?, outbox::list_targets(db, now_ms, limit)?, expired_keys))
    });
    let (runnable_keys, targets, expired_keys): (Vec<_>, Vec<_>, Vec<_>) = due_work.await?;
    let is_truncated = runnable_keys.len().max(targets.len()) == limit as usize;
    session.workflows.has_backlog.store(is_truncated, Ordering::Relaxed);

    let executions = runnable_keys.into_iter().map(Task::Execute);
    for task in executions.chain(targets.into_iter().map(Task::Deliver)) {
        if !session.workflows.is_running(&task) {
            wake_task(engine, session, task);
        }
    }

    if !expired_keys.is_empty() {
        let pruning = session.write(|step| {
            step.remove_size_limit();
            lifecycle::prune_workflows(step.engine(), &expired_keys, PRUNED_ROW_COUNT)?;
            tables::update_summary(step)
        });
        // Waiting for durability paces the pruning of a long journal.
        pruning.await?.wait().await??;
        wake_session(engine, session);
    }
    Ok(())
}
