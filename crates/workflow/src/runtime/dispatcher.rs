//! Finds a session's due work in its tables: workflows to run, messages to send, and expired workflows to prune.
//!
//! A session stays due while its tasks run or wait for the CPU, so each poll of the shard wakes it. Its tables are read again
//! only if the result can differ: after a commit, after the end of a task, or at the wake time of a further row.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use quirelog_engine::error::Result;
use quirelog_engine::session::{Session, Step};
use quirelog_format::{Lsn, SessionId};

use super::{MAX_TASK_COUNT, Runtime, Task, WorkflowSession, wake_session, wake_task};
use crate::tables::{self, lifecycle, outbox};

/// Keeps a pruning transaction about as short as a few ordinary steps.
const PRUNED_ROW_COUNT: u32 = 256;

/// Rows whose tasks are running stay due, so the limit must reach past them.
const LISTING_LIMIT: u32 = MAX_TASK_COUNT + MAX_TASK_COUNT / 8;

/// Tells whether every due row of a session has a task.
#[derive(Default)]
pub struct DispatchState(Mutex<Option<LastDispatch>>);

struct LastDispatch {
    lsn: Lsn,
    /// No further row is due before this time. It is 0 until the tasks have been started.
    valid_until_ms: u64,
}

impl DispatchState {
    pub fn is_current(&self, lsn: Lsn, now_ms: u64) -> bool {
        self.0.lock().as_ref().is_some_and(|last| last.lsn == lsn && now_ms < last.valid_until_ms)
    }

    /// Call it after a task has ended, since its row may still be due.
    pub fn invalidate(&self) {
        *self.0.lock() = None;
    }

    /// Call it before the check for running tasks. Until `finish_dispatch`, an `invalidate` then affects this dispatch.
    fn start_dispatch(&self, lsn: Lsn) {
        *self.0.lock() = Some(LastDispatch { lsn, valid_until_ms: 0 });
    }

    fn finish_dispatch(&self, valid_until_ms: u64) {
        self.0.lock().iter_mut().for_each(|last| last.valid_until_ms = valid_until_ms);
    }
}

#[derive(Default)]
struct DueWork {
    lsn: Lsn,
    runnable_keys: Vec<i64>,
    targets: Vec<SessionId>,
    expired_keys: Vec<i64>,
    /// Whether a row has expired by this process's clock, but not yet by those of the store nodes.
    has_early_expiry: bool,
    /// The earliest time at which the lists can differ without a commit.
    next_change_ms: u64,
}

fn read_due_work(step: &Step<'_>) -> Result<DueWork> {
    let (db, now_ms) = (step.get_engine_connection(), step.now_ms());
    if !tables::has_tables(db)? {
        return Ok(DueWork::default());
    }
    let (next_wake_ms, next_expiry_ms) = tables::find_next_due_times(db, now_ms)?;
    let has_expiry = next_expiry_ms <= now_ms;
    let expired_keys = match has_expiry {
        true => lifecycle::list_expired(db, step.read_time().earliest_ms(), PRUNED_ROW_COUNT)?,
        false => Vec::new(),
    };
    Ok(DueWork {
        lsn: step.lsn(),
        runnable_keys: lifecycle::list_runnable(db, now_ms, LISTING_LIMIT)?,
        targets: outbox::list_targets(db, now_ms, LISTING_LIMIT)?,
        has_early_expiry: has_expiry && expired_keys.is_empty(),
        expired_keys,
        next_change_ms: next_wake_ms.min(next_expiry_ms),
    })
}

pub async fn dispatch_due_work(runtime: &Arc<Runtime>, session: &Arc<Session>) -> Result<()> {
    let state = &session.workflows().dispatch_state;
    if state.is_current(session.pages().get_state().lsn, runtime.engine.clock.now_ms()) {
        return Ok(());
    }
    metrics::counter!("quirelog_workflow_dispatches_total").increment(1);
    let DueWork { lsn, runnable_keys, targets, expired_keys, has_early_expiry, next_change_ms } =
        session.run_workflow_transaction(session.read_ungated(|step| read_due_work(step))).await?;
    let is_idle = runnable_keys.is_empty() && targets.is_empty();
    let is_truncated = runnable_keys.len().max(targets.len()) == LISTING_LIMIT as usize;
    session.workflows().has_backlog.store(is_truncated, Ordering::Relaxed);

    state.start_dispatch(lsn);
    let executions = runnable_keys.into_iter().map(Task::Execute);
    for task in executions.chain(targets.into_iter().map(Task::Deliver)) {
        if !session.workflows().is_running(&task) {
            wake_task(runtime, session, task);
        }
    }
    state.finish_dispatch(next_change_ms);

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
