//! Pauses a workflow whose code does not return.
//!
//! Its thread cannot be stopped, and may hold the session's lock. So the session's epoch ends, which fences that thread,
//! and the next epoch stores the pause. Until then this process does not load the workflow.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quirelog_engine::crash_monitor::{CodeId, CodeUnit};
use quirelog_engine::error::Result;
use quirelog_engine::session::Session;
use quirelog_format::SessionId;
use quirelog_watchdog::{HangListener, SectionCrashListener, run_with_hang_timeout};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::runtime::Handle;

use super::{RETRY_BACKOFF, Runtime, WorkflowSession};
use crate::Status;
use crate::actions::StartRequest;
use crate::run_identity::hash_parts;
use crate::tables::{self, lifecycle};

/// The hang timeout exceeds the step timeout by half, and by at least this, so that slow SQL fails only its step.
const MIN_TIMEOUT_MARGIN: Duration = Duration::from_secs(1);

/// The hung workflows whose pause is not durable yet.
#[derive(Default)]
pub struct HungWorkflows {
    keys: Mutex<FxHashSet<(SessionId, i64)>>,
    /// The reasons of those that hung in the transaction of their start, and so have no row until it is repeated.
    starts: Mutex<FxHashMap<StartIdentity, String>>,
}

#[derive(PartialEq, Eq, Hash)]
pub struct StartIdentity([u8; 16]);

impl StartIdentity {
    pub fn new(session: &SessionId, workflow_id: &str, name: &str, input: &str) -> Self {
        Self(hash_parts([session.as_str(), workflow_id, name, input]))
    }
}

impl HungWorkflows {
    pub fn contains(&self, session: &SessionId, key: i64) -> bool {
        let workflows = self.keys.lock();
        !workflows.is_empty() && workflows.contains(&(session.clone(), key))
    }

    /// Returns the reason for the pause. `identify_start` is called only if some start has hung.
    pub fn find_start(&self, identify_start: impl FnOnce() -> StartIdentity) -> Option<String> {
        let is_empty = self.starts.lock().is_empty();
        let identity = (!is_empty).then(identify_start)?;
        self.starts.lock().get(&identity).cloned()
    }

    pub fn remove_start(&self, identity: &StartIdentity) {
        self.starts.lock().remove(identity);
    }
}

/// Runs the application code of one workflow in memory.
pub struct HangGuard {
    runtime: Arc<Runtime>,
    session: Arc<Session>,
    workflow: GuardedWorkflow,
    workflow_id: String,
    tokio_runtime: Handle,
}

enum GuardedWorkflow {
    Stored { key: i64 },
    Starting(Arc<StartRequest>),
}

impl HangGuard {
    pub(super) fn new(runtime: &Arc<Runtime>, session: &Arc<Session>, key: i64, workflow_id: String) -> Arc<Self> {
        Self::for_workflow(runtime, session, GuardedWorkflow::Stored { key }, workflow_id)
    }

    /// For code that runs before the start of `request` has committed.
    pub(super) fn for_start(runtime: &Arc<Runtime>, session: &Arc<Session>, request: &Arc<StartRequest>) -> Arc<Self> {
        Self::for_workflow(runtime, session, GuardedWorkflow::Starting(request.clone()), request.id.clone())
    }

    fn for_workflow(
        runtime: &Arc<Runtime>,
        session: &Arc<Session>,
        workflow: GuardedWorkflow,
        workflow_id: String,
    ) -> Arc<Self> {
        let (runtime, session) = (runtime.clone(), session.clone());
        Arc::new(Self { runtime, session, workflow, workflow_id, tokio_runtime: Handle::current() })
    }

    pub fn run_code<T>(self: &Arc<Self>, code: impl FnOnce() -> T) -> T {
        let step_timeout = self.runtime.engine.config.limits.sqlite.execution_timeout;
        let timeout = step_timeout.saturating_add((step_timeout / 2).max(MIN_TIMEOUT_MARGIN));
        run_with_hang_timeout(timeout, self.clone(), code)
    }

    /// Gives up once another process owns the session. That one detects the hang again.
    async fn pause_workflow(self: Arc<Self>, key: i64, reason: String) {
        let (engine, id) = (&self.runtime.engine, self.session.id());
        tracing::error!(session = %id, workflow_id = self.workflow_id, reason, "pausing a hung workflow");
        let mut backoff = RETRY_BACKOFF;
        while let Err(error) = self.write_pause(key, &reason).await {
            tracing::warn!(session = %id, %error, "cannot pause a hung workflow");
            if !error.is_retryable() || !engine.is_owner(id) {
                break;
            }
            tokio::time::sleep(backoff.draw_delay()).await;
        }
        self.runtime.hung_workflows.keys.lock().remove(&(id.clone(), key));
    }

    async fn write_pause(&self, key: i64, reason: &str) -> Result<()> {
        let session = self.runtime.engine.open_session(self.session.id(), false).await?;
        pause_until_resumed(&session, key, &self.workflow_id, reason).await
    }
}

impl HangListener for HangGuard {
    fn create_crash_listener(&self) -> Option<Arc<dyn SectionCrashListener>> {
        let unit = CodeUnit::Workflow { id: self.workflow_id.clone() };
        let code = CodeId { session: Some(self.session.id().clone()), unit };
        Some(self.session.get_crash_monitor()?.create_listener(code))
    }

    fn report_hang(self: Arc<Self>, timeout: Duration) {
        let reason = format!("the code hung: it computed or blocked for more than {timeout:?} without awaiting");
        let (hung_workflows, session_id) = (&self.runtime.hung_workflows, self.session.id());
        match &self.workflow {
            &GuardedWorkflow::Stored { key } => {
                hung_workflows.keys.lock().insert((session_id.clone(), key));
                self.session.abandon();
                self.tokio_runtime.spawn(self.clone().pause_workflow(key, reason));
            }
            GuardedWorkflow::Starting(request) => {
                let identity = StartIdentity::new(session_id, &request.id, &request.name, &request.input);
                hung_workflows.starts.lock().insert(identity, reason.clone());
                self.session.abandon();
                tracing::error!(session = %session_id, workflow_id = request.id, reason, "a workflow hung in its start");
            }
        }
    }
}

/// Returns once the pause is durable. No deployment ends it, because a replay could hang or crash in the same way.
pub(super) async fn pause_until_resumed(session: &Session, key: i64, workflow_id: &str, reason: &str) -> Result<()> {
    let write = session.write(|step| {
        step.remove_size_limit();
        let (db, now_ms) = (step.get_engine_connection(), step.now_ms());
        // The session may have been deleted and created again.
        let row = if tables::has_tables(db)? { lifecycle::find_by_id(db, workflow_id)? } else { None };
        let Some(row) = row.filter(|row| row.key == key && (row.status.is_active() || row.status == Status::Paused))
        else {
            return Ok(());
        };
        row.mark_paused(db, reason, None)?;
        row.release_successor(db, now_ms)?;
        tables::update_summary(step)
    });
    write.await?.wait().await??;
    crate::events::report_pause(session.id(), workflow_id, reason);
    session.workflows().notify_watchers(key);
    Ok(())
}
