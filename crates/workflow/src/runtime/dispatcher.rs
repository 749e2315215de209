//! Finds a session's due work in its tables: workflows to run, messages to send, and expired workflows to prune.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use quirelog_engine::error::Result;
use quirelog_engine::session::Session;

use super::{MAX_TASK_COUNT, Runtime, Task, WorkflowSession, wake_session, wake_task};
use crate::tables::{self, lifecycle, outbox};

/// Keeps a pruning transaction about as short as a few ordinary steps.
const PRUNED_ROW_COUNT: u32 = 256;

pub async fn dispatch_due_work(runtime: &Arc<Runtime>, session: &Arc<Session>) -> Result<()> {
    // Rows whose tasks are running stay due, so the limit must reach past them.
    let limit = MAX_TASK_COUNT + MAX_TASK_COUNT / 8;
    let due_work = session.read_ungated(|step| {
        let (db, now_ms) = (step.get_engine_connection(), step.now_ms());
        if !tables::has_tables(db)? {
            return Ok(Default::default());
        }
        let earliest_ms = step.read_time().earliest_ms();
        let expired_keys = lifecycle::list_expired(db, earliest_ms, PRUNED_ROW_COUNT)?;
        let has_early_expiry =
            earliest_ms < now_ms && expired_keys.is_empty() && !lifecycle::list_expired(db, now_ms, 1)?.is_empty();
        Ok((
            lifecycle::list_runnable(db, now_ms, limit)?,
            outbox::list_targets(db, now_ms, limit)?,
            expired_keys,
            has_early_expiry,
        ))
    });
    let (runnable_keys, targets, expired_keys, has_early_expiry): (Vec<_>, Vec<_>, Vec<_>, bool) =
        session.run_workflow_transaction(due_work).await?;
    let is_idle = runnable_keys.is_empty() && targets.is_empty();
    let is_truncated = runnable_keys.len().max(targets.len()) == limit as usize;
    session.workflows().has_backlog.store(is_truncated, Ordering::Relaxed);

    let executions = runnable_keys.into_iter().map(Task::Execute);
    for task in executions.chain(targets.into_iter().map(Task::Deliver)) {
        if !session.workflows().is_running(&task) {
            wake_task(runtime, session, task);
        }
    }

    if !expired_keys.is_empty() {
        let pruning = session.write(|step| {
            step.remove_size_limit();
            lifecycle::prune_workflows(step.get_engine_connection(), &expired_keys, PRUNED_ROW_COUNT)?;
            tables::update_summary(step)
        });
        // Waiting for durability paces the pruning of a long journal.
        session.run_workflow_transaction(pruning).await?.wait().await??;
        wake_session(runtime, session);
    } else if has_early_expiry && is_idle {
        postpone_expiry(session).await?;
    }
    Ok(())
}

/// Moves the wake time of a session that is due only because this process's clock is ahead. Otherwise each poll would
/// wake it again.
async fn postpone_expiry(session: &Session) -> Result<()> {
    let update = session.write(|step| {
        step.remove_size_limit();
        let previous_summary = step.summary();
        tables::update_summary(step)?;
        // A summary is committed only with a change of the database.
        if step.summary().wake_at_ms == previous_summary.wake_at_ms {
            Ok(())
        } else {
            lifecycle::allocate_key(step.get_engine_connection()).map(drop)
        }
    });
    session.run_workflow_transaction(update).await?.wait().await?
}
