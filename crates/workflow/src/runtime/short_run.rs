//! Runs a short workflow inside the transaction of its start, so that all of it is one commit record.
//!
//! A workflow is short if it returns an output after at most one `transact` step, and otherwise only records values. Its run
//! is all or nothing: as soon as the code does anything else, the transaction is rolled back and the workflow is started in
//! the ordinary way. No attempt of a `run` step and no message has begun by then. See journal/one-record-workflows.md.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use futures::FutureExt;
use quirelog_admission::Class;
use quirelog_engine::error::{Error, Outcome, Result};
use quirelog_engine::session::{Gated, Session, Step, StepError};
use quirelog_engine::task::convert_join_error;
use quirelog_faults::{Switch, has_switch};
use quirelog_workflow_protocol::RunInput;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use super::executor::{STEP_COUNTER, build_entry};
use super::hang::StartIdentity;
use super::recorder::record_value;
use super::{HangGuard, Runtime};
use crate::actions::StartRequest;
use crate::entry::Entry;
use crate::operations::Exit;
use crate::run::Run;
use crate::sdk_run::SdkRun;
use crate::tables::{self, journal, lifecycle};
use crate::time::{convert_to_ms, convert_to_timestamp};
use crate::work::{Queue, Work};
use crate::{Definition, Registry, Status, WorkflowInfo, events};

/// Bounds the time for which a run holds the session's lock.
const MAX_ENTRY_COUNT: usize = 32;
/// The code of a workflow that is never short runs in one of 2 to this power of its starts.
const MAX_BACKOFF_EXPONENT: u32 = 10;

/// By the name of each compiled workflow.
pub struct ShortRunBackoffs(FxHashMap<String, ShortRunBackoff>);

/// Skips twice as many starts after each run in a row that was rolled back or slow. A lost update does no harm.
#[derive(Default)]
struct ShortRunBackoff {
    failure_count: AtomicU32,
    remaining_skip_count: AtomicU32,
}

impl ShortRunBackoffs {
    pub fn new(registry: &Registry) -> Self {
        Self(registry.list_names().into_iter().map(|name| (name.to_owned(), ShortRunBackoff::default())).collect())
    }
}

impl ShortRunBackoff {
    fn take_skip(&self) -> bool {
        let skip_count = self.remaining_skip_count.load(Ordering::Relaxed);
        if skip_count > 0 {
            self.remaining_skip_count.store(skip_count - 1, Ordering::Relaxed);
        }
        skip_count > 0
    }

    fn record_run(&self, is_success: bool) {
        let failure_count = self.failure_count.load(Ordering::Relaxed);
        if !is_success {
            self.remaining_skip_count.store((1 << failure_count) - 1, Ordering::Relaxed);
            self.failure_count.store((failure_count + 1).min(MAX_BACKOFF_EXPONENT), Ordering::Relaxed);
        } else if failure_count > 0 {
            self.failure_count.store(0, Ordering::Relaxed);
        }
    }
}

/// Rolls the transaction back. The ordinary path meets the cause again, and reports it.
struct Rollback;

impl From<Error> for Rollback {
    fn from(_: Error) -> Self {
        Self
    }
}

impl From<StepError> for Rollback {
    fn from(_: StepError) -> Self {
        Self
    }
}

impl From<rusqlite::Error> for Rollback {
    fn from(_: rusqlite::Error) -> Self {
        Self
    }
}

/// Returns the completed workflow once it is durable. `None` means that nothing was committed, and that `request` must take
/// the ordinary path. It waits for no page and no lock beyond `deadline`.
pub async fn try_short_run(
    runtime: &Arc<Runtime>,
    session: &Arc<Session>,
    request: &Arc<StartRequest>,
    deadline: Instant,
) -> Result<Option<WorkflowInfo>> {
    if !may_run_code(runtime, session, request).await {
        return Ok(None);
    }
    let run = ShortRun { runtime: runtime.clone(), session: session.clone(), request: request.clone() };
    // Code that hangs keeps its task, and ends the session's epoch. The request is then repeated. The task ends with the
    // request, since no budget counts the input afterwards.
    let task = AbortOnDropHandle::new(tokio::spawn(run.commit(deadline)));
    let result = tokio::select! {
        biased;
        result = task => result.map_err(convert_join_error).flatten()?,
        () = session.wait_until_closed() => {
            return Err(Error::ownership_lost("the session was closed").with_outcome(Outcome::Unknown));
        }
    };
    let Some((workflow, gate)) = result else { return Ok(None) };
    gate.wait().await.map(|()| Some(workflow))
}

async fn may_run_code(runtime: &Runtime, session: &Session, request: &StartRequest) -> bool {
    let Some(backoff) = runtime.short_run_backoffs.0.get(&request.name) else { return false };
    // Both exist to test replays.
    let needs_executor =
        runtime.registry.evicts_at_every_step.load(Ordering::Relaxed) || has_switch(Switch::Version1Runs);
    if needs_executor || !request.is_valid() || !session.is_migrated() || !runtime.engine.may_run_workflows(session) {
        return false;
    }
    // A crash leaves no row that the next owner would find due, so the request's age tells whether it may have caused one.
    if let Some(monitor) = session.get_crash_monitor() {
        monitor.wait_for_evidence(session).await;
        if monitor.has_evidence(session.id())
            || monitor.may_be_fatal_request(session.id(), request.created_at_ms, runtime.engine.clock.now_ms())
        {
            return false;
        }
    }
    let identify_start = || StartIdentity::new(session.id(), &request.id, &request.name, &request.input);
    runtime.hung_workflows.find_start(identify_start).is_none() && !backoff.take_skip()
}

struct ShortRun {
    runtime: Arc<Runtime>,
    session: Arc<Session>,
    request: Arc<StartRequest>,
}

impl ShortRun {
    async fn commit(self, deadline: Instant) -> Result<Option<(WorkflowInfo, Gated<()>)>> {
        let Self { runtime, session, request } = &self;
        let (mut code_duration, mut may_have_committed) = (None, false);
        let write = session.write(|step| {
            may_have_committed = false;
            let db = step.get_engine_connection();
            tables::ensure_tables(db, session.id())?;
            // A transaction that has left its worker is slow, and would delay the start's reply.
            if step.is_blocking() || step.summary().is_held() || lifecycle::find_by_id(db, &request.id)?.is_some() {
                return Err(Rollback);
            }
            let (time_ms, started_at) = (step.now_ms(), Instant::now());
            // Application code can panic outside of a poll, in a destructor.
            let result = catch_unwind(AssertUnwindSafe(|| self.run_code(step, time_ms)));
            code_duration = Some(started_at.elapsed());
            let (entries, output) = result.unwrap_or(Err(Rollback))?;
            let workflow = self.insert_rows(step, &entries, &output, time_ms)?;
            may_have_committed = true;
            Ok((workflow, entries.len()))
        });
        let result = {
            let write = pin!(timeout_at(deadline, write));
            session.get_admission().cpu.measure_work(Class::Request, session.get_key(), write).await
        };
        let result = result.map(|result| result.map(Gated::split));
        if let Some(duration) = code_duration {
            let is_success =
                matches!(result, Ok(Ok((Ok(_), _)))) && duration <= runtime.engine.config.limits.inline_budget;
            runtime.short_run_backoffs.0[&request.name].record_run(is_success);
        }
        match result {
            Ok(Ok((Ok((workflow, entry_count)), gate))) => {
                events::report_start(session.id(), &request.id, &request.name);
                STEP_COUNTER.increment(entry_count as u64);
                events::report_finish(session.id(), &request.id, None);
                Ok(Some((workflow, gate)))
            }
            Ok(Err(error)) if may_have_committed || code_duration.is_none() => Err(error),
            Err(_) if may_have_committed => {
                Err(Error::unavailable("the workflow's commit outlasted wait_ms").with_outcome(Outcome::Unknown))
            }
            // A page or memory that only the workflow's step needs must not make its start fail.
            _ => Ok(None),
        }
    }

    /// Runs the code from its beginning, and returns its entries and its output.
    fn run_code(&self, step: &mut Step<'_>, time_ms: u64) -> Result<(Vec<Entry>, String), Rollback> {
        let mut run =
            self.create_run(self.runtime.registry.get_definition(&self.request.name).ok_or(Rollback)?, time_ms);
        let (mut entries, mut has_transacted) = (Vec::new(), false);
        step.set_sql_time(time_ms);
        while entries.len() <= MAX_ENTRY_COUNT {
            run.advance().now_or_never().ok_or(Rollback)??;
            let operations = run.get_operations();
            match operations.exit.take() {
                Some(Exit::Returned(Ok(output))) => return Ok((entries, output)),
                None if operations.iterate().all(|(_, operation)| is_short_work(&operation.work)) => {}
                _ => break,
            }
            let (id, output) = match (operations.find_unrecorded(), operations.find_due(Queue::Transact, 0)) {
                (Some(id), _) => (id, operations.get(id).and_then(|operation| record_value(&operation.work, time_ms))),
                (None, Some(id)) if !std::mem::replace(&mut has_transacted, true) => {
                    let output = step.run_application_sql(|connection| {
                        run.run_transaction(id, connection).and_then(|result| result.ok()?.ok()).ok_or(Rollback)
                    });
                    (id, Some(Ok(output?)))
                }
                _ => break,
            };
            let entry = output.and_then(|outcome| build_entry(&mut run, id, outcome)).ok_or(Rollback)?;
            entries.push(entry.clone());
            run.deliver(entry);
        }
        Err(Rollback)
    }

    fn create_run(&self, definition: &dyn Definition, time_ms: u64) -> SdkRun {
        let Self { runtime, session, request } = self;
        let input = RunInput {
            session_id: session.id().to_string(),
            workflow_id: request.id.clone(),
            workflow_name: request.name.clone(),
            input: request.input.clone(),
        };
        let hang_guard = HangGuard::for_start(runtime, session, request);
        SdkRun::new(definition.create_instance(input, hang_guard, &runtime.registry), time_ms)
    }

    /// Leaves the rows that the ordinary path would have left.
    fn insert_rows(&self, step: &mut Step<'_>, entries: &[Entry], output: &str, time_ms: u64) -> Result<WorkflowInfo> {
        let (request, retention_ms) = (&self.request, convert_to_ms(self.runtime.engine.config.limits.retention));
        let journal =
            lifecycle::insert_completed_workflow(step, &request.describe_workflow(), output, time_ms, retention_ms)?;
        for (index, entry) in (0..).zip(entries) {
            journal::append_entry(step.get_engine_connection(), journal, index, entry, time_ms)?;
        }
        step.append_journal("workflow_start", &request.id)?;
        tables::update_summary_after_short_run(step, &request.name)?;
        Ok(WorkflowInfo {
            id: request.id.clone(),
            name: request.name.clone(),
            status: Status::Completed,
            output: serde_json::from_str(output).map(Some).map_err(|error| Error::internal(error.to_string()))?,
            error: None,
            waiting_for: Vec::new(),
            is_cancel_requested: false,
            created_at: convert_to_timestamp(time_ms),
            wake_at: None,
            journal_version: 2,
            warning: None,
            is_started: Some(true),
        })
    }
}

fn is_short_work(work: &Work) -> bool {
    matches!(work, Work::Transact | Work::Marker(_) | Work::ReadClock | Work::DrawInteger | Work::DrawUuid)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_failure_in_a_row_doubles_the_interval_between_runs() {
        let backoff = ShortRunBackoff::default();
        let count_skips_after = |is_success| {
            backoff.record_run(is_success);
            std::iter::from_fn(|| backoff.take_skip().then_some(())).count()
        };
        assert_eq!([false; 12].map(count_skips_after), [0, 1, 3, 7, 15, 31, 63, 127, 255, 511, 1023, 1023]);
        assert_eq!([true, false, false].map(count_skips_after), [0, 0, 1]);
    }
}
