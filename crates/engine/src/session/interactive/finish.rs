//! The step that ends an interactive transaction.

use std::sync::atomic::AtomicBool;

use quirelog_format::PageSource;
use quirelog_pages::View;
use quirelog_sqlite::{ApplicationSql, Error as SqliteError};

use super::InteractiveTransaction;
use super::lock::{IdleLock, TransactionLock};
use super::log::{StatementBatch, StatementLog};
use crate::error::{Error, ErrorCode, Result};
use crate::session::execution::TransactionRetryState;
use crate::session::step_error::WriteAttempt;
use crate::session::write_lock::ReleasableLock;
use crate::session::{BodyError, Gated, Step, detect_early_time};
use crate::sql::Statement;

#[derive(Clone, Copy)]
pub enum Ending<'a> {
    /// Runs the last statements as `InteractiveTransaction::execute` does, but any error rolls back the transaction.
    Commit { statements: &'a [Statement<'a>], deferred_count: usize },
    /// Only validates the results so far, for a step that records what its function concluded from them.
    Rollback,
}

/// Why a step undoes the transaction's SQL.
enum Undo {
    Requested,
    Failed(Error),
}

impl From<rusqlite::Error> for Undo {
    fn from(error: rusqlite::Error) -> Self {
        Self::Failed(error.into())
    }
}

/// What the step does after the log.
enum Conclusion<'a> {
    Commit(StatementBatch<'a>),
    /// With the error that `body` gets, if any.
    Rollback(Option<Error>),
}

impl InteractiveTransaction {
    /// As `Session::write`, for a `body` that calls `Step::take_transaction_result`. The transaction's SQL commits only in a
    /// run in which it does.
    ///
    /// After an outer error that is `NotCommitted`, it may be called again. After any other result, drop the transaction.
    pub async fn finish<T: Send, E: BodyError>(
        &mut self,
        ending: Ending<'_>,
        body: impl FnMut(&mut Step<'_>) -> Result<T, E> + Send,
    ) -> Result<Gated<Result<T, E>>> {
        self.function_run.end_pause();
        let conclusion = match ending {
            // The function may have failed because of the conflict, even if the log is valid.
            Ending::Rollback => Conclusion::Rollback(
                self.fatal_error.clone().filter(|error| error.code == ErrorCode::TransactionConflict),
            ),
            Ending::Commit { statements, deferred_count } => {
                let batch = StatementBatch { statements, deferred_count };
                match self.check_usable(batch) {
                    Ok(()) => Conclusion::Commit(batch),
                    Err(error) => Conclusion::Rollback(Some(error)),
                }
            }
        };
        let (write_guard, _turn_guard) = match self.lock.take().and_then(IdleLock::resume) {
            Some(TransactionLock { write_guard, turn_guard, .. }) => (Some(write_guard), Some(turn_guard)),
            None => (None, None),
        };
        let (session, has_read_early_time) = (self.session.clone(), AtomicBool::new(false));
        let mut body = detect_early_time(body, &has_read_early_time);
        let execution = TransactionRetryState::new(&session.executor, None).with_history(self.history);
        let run_step = |execution: &TransactionRetryState<'_>, view: &View, lock: Option<&ReleasableLock>| {
            self.run_step(execution, view, lock, &conclusion, &mut body)
        };
        let result = session.run_write(execution, write_guard, &has_read_early_time, run_step).await;
        // The next function need not wait for this one's gate.
        match (self.turn.take(), self.has_conflicted) {
            (Some(turn), Some(true)) => turn.record_conflict(),
            (Some(turn), Some(false)) => turn.record_commit(self.get_lock_idle_timeout().is_some()),
            _ => {}
        }
        let is_concluded = result.is_ok() && self.options.access.is_rerunnable();
        if is_concluded && self.has_conflicted == Some(true) {
            std::mem::take(&mut self.function_run).record_conflict(session.reruns.get_or_init(Default::default));
        } else if is_concluded {
            self.function_run = Default::default();
        }
        result
    }

    fn run_step<T, E: BodyError>(
        &mut self,
        execution: &TransactionRetryState<'_>,
        view: &View,
        lock: Option<&ReleasableLock>,
        conclusion: &Conclusion<'_>,
        body: &mut impl FnMut(&mut Step<'_>) -> Result<T, E>,
    ) -> WriteAttempt<T, E> {
        // A commit copies the tail of a view that is still in use.
        self.view = None;
        let is_validated = self.validated_lsn == Some(view.state().lsn);
        if !is_validated || matches!(conclusion, Conclusion::Rollback(_)) {
            self.discard_suspended();
        }
        self.history = execution.get_history();
        let session = self.session.clone();
        let write_without_sql = |result: Result<Vec<u8>>, body: &mut dyn FnMut(&mut Step<'_>) -> Result<T, E>| {
            let mut body = |step: &mut Step<'_>| {
                step.transaction_result = Some(result.clone());
                body(step)
            };
            execution.write(view, session.summary(), &mut body, lock)
        };
        if let Conclusion::Rollback(error) = conclusion
            && (is_validated || self.log.is_empty())
        {
            self.has_conflicted = Some(error.is_some());
            return write_without_sql(get_rollback_result(error), body);
        }
        let (mut is_result_taken, mut has_conflicted) = (true, None);
        let is_overtaken = !is_validated && !self.log.is_empty();
        let attempt = execution.run(view, lock, |source, limits| {
            let (suspended, needs_replay) = self.take_suspended(&source, limits).map_err(SqliteError::widen)?;
            let run_sql = |sql: &ApplicationSql<'_>| run_conclusion(&self.log, sql, needs_replay, conclusion);
            let database = &session.executor.database;
            let commit = database.commit_suspended(suspended, source, limits, run_sql, |transaction, result| {
                let mut step = execution.create_step(transaction.reborrow(), view, session.summary());
                has_conflicted =
                    Some(matches!(&result, Err(Undo::Failed(error)) if error.code == ErrorCode::TransactionConflict));
                step.has_transaction_written = matches!(result, Ok((_, true)));
                step.transaction_result = Some(match result {
                    Ok((results, _)) => Ok(results),
                    Err(Undo::Requested) => get_rollback_result(&None),
                    Err(Undo::Failed(error)) => Err(error),
                });
                let value = body(&mut step)?;
                is_result_taken = step.transaction_result.is_none();
                Ok((value, step.summary()))
            });
            commit.map(|((value, summary), write_set)| (value, write_set, summary))
        });
        // A run that a page miss or the inline budget has interrupted says nothing about a conflict.
        if let (Ok(Ok(_)), Some(is_conflict)) = (&attempt, has_conflicted) {
            self.has_conflicted = has_conflicted;
            if is_overtaken {
                session.optimistic_runs.record_attempt(!is_conflict);
            }
        }
        if is_result_taken || !matches!(attempt, Ok(Ok(Ok(_)))) {
            return attempt;
        }
        drop(attempt);
        write_without_sql(Err(Error::new(ErrorCode::TransactionConflict, "the step discarded the transaction")), body)
    }
}

/// Returns the results of the last statements, and whether the transaction has run a write.
fn run_conclusion(
    log: &StatementLog,
    sql: &ApplicationSql<'_>,
    needs_replay: bool,
    conclusion: &Conclusion<'_>,
) -> Result<(Vec<u8>, bool), Undo> {
    if needs_replay {
        log.replay_statements(sql).map_err(Undo::Failed)?;
    }
    match conclusion {
        Conclusion::Rollback(error) => Err(error.clone().map_or(Undo::Requested, Undo::Failed)),
        Conclusion::Commit(batch) => {
            let run = log.run_batch(sql, *batch);
            run.failure.map_or(Ok((run.results, sql.has_written())), |failure| Err(Undo::Failed(failure.error)))
        }
    }
}

fn get_rollback_result(error: &Option<Error>) -> Result<Vec<u8>> {
    error.clone().map_or_else(|| Ok(b"[]".into()), Err)
}
