//! The short run of a compiled workflow. All its code runs inside the transaction of its start.

use std::panic::{AssertUnwindSafe, catch_unwind};

use futures::FutureExt;
use quirelog_engine::SkipBackoff;
use quirelog_engine::error::Result;
use quirelog_engine::session::Step;
use quirelog_engine::task::convert_join_error;
use rustc_hash::FxHashMap;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::{Commit, CommittedRun, CompletedRun, Rollback, ShortRun, TransactRunner, run_code};
use crate::Registry;
use crate::operations::OperationId;
use crate::run::Run;
use crate::runtime::HangGuard;
use crate::runtime::hang::StartIdentity;
use crate::sdk_run::SdkRun;
use crate::tables::lifecycle;

/// By the name of each compiled workflow. A run fails if it is rolled back or slow.
pub struct ShortRunBackoffs(FxHashMap<String, SkipBackoff>);

impl ShortRunBackoffs {
    pub fn new(registry: &Registry) -> Self {
        Self(registry.list_names().into_iter().map(|name| (name.to_owned(), SkipBackoff::default())).collect())
    }
}

impl TransactRunner for Step<'_> {
    async fn run_transact(&mut self, run: &mut SdkRun, id: OperationId) -> Result<String, Rollback> {
        self.run_application_sql(|connection| {
            run.run_transaction(id, connection).and_then(|result| result.ok()?.ok()).ok_or(Rollback::NotShort)
        })
    }
}

impl ShortRun {
    pub(super) async fn commit_in_process(self) -> Result<Option<CommittedRun>> {
        if self.may_have_failed_fatally().await || self.get_backoff().take_skip() {
            return Ok(None);
        }
        // Code that hangs keeps its task, and ends the session's epoch. The request is then repeated. The task ends with the
        // request, since no budget counts the input afterwards.
        let task = AbortOnDropHandle::new(tokio::spawn(self.commit_with_code()));
        task.await.map_err(convert_join_error).flatten()
    }

    fn get_backoff(&self) -> &SkipBackoff {
        &self.runtime.short_run_backoffs.0[&self.request.name]
    }

    /// Whether an earlier copy of the request may have hung or ended a serving process.
    async fn may_have_failed_fatally(&self) -> bool {
        let Self { runtime, session, request, .. } = self;
        // A crash leaves no row that the next owner would find due, so the request's age tells whether it may have caused one.
        if let Some(monitor) = session.get_crash_monitor() {
            monitor.wait_for_evidence(session).await;
            if monitor.has_evidence(session.id())
                || monitor.may_be_fatal_request(session.id(), request.created_at_ms, runtime.engine.clock.now_ms())
            {
                return true;
            }
        }
        let identify_start = || StartIdentity::new(session.id(), &request.id, &request.name, &request.input);
        runtime.hung_workflows.find_start(identify_start).is_some()
    }

    async fn commit_with_code(self) -> Result<Option<CommittedRun>> {
        let mut code_duration = None;
        let commit = self.commit_run(None, |step| {
            // A transaction that has left its worker is slow, and would delay the start's reply.
            if step.is_blocking() || lifecycle::find_by_id(step.get_engine_connection(), &self.request.id)?.is_some() {
                return Err(Rollback::NotShort);
            }
            let started_at = Instant::now();
            // Application code can panic outside of a poll, in a destructor.
            let result = catch_unwind(AssertUnwindSafe(|| self.run_code_in_step(step)));
            code_duration = Some(started_at.elapsed());
            result.unwrap_or(Err(Rollback::NotShort))
        });
        let commit = commit.await;
        if let Some(duration) = code_duration {
            let is_fast = duration <= self.runtime.engine.config.limits.inline_budget;
            self.get_backoff().record_attempt(is_fast && matches!(commit, Ok(Commit::Done(_))));
        }
        match commit? {
            Commit::Done(committed) => Ok(Some(committed)),
            Commit::Failed(Some(error)) if code_duration.is_none() => Err(error),
            // A page or memory that only the workflow's step needs must not make its start fail.
            _ => Ok(None),
        }
    }

    fn run_code_in_step(&self, step: &mut Step<'_>) -> Result<CompletedRun, Rollback> {
        let Self { runtime, session, request, .. } = self;
        let definition = runtime.registry.get_definition(&request.name).ok_or(Rollback::NotShort)?;
        let (hang_guard, time_ms) = (HangGuard::for_start(runtime, session, request), step.now_ms());
        let run = SdkRun::new(definition.create_instance(self.build_input(), hang_guard, &runtime.registry), time_ms);
        step.set_sql_time(time_ms);
        run_code(run, time_ms, step).now_or_never().unwrap_or(Err(Rollback::NotShort))
    }
}
