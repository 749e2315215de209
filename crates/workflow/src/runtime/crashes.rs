//! Pauses a workflow whose code has ended a serving process, instead of running it again.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use quirelog_engine::crash_monitor::{CodeAdmission, CodeId, CodeUnit, CrashMonitor, TrackingGuard};
use quirelog_engine::error::Result;
use quirelog_engine::session::Session;

use super::Runtime;
use super::hang::pause_until_resumed;
use super::loader::needs_worker;
use crate::tables::{journal, lifecycle};

const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The code did not run. The workflow is paused, unless it has ended.
pub struct Blamed {
    pub reason: String,
}

/// Runs the result of `start_code`, which executes or replays the workflow `key`, unless that workflow is blamed for a crash.
pub async fn run_monitored<T, F: Future<Output = Result<T>>>(
    runtime: &Runtime,
    session: &Arc<Session>,
    key: i64,
    start_code: impl FnOnce() -> F,
) -> Result<Result<T, Blamed>> {
    let mut tracking = None;
    if let Some(monitor) = session.get_crash_monitor() {
        monitor.wait_for_evidence(session).await;
        if monitor.has_inherited_work(session, runtime.engine.clock.now_ms()) || monitor.has_evidence(session.id()) {
            match Box::pin(admit_workflow(runtime, monitor, session, key)).await? {
                Ok(admitted_tracking) => tracking = admitted_tracking,
                Err(blamed) => return Ok(Err(blamed)),
            }
        }
    }
    let mut code = pin!(start_code());
    if let Some((_guard, position)) = tracking {
        tokio::select! {
            biased;
            result = &mut code => return result.map(Ok),
            () = Box::pin(wait_for_progress(session, key, position)) => {}
        }
    }
    code.await.map(Ok)
}

/// The key and the length of a workflow's journal.
type JournalPosition = (i64, u32);

async fn admit_workflow(
    runtime: &Runtime,
    monitor: &Arc<CrashMonitor>,
    session: &Arc<Session>,
    key: i64,
) -> Result<Result<Option<(TrackingGuard, JournalPosition)>, Blamed>> {
    let read = session.read_ungated(|step| {
        let db = step.get_engine_connection();
        let Some(row) = lifecycle::find_by_key(db, key)? else { return Ok(None) };
        let position = (row.journal_key, journal::count_entries(db, row.journal_key)?);
        let source = lifecycle::read_source(db, key)?;
        // Code that runs in a worker cannot end this process.
        Ok((!needs_worker(runtime, &source)).then_some((source.id, row.wake_at_ms, position)))
    });
    let Some((id, wake_at_ms, position)) = read.await? else { return Ok(Ok(None)) };
    // A workflow that is tracked while it waits for a migration shares every loss with it, so neither would be blamed. The
    // loader handles a migration's failure.
    if wake_at_ms.is_some() {
        _ = session.migrate(&runtime.registry.migrations).await?;
    }
    let is_inherited = wake_at_ms.is_some_and(|wake_at_ms| monitor.is_inherited(session.id(), wake_at_ms));
    let code = CodeId { session: Some(session.id().clone()), unit: CodeUnit::Workflow { id: id.clone() } };
    match monitor.admit_code(code.clone(), is_inherited).await {
        CodeAdmission::Untracked => Ok(Ok(None)),
        CodeAdmission::Tracked(guard) => Ok(Ok(Some((guard, position)))),
        CodeAdmission::Blamed { reason } => {
            pause_until_resumed(session, key, &id, &reason).await?;
            monitor.clear_blame(code).await;
            Ok(Err(Blamed { reason }))
        }
    }
}

/// Returns once the journal has durably left `position`. A crash before that would repeat the same code.
async fn wait_for_progress(session: &Session, key: i64, position: JournalPosition) {
    loop {
        tokio::time::sleep(PROGRESS_CHECK_INTERVAL).await;
        let read = session.read(|step| -> Result<bool> {
            let db = step.get_engine_connection();
            let Some(row) = lifecycle::find_by_key(db, key)? else { return Ok(true) };
            Ok((row.journal_key, journal::count_entries(db, row.journal_key)?) != position)
        });
        if let Ok(gated) = read.await
            && let Ok(Ok(true)) = gated.wait().await
        {
            return;
        }
    }
}
