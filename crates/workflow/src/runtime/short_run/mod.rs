//! Runs a short workflow before its start commits, so that all of it is one commit record.
//!
//! A workflow is short if it returns an output after at most one `transact` step, and otherwise only records values. Its run
//! is all or nothing: as soon as the code does anything else, the transaction is rolled back and the workflow is started in
//! the ordinary way. No attempt of a `run` step and no message has begun by then. See journal/one-record-workflows.md.

mod in_process;
mod in_worker;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;

pub use in_process::ShortRunBackoffs;
use quirelog_admission::Class;
use quirelog_engine::error::{Error, ErrorCode, Outcome, Result};
use quirelog_engine::session::{Ending, Gated, InteractiveTransaction, Session, Step, StepError};
use quirelog_faults::{Switch, has_switch};
use quirelog_workflow_protocol::RunInput;
use tokio::time::{Instant, timeout_at};

use super::Runtime;
use super::executor::{STEP_COUNTER, build_entry};
use super::recorder::record_value;
use crate::actions::StartRequest;
use crate::entry::Entry;
use crate::operations::{Exit, OperationId, Operations};
use crate::run::Run;
use crate::sdk_run::SdkRun;
use crate::tables::{self, journal, lifecycle};
use crate::time::{convert_to_ms, convert_to_timestamp};
use crate::work::{Queue, Work};
use crate::{Status, WorkflowInfo, events};

/// Bounds the time for which a run holds the session's lock.
const MAX_ENTRY_COUNT: usize = 32;

/// Why the transaction is rolled back.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Rollback {
    /// The ordinary path meets the cause again, and reports it.
    NotShort,
    /// Another step has changed what a worker's function has read.
    Conflict,
}

impl From<Error> for Rollback {
    fn from(error: Error) -> Self {
        if error.code == ErrorCode::TransactionConflict { Self::Conflict } else { Self::NotShort }
    }
}

impl From<StepError> for Rollback {
    fn from(_: StepError) -> Self {
        Self::NotShort
    }
}

impl From<rusqlite::Error> for Rollback {
    fn from(_: rusqlite::Error) -> Self {
        Self::NotShort
    }
}

/// What the code of a short workflow has done.
struct CompletedRun {
    entries: Vec<Entry>,
    output: String,
    time_ms: u64,
}

/// The workflow, with the gate of its commit.
type CommittedRun = (WorkflowInfo, Gated<()>);

/// How the write of a run has ended, unless that is unknown.
enum Commit {
    Done(CommittedRun),
    RolledBack(Rollback),
    /// Nothing has committed. `None` stands for the deadline.
    Failed(Option<Error>),
}

/// Runs the one `transact` step, and returns its value.
trait TransactRunner {
    /// Whether the run may continue with `operations` in progress.
    fn allows_operations(&self, _operations: &Operations) -> bool {
        true
    }

    async fn run_transact(&mut self, run: &mut SdkRun, id: OperationId) -> Result<String, Rollback>;
}

#[derive(Clone)]
struct ShortRun {
    runtime: Arc<Runtime>,
    session: Arc<Session>,
    request: Arc<StartRequest>,
    deadline: Instant,
}

/// Returns the completed workflow once it is durable. `None` means that nothing was committed, and that `request` must take
/// the ordinary path. It waits for no page, no lock and no worker beyond `deadline`.
pub async fn try_short_run(
    runtime: &Arc<Runtime>,
    session: &Arc<Session>,
    request: &Arc<StartRequest>,
    deadline: Instant,
) -> Result<Option<WorkflowInfo>> {
    // Both exist to test replays.
    let needs_executor =
        runtime.registry.evicts_at_every_step.load(Ordering::Relaxed) || has_switch(Switch::Version1Runs);
    if needs_executor || !request.is_valid() || !session.is_migrated() || !runtime.engine.may_run_workflows(session) {
        return Ok(None);
    }
    let run = ShortRun { runtime: runtime.clone(), session: session.clone(), request: request.clone(), deadline };
    let commit = async {
        match runtime.registry.get_definition(&request.name) {
            Some(_) => run.commit_in_process().await,
            None => Box::pin(run.commit_in_worker()).await,
        }
    };
    let result = tokio::select! {
        biased;
        result = commit => result?,
        () = session.wait_until_closed() => {
            return Err(Error::ownership_lost("the session was closed").with_outcome(Outcome::Unknown));
        }
    };
    let Some((workflow, gate)) = result else { return Ok(None) };
    gate.wait().await.map(|()| Some(workflow))
}

impl ShortRun {
    fn build_input(&self) -> RunInput {
        RunInput {
            session_id: self.session.id().to_string(),
            workflow_id: self.request.id.clone(),
            workflow_name: self.request.name.clone(),
            input: self.request.input.clone(),
        }
    }

    /// Inserts the rows of the run that `get_run` returns, in the step that ends `interactive` if there is one.
    async fn commit_run<R: AsRef<CompletedRun>>(
        &self,
        interactive: Option<(&mut InteractiveTransaction, Ending<'_>)>,
        mut get_run: impl FnMut(&mut Step<'_>) -> Result<R, Rollback> + Send,
    ) -> Result<Commit> {
        let Self { session, request, .. } = self;
        let mut may_have_committed = false;
        let write_rows = |step: &mut Step<'_>| {
            may_have_committed = false;
            if step.summary().is_held() {
                return Err(Rollback::NotShort);
            }
            tables::ensure_tables(step.get_engine_connection(), session.id())?;
            let run = get_run(step)?;
            let workflow = self.insert_rows(step, run.as_ref())?;
            may_have_committed = true;
            Ok((workflow, run.as_ref().entries.len()))
        };
        let write = async {
            match interactive {
                Some((transaction, ending)) => Box::pin(transaction.finish(ending, write_rows)).await,
                None => session.write(write_rows).await,
            }
        };
        let result = {
            let write = pin!(timeout_at(self.deadline, write));
            session.get_admission().cpu.measure_work(Class::Request, session.get_key(), write).await
        };
        match result.map(|result| result.map(Gated::split)) {
            Ok(Ok((Ok((workflow, entry_count)), gate))) => {
                events::report_start(session.id(), &request.id, &request.name);
                STEP_COUNTER.increment(entry_count as u64);
                events::report_finish(session.id(), &request.id, None);
                Ok(Commit::Done((workflow, gate)))
            }
            Ok(Ok((Err(rollback), _))) => Ok(Commit::RolledBack(rollback)),
            Ok(Err(error)) if may_have_committed => Err(error),
            Err(_) if may_have_committed => {
                Err(Error::unavailable("the workflow's commit outlasted wait_ms").with_outcome(Outcome::Unknown))
            }
            Ok(Err(error)) => Ok(Commit::Failed(Some(error))),
            Err(_) => Ok(Commit::Failed(None)),
        }
    }

    /// Leaves the rows that the ordinary path would have left. It fails if the workflow's id exists.
    fn insert_rows(&self, step: &mut Step<'_>, run: &CompletedRun) -> Result<WorkflowInfo> {
        let CompletedRun { entries, output, time_ms } = run;
        let (request, retention_ms) = (&self.request, convert_to_ms(self.runtime.engine.config.limits.retention));
        let journal =
            lifecycle::insert_completed_workflow(step, &request.describe_workflow(), output, *time_ms, retention_ms)?;
        for (index, entry) in (0..).zip(entries) {
            journal::append_entry(step.get_engine_connection(), journal, index, entry, *time_ms)?;
        }
        step.append_journal("workflow_start", &request.id)?;
        tables::update_summary(step)?;
        Ok(WorkflowInfo {
            id: request.id.clone(),
            name: request.name.clone(),
            status: Status::Completed,
            output: serde_json::from_str(output).map(Some).map_err(|error| Error::internal(error.to_string()))?,
            error: None,
            waiting_for: Vec::new(),
            is_cancel_requested: false,
            created_at: convert_to_timestamp(*time_ms),
            wake_at: None,
            journal_version: 2,
            warning: None,
            is_started: Some(true),
        })
    }
}

impl AsRef<Self> for CompletedRun {
    fn as_ref(&self) -> &Self {
        self
    }
}

/// Runs the code from its beginning to its end. `time_ms` is the workflow's time.
async fn run_code(mut run: SdkRun, time_ms: u64, runner: &mut impl TransactRunner) -> Result<CompletedRun, Rollback> {
    let (mut entries, mut has_transacted) = (Vec::new(), false);
    while entries.len() <= MAX_ENTRY_COUNT {
        run.advance().await?;
        let operations = run.get_operations();
        match operations.exit.take() {
            Some(Exit::Returned(Ok(output))) => return Ok(CompletedRun { entries, output, time_ms }),
            None if operations.iterate().all(|(_, operation)| is_short_work(&operation.work))
                && runner.allows_operations(operations) => {}
            _ => break,
        }
        let (id, output) = match (operations.find_unrecorded(), operations.find_due(Queue::Transact, 0)) {
            (Some(id), _) => (id, operations.get(id).and_then(|operation| record_value(&operation.work, time_ms))),
            (None, Some(id)) if !std::mem::replace(&mut has_transacted, true) => {
                (id, Some(Ok(runner.run_transact(&mut run, id).await?)))
            }
            _ => break,
        };
        let entry = output.and_then(|outcome| build_entry(&mut run, id, outcome)).ok_or(Rollback::NotShort)?;
        entries.push(entry.clone());
        run.deliver(entry);
    }
    Err(Rollback::NotShort)
}

fn is_short_work(work: &Work) -> bool {
    matches!(work, Work::Transact | Work::Marker(_) | Work::ReadClock | Work::DrawInteger | Work::DrawUuid)
}
