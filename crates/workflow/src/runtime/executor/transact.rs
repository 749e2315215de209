//! Commits a `transact` step: the application's SQL and the journal entry, in one transaction.

use quirelog_engine::error::{Error, ErrorCode, Result};
use quirelog_engine::session::{MAX_ORDINARY_CONFLICT_COUNT, RunHistory, Step, StepError};

use super::{CONTINUE, Executor, Progress, STOP, build_entry};
use crate::Run;
use crate::entry::{Defect, MAX_VALUE_BYTES, Outcome};
use crate::operations::{Exit, OperationId};
use crate::runtime::worker_transaction::RESTART_COUNTER;
use crate::runtime::writer::InteractiveCommit;
use crate::runtime::{RETRY_BACKOFF, wait_for_retry};

/// Where a step's SQL comes from.
pub(super) enum StepSql<'a> {
    InProcess,
    /// Without an `outcome`, the step's value is the list of the results of the last statements.
    Interactive {
        commit: InteractiveCommit<'a>,
        outcome: Option<Outcome>,
    },
}

/// Why a `transact` step's transaction was rolled back.
enum Rollback {
    Engine(Error),
    Application(crate::Error),
    /// The step's failure, unless the engine's records that were written with it caused the growth.
    DatabaseFull(crate::Error),
    Defect(Defect),
    NotPolled,
    /// Another step has changed what the function has read.
    Conflict,
    /// The engine has rolled back a call of the function, as after a page miss.
    Rerun(RunHistory),
}

/// Whatever its code: an error of the engine's own SQL is not the step's.
impl From<Error> for Rollback {
    fn from(error: Error) -> Self {
        Self::Engine(error)
    }
}

impl From<StepError> for Rollback {
    fn from(error: StepError) -> Self {
        let create_rollback = if error.is_database_full() { Self::DatabaseFull } else { Self::Application };
        create_rollback(Error::from(error).into())
    }
}

/// For `Step::run_application_sql`, which checks the application's changes.
impl From<rusqlite::Error> for Rollback {
    fn from(error: rusqlite::Error) -> Self {
        Self::Application(Error::from(error).into())
    }
}

impl Executor<'_> {
    pub(super) async fn transact(&mut self, id: OperationId, sql: StepSql<'_>) -> Result<Progress> {
        let (interactive, outcome) = match sql {
            StepSql::InProcess => (None, None),
            StepSql::Interactive { commit, outcome } => (Some(commit), Some(outcome)),
        };
        let (run, is_near_size_limit) = (&mut *self.run, self.reruns.is_near_size_limit);
        // A replay would drop the attempts in progress, including the suspended ones.
        let has_attempts = run.get_operations().has_attempt();
        let history = self.reruns.history.with_serial_reads();
        let history = if has_attempts { history.request_blocking() } else { history };
        let mut is_called = false;
        let size_limit_bytes = self.runtime.engine.config.limits.sqlite.max_database_size_bytes;
        let write = self.writer.write_step(interactive, history, |transaction| {
            if let Some(entry) = transaction.take_cancellation(run.get_operations().is_cancellable())? {
                transaction.step.remove_size_limit();
                return Ok(entry);
            }
            let initial_size_bytes = is_near_size_limit.then(|| transaction.read_database_size_bytes()).transpose()?;
            let output = match &outcome {
                None if std::mem::replace(&mut is_called, true) => {
                    return Err(Rollback::Rerun(transaction.step.get_run_history()));
                }
                None => run_function(transaction.step, run, id)?,
                Some(outcome) => take_interactive_output(transaction.step, outcome)?,
            };
            if let Some(initial_size_bytes) = initial_size_bytes
                && transaction.read_database_size_bytes()? <= initial_size_bytes.max(size_limit_bytes)
            {
                transaction.step.remove_size_limit();
            }
            let entry = build_entry(run, id, Ok(output)).ok_or(Rollback::NotPolled)?;
            transaction.append_entry(&entry)?;
            transaction.mark_running()?;
            transaction.step.append_journal("workflow_step", &entry.step.name)?;
            Ok(entry)
        });
        let result = write.await;
        // The workflow's next function may be fast, so it waits for no extended lock.
        if matches!(result, Ok(_) | Err(Rollback::Application(_))) {
            self.reruns.conflict_count = self.reruns.conflict_count.min(MAX_ORDINARY_CONFLICT_COUNT);
        }
        match result {
            Ok(Some(entry)) => Ok(self.deliver(entry)),
            Ok(None) => Ok(STOP),
            Err(Rollback::DatabaseFull(_)) if self.writer.has_buffered_entries() => self.repeat_after_replay().await,
            Err(Rollback::DatabaseFull(_)) if !is_near_size_limit => {
                self.reruns.is_near_size_limit = true;
                self.repeat_after_replay().await
            }
            Err(Rollback::Application(error) | Rollback::DatabaseFull(error)) => {
                self.buffer_and_deliver(id, Err(error), None).await
            }
            Err(Rollback::Defect(defect)) => self.exit(&Exit::Paused(defect)).await,
            Err(Rollback::Conflict) => {
                self.reruns.conflict_count += 1;
                self.repeat_after_replay().await
            }
            Err(Rollback::Rerun(history)) => {
                self.reruns.history = history;
                self.repeat_after_replay().await
            }
            Err(Rollback::Engine(error)) => Err(error),
            Err(Rollback::NotPolled) => {
                self.run.get_operations().suspend(id);
                Ok(CONTINUE)
            }
        }
    }

    /// Applies the migrations that were registered since the workflow was loaded. After a failure, the loader defers the
    /// workflow. It retries infrastructure errors, which would discard the buffered entries.
    pub(super) async fn migrate_session(&mut self) -> Result<Progress> {
        let mut backoff = RETRY_BACKOFF;
        loop {
            match self.session.migrate(&self.runtime.registry.migrations).await {
                Ok(Ok(())) => return Ok(CONTINUE),
                Ok(Err(_)) => return self.repeat_after_replay().await,
                Err(error) => wait_for_retry(&mut backoff, self.session, &error).await,
            }
        }
    }

    /// Ends this execution, whose variables the rolled-back call may have changed.
    pub(super) async fn repeat_after_replay(&mut self) -> Result<Progress> {
        self.reruns.record_replay(self.writer.count_entries());
        if let Some(instance) = self.run.as_worker_instance() {
            RESTART_COUNTER.increment(1);
            instance.is_replaced = true;
        }
        Box::pin(self.stop_for_replay()).await
    }
}

fn run_function(step: &mut Step<'_>, run: &mut dyn Run, id: OperationId) -> Result<String, Rollback> {
    let output = step.run_application_sql(|connection| {
        let result = run.run_transaction(id, connection).ok_or(Rollback::NotPolled)?;
        result.map_err(Rollback::Defect)?.map_err(Rollback::Application)
    });
    output.map_err(|rollback| match rollback {
        Rollback::Application(error) => {
            Rollback::Application(error.map_message(|message| step.add_denial_reason(message)))
        }
        rollback => rollback,
    })
}

fn take_interactive_output(step: &mut Step<'_>, outcome: &Option<Outcome>) -> Result<String, Rollback> {
    let results = step.take_transaction_result().map_err(|error| match error.code {
        ErrorCode::TransactionConflict => Rollback::Conflict,
        _ if error.is_retryable() => Rollback::Engine(error),
        _ => Rollback::Application(error.into()),
    })?;
    let outcome = outcome.clone().unwrap_or_else(|| match results.len() {
        0..=MAX_VALUE_BYTES => Ok(String::from_utf8(results).expect("the results are JSON text")),
        size_bytes => {
            Err(crate::Error::terminal(format!("value has {size_bytes} bytes, over the limit of {MAX_VALUE_BYTES}")))
        }
    });
    outcome.map_err(Rollback::Application)
}
