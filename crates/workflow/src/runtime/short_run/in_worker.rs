//! The short run of a worker's workflow. Its `transact` step is an interactive transaction, which stays open until the code
//! has returned, and commits with the workflow's rows.
//!
//! The worker delivers the step's value to the code without waiting for the commit, which saves a round trip. That is safe
//! because the run is discarded unless exactly that value commits.

use std::pin::pin;

use quirelog_admission::Class;
use quirelog_engine::clock::wait_for_clock_check;
use quirelog_engine::error::Result;
use quirelog_engine::session::{Ending, InteractiveTransaction, TransactionAccess, TransactionOptions};
use quirelog_engine::sql::Statement;
use tokio::time::{Instant, timeout_at};

use super::{Commit, CommittedRun, CompletedRun, MAX_RUN_DURATION, Rollback, ShortRun, TransactRunner, run_code};
use crate::entry::MAX_VALUE_BYTES;
use crate::operations::{OperationId, Operations};
use crate::run::Run;
use crate::runtime::worker_transaction::{FunctionEnd, RESTART_COUNTER, serve_request};
use crate::sdk_run::SdkRun;
use crate::tables::{self, lifecycle};
use crate::work::{Queue, Work};
use crate::workers::{Assignment, Failure, Placement, RunMode, RunRequest, WorkerInstance};

impl From<Failure> for Rollback {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Infrastructure(error) => error.into(),
            Failure::Defect(_) => Self::NotShort,
        }
    }
}

/// The transaction of one run.
struct WorkerTransaction<'a> {
    short_run: &'a ShortRun,
    options: TransactionOptions,
    deadline: Instant,
    /// With the deferred statements of its commit, once the function has returned.
    ended: Option<(InteractiveTransaction, Vec<Statement<'static>>)>,
}

impl ShortRun {
    pub(super) async fn commit_in_worker(self) -> Result<Option<CommittedRun>> {
        let Some(mut assignment) = self.assign_worker() else { return Ok(None) };
        let (worker, name) = (assignment.worker.clone(), &self.request.name);
        let (backoff, run_deadline) = (worker.get_short_run_backoff(name), Instant::now() + MAX_RUN_DURATION);
        let deadline = run_deadline.min(self.deadline);
        if backoff.take_skip() || !timeout_at(deadline, self.is_new_workflow()).await.unwrap_or(false) {
            return Ok(None);
        }
        for conflict_count in 0.. {
            let commit = self.commit_one_run(assignment, conflict_count, deadline).await?;
            match commit {
                Commit::RolledBack(Rollback::Conflict) => RESTART_COUNTER.increment(1),
                // The request's own timeout says nothing about the workflow.
                Commit::Failed(_) if Instant::now() < run_deadline => break,
                commit => {
                    commit.record_in_backoff(backoff);
                    return Ok(if let Commit::Done(committed) = commit { Some(committed) } else { None });
                }
            }
            let Some(next_assignment) = self.assign_worker() else { break };
            assignment = next_assignment;
        }
        Ok(None)
    }

    /// Returns `None` also for a workflow that was running at the loss of a worker. Its start then commits, and further
    /// losses pause it.
    fn assign_worker(&self) -> Option<Assignment> {
        let Self { runtime, session, request, .. } = self;
        let request = RunRequest { session, workflow_id: &request.id, name: &request.name, excluded_builds: &[] };
        match runtime.workers.try_place_run(request)? {
            Placement::Assigned(assignment) => Some(assignment),
            Placement::NoWorker | Placement::Blamed(_) => None,
        }
    }

    /// The repeat of a start must not run the code, which may have been paused for ending workers.
    async fn is_new_workflow(&self) -> bool {
        let has_current_tables = self.has_current_tables();
        let read = self.session.read_ungated(|step| {
            let db = step.get_engine_connection();
            Ok((has_current_tables || tables::has_tables(db)?)
                && lifecycle::find_by_id(db, &self.request.id)?.is_some())
        });
        !self.session.summary().is_held() && (!self.session.exists() || matches!(read.await, Ok(false)))
    }

    async fn commit_one_run(&self, assignment: Assignment, conflict_count: u32, deadline: Instant) -> Result<Commit> {
        let Self { runtime, session, .. } = self;
        let run = async {
            wait_for_clock_check(&*runtime.engine.clock).await;
            let (access, time_ms) = (TransactionAccess::Rerunnable { conflict_count }, runtime.engine.clock.now_ms());
            let options =
                TransactionOptions { access, time_ms: Some(time_ms), is_gated: false, always_takes_turn: true };
            let mut transaction = WorkerTransaction { short_run: self, options, deadline, ended: None };
            let instance =
                WorkerInstance::new(runtime, session, assignment, self.build_input(), time_ms, RunMode::Short);
            let run = run_code(SdkRun::new(Box::new(instance), time_ms), time_ms, &mut transaction).await?;
            Ok((run, transaction.ended))
        };
        let run = pin!(timeout_at(deadline, run));
        let (run, mut ended): (CompletedRun, _) =
            match session.get_admission().cpu.measure_work(Class::Request, session.get_key(), run).await {
                Ok(Ok(result)) => result,
                Ok(Err(rollback)) => return Ok(Commit::RolledBack(rollback)),
                Err(_) => return Ok(Commit::Failed(None)),
            };
        let has_transaction = ended.is_some();
        let interactive = ended.as_mut().map(|(transaction, statements)| {
            (transaction, Ending::Commit { statements, deferred_count: statements.len() })
        });
        let commit = self.commit_run(interactive, |step| {
            if has_transaction {
                step.take_transaction_result()?;
            }
            Ok(&run)
        });
        commit.await
    }
}

impl TransactRunner for WorkerTransaction<'_> {
    /// The worker delivers the value of a function whenever that returns, so the order of any other delivery would be unknown.
    fn allows_operations(&self, operations: &Operations) -> bool {
        let mut steps = operations.iterate().filter(|(_, operation)| !matches!(operation.work, Work::Marker(_)));
        !operations.has_queued(Queue::Transact) || steps.nth(1).is_none()
    }

    async fn run_transact(&mut self, run: &mut SdkRun, id: OperationId) -> Result<String, Rollback> {
        let session = &self.short_run.session;
        let step = run.get_operations().get(id).ok_or(Rollback::NotShort)?.step.clone();
        let instance = run.as_worker_instance().ok_or(Rollback::NotShort)?;
        let mut transaction = session.begin_transaction(self.options)?;
        let retry_limit = instance.create_retry_limit(self.deadline);
        loop {
            let message = instance.receive_transaction_message(&step, self.deadline + MAX_RUN_DURATION).await?;
            let Some(FunctionEnd { statements, outcome }) =
                serve_request(instance, &mut transaction, &step, &message, &retry_limit).await?
            else {
                continue;
            };
            let (output, deferred_statements) = match outcome {
                Some(Ok(output)) => {
                    instance.expect_predicted_answer(message.size_bytes);
                    (output, statements.into_iter().map(Statement::into_owned).collect())
                }
                Some(Err(_)) => return Err(Rollback::Failure),
                None => (execute_statement_list(&mut transaction, &statements).await?, Vec::new()),
            };
            self.ended = Some((transaction, deferred_statements));
            return Ok(output);
        }
    }
}

/// Returns the value of a step that is a list of `statements`.
async fn execute_statement_list(
    transaction: &mut InteractiveTransaction,
    statements: &[Statement<'_>],
) -> Result<String, Rollback> {
    let execution = transaction.execute(statements, 0).await?;
    execution.error.map_or(Ok(()), Err)?;
    let output = String::from_utf8(execution.results).ok().filter(|output| output.len() <= MAX_VALUE_BYTES);
    output.ok_or(Rollback::NotShort)
}
