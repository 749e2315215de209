//! Runs a batch as SQLite would on one connection, in as few calls of the service as possible.
//!
//! A call takes a *run*: the next statements that execute if none of them fails. A run from `BEGIN` to `COMMIT` is one
//! ordinary step. Only if that fails, and so has no effect, does it need an interactive transaction.

use quirelog_api::sql::Statement;
use quirelog_engine::error::{Error, ErrorCode, Outcome};

use super::backend::{Backend, TransactionHandle};
use super::error::HranaError;
use super::output::{StepOutcome, StepResult};
use super::state::{ConnectionState, TransactionState};
use super::step::{Pragma, Step, StepKind};

pub struct BatchRunner<'a, 'b> {
    backend: &'a mut Backend<'b>,
    state: &'a mut ConnectionState,
    steps: &'a [Step<'a>],
    /// A script stops at its first error, and its consecutive statements outside a transaction are one run.
    is_script: bool,
    outcomes: Vec<StepOutcome>,
    /// Shrinks after an error, so that a batch of many failing statements does not send its rest for each.
    max_run_length: usize,
    last_write_index: Option<usize>,
    /// The request closes the stream without ending the transaction of an earlier request. A client that got results would
    /// go on, and its next statements would commit without the earlier ones.
    is_transaction_doomed: bool,
    has_committed: bool,
    /// See `list_lost_pragmas`.
    lost_pragmas: Vec<Pragma>,
}

impl<'a, 'b> BatchRunner<'a, 'b> {
    pub fn new(backend: &'a mut Backend<'b>, state: &'a mut ConnectionState, steps: &'a [Step<'a>]) -> Self {
        let last_write_index = steps.iter().rposition(Step::is_write);
        let has_end = steps.iter().any(|step| matches!(step.kind, StepKind::Commit | StepKind::Rollback));
        let is_transaction_doomed = backend.closes_earlier_transaction && !backend.has_later_request && !has_end;
        backend.closes_earlier_transaction &= !has_end;
        Self {
            is_transaction_doomed,
            has_committed: false,
            lost_pragmas: if backend.closes_stream && !backend.has_later_request {
                list_lost_pragmas(steps)
            } else {
                Vec::new()
            },
            backend,
            state,
            steps,
            is_script: false,
            outcomes: Vec::new(),
            max_run_length: usize::MAX,
            last_write_index,
        }
    }

    /// Returns one outcome for each step.
    pub async fn run_batch(mut self) -> Vec<StepOutcome> {
        while self.outcomes.len() < self.steps.len() {
            self.run_next_steps().await;
        }
        self.outcomes
    }

    pub async fn run_script(mut self) -> Result<(), HranaError> {
        self.is_script = true;
        while self.outcomes.len() < self.steps.len() {
            self.run_next_steps().await;
            if let Some(Some(Err(error))) = self.outcomes.last() {
                return Err(if self.has_committed { error.add_partial_commit() } else { error.clone() });
            }
        }
        Ok(())
    }

    /// Adds at least one outcome. Only the last of them can be an error.
    async fn run_next_steps(&mut self) {
        use TransactionState::*;
        let index = self.outcomes.len();
        if !self.is_enabled(index) {
            return self.outcomes.push(None);
        }
        let refuse = |message| Err(HranaError::from_message(message));
        let has_failed_commit = std::mem::take(&mut self.state.has_failed_commit);
        let is_commit = matches!(self.steps[index].kind, StepKind::Commit) && !self.state.is_autocommit();
        let result = match (&self.steps[index].kind, &self.state.transaction) {
            (StepKind::Invalid(error), _) => Err(error.clone()),
            (StepKind::Rollback, Autocommit) if has_failed_commit => Ok(()),
            (&StepKind::Begin { is_read_only }, Autocommit) => {
                self.state.transaction = Open(TransactionHandle::new(is_read_only));
                Ok(())
            }
            (StepKind::Begin { .. }, _) => refuse("cannot start a transaction within a transaction"),
            (StepKind::Commit, Autocommit) => refuse("cannot commit - no transaction is active"),
            (StepKind::Rollback, Autocommit) => refuse("cannot rollback - no transaction is active"),
            (StepKind::Commit, _) => match self.state.end_transaction() {
                Open(handle) => self.commit_transaction(&handle).await.map_err(HranaError::from_write_error),
                Aborted(error) => Err(error),
                Autocommit => Ok(()),
            },
            (StepKind::Rollback, _) => {
                if let Open(handle) = self.state.end_transaction() {
                    self.backend.roll_back_transaction(&handle).await;
                }
                Ok(())
            }
            (_, Aborted(error)) => Err(self.backend.repeat_abort(error)),
            (_, Open(handle)) if self.state.is_interrupted => Err(self.abort_after_restart(handle.clone()).await),
            (_, Open(_)) if self.is_transaction_doomed => refuse(
                "this request also closes the connection, which rolls back the open transaction; with `libsql` for Node, \
                 prepare the statement inside the transaction",
            ),
            (&StepKind::SetPragma(pragma, _), Autocommit) if self.lost_pragmas.contains(&pragma) => {
                self.check_lost_pragma(pragma).await
            }
            (&StepKind::SetPragma(pragma, value), Autocommit) => {
                self.state.set_pragma(pragma, value);
                Ok(())
            }
            _ => match self.execute_run(self.plan_run()).await {
                Ok(()) => return,
                error => error,
            },
        };
        self.state.has_failed_commit = is_commit && result.is_err();
        self.outcomes.push(Some(result.map(|()| StepResult::default())));
    }

    /// Fails if the session has a row that the client's next statements could treat differently with `pragma`.
    async fn check_lost_pragma(&mut self, pragma: Pragma) -> Result<(), HranaError> {
        let Some(sql) = pragma.get_probe_list_query() else { return Ok(()) };
        let results = self.backend.execute_step(vec![Step::from_sql(sql).build_statement()], false).await?;
        let rows = results.first().map_or(&[][..], |result| &result.rows);
        let probes: Vec<[String; 1]> = serde_json::from_slice(&[b"[", rows, b"]"].concat())
            .map_err(|error| Error::internal(format!("cannot decode the queries for a pragma's rows: {error}")))?;
        let statements: Vec<_> = probes.iter().map(|[sql]| Step::from_sql(sql).build_statement()).collect();
        if statements.is_empty()
            || self.backend.execute_step(statements, false).await?.iter().all(|result| result.rows.is_empty())
        {
            return Ok(());
        }
        Err(HranaError::from_message(format!(
            "PRAGMA {} would have no effect, because this request also closes the connection; send it in one script with the \
             statements that need it",
            pragma.get_name()
        )))
    }

    async fn commit_transaction(&mut self, handle: &TransactionHandle) -> Result<(), Error> {
        if let Err(error) = self.bind_later_writes(1).await {
            self.backend.roll_back_transaction(handle).await;
            return Err(error);
        }
        self.backend.commit_transaction(handle).await?;
        self.has_committed |= handle.has_begun() && !handle.is_read_only;
        Ok(())
    }

    /// Precedes the call for the next `step_count` steps. A request with only one call that writes needs no round trip for it.
    async fn bind_later_writes(&mut self, step_count: usize) -> Result<(), Error> {
        let has_later_write = self.last_write_index >= Some(self.outcomes.len() + step_count);
        if has_later_write || self.backend.has_later_request {
            self.backend.bind_to_incarnation().await
        } else {
            Ok(())
        }
    }

    /// Whether the step at `index` runs, provided that those before it that have no outcome yet succeed.
    fn is_enabled(&self, index: usize) -> bool {
        let has_succeeded = |step: usize| match self.outcomes.get(step) {
            Some(outcome) => outcome.as_ref().map(Result::is_ok),
            None => (step < index).then_some(true),
        };
        self.steps[index]
            .condition
            .is_none_or(|condition| condition.evaluate(&has_succeeded, self.state.is_autocommit()))
    }

    fn plan_run(&self) -> &'a [Step<'a>] {
        let first_index = self.outcomes.len();
        let max_length = if self.state.is_autocommit() && !self.is_script { 1 } else { self.max_run_length };
        let rest = &self.steps[first_index..];
        let run = rest
            .iter()
            .take(max_length)
            .zip(first_index..)
            .take_while(|(step, index)| step.is_statement() && self.is_enabled(*index));
        &rest[..run.count()]
    }

    /// Adds the outcomes of the statements that succeed. An error is that of the next one.
    async fn execute_run(&mut self, run: &[Step<'_>]) -> Result<(), HranaError> {
        self.bind_later_writes(run.len()).await?;
        let TransactionState::Open(handle) = &self.state.transaction else {
            return self.execute_outside_transaction(run).await;
        };
        let handle = handle.clone();
        let next_index = self.outcomes.len() + run.len();
        if !handle.has_begun()
            && self.steps.get(next_index).is_some_and(|next| matches!(next.kind, StepKind::Commit))
            && self.is_enabled(next_index)
        {
            match self.execute_step(run, handle.is_read_only).await {
                Ok(()) => {
                    self.outcomes.push(Some(Ok(StepResult::default())));
                    return Ok(());
                }
                Err(error) if is_statement_error(&error) => {}
                Err(error) => return Err(self.abort_transaction(HranaError::from_write_error(error))),
            }
        }
        self.execute_in_transaction(run, &handle).await
    }

    async fn execute_outside_transaction(&mut self, run: &[Step<'_>]) -> Result<(), HranaError> {
        let prelude_length = self.state.pragmas.len();
        let count_successes = |error: &Error| {
            let index = error.statement_index.filter(|_| is_statement_error(error));
            index.map_or(0, |index| index.saturating_sub(prelude_length))
        };
        let Err(mut error) = self.execute_step(run, false).await else { return Ok(()) };
        // SQLite keeps the statements of a script that precede an error. One of those may have violated a deferred key.
        for _ in 0..2 {
            let valid_run = trim_open_savepoints(&run[..count_successes(&error).min(run.len())]);
            if valid_run.is_empty() {
                break;
            }
            match self.execute_step(valid_run, false).await {
                Ok(()) => break,
                Err(other) if is_statement_error(&other) && other.statement_index.is_none() => break,
                Err(other) => error = other,
            }
        }
        Err(HranaError::from_write_error(error))
    }

    /// Commits `run`, which is a whole transaction.
    async fn execute_step(&mut self, run: &[Step<'_>], is_read_only: bool) -> Result<(), Error> {
        let (prelude_length, is_write) = (self.state.pragmas.len(), !is_read_only && run.iter().any(Step::is_write));
        let results = self.backend.execute_step(self.build_statements(run, true), is_write).await?;
        self.has_committed |= is_write;
        self.record_results(run, results.into_iter().skip(prelude_length));
        self.state.end_transaction();
        Ok(())
    }

    async fn execute_in_transaction(&mut self, run: &[Step<'_>], handle: &TransactionHandle) -> Result<(), HranaError> {
        let prelude_length = if handle.has_begun() { 0 } else { self.state.pragmas.len() };
        let statements = self.build_statements(run, !handle.has_begun());
        let reply = match self.backend.execute_in_transaction(handle, statements).await {
            Ok(reply) => reply,
            Err(error) => {
                self.backend.roll_back_transaction(handle).await;
                return Err(self.abort_transaction(error.into()));
            }
        };
        let success_count = reply.results.len().saturating_sub(prelude_length);
        self.record_results(run, reply.results.into_iter().skip(prelude_length));
        self.max_run_length =
            if reply.error.is_some() { 2 * success_count + 1 } else { self.max_run_length.saturating_mul(2) };
        let Some(handle) = reply.handle else {
            let error = reply.error.unwrap_or_else(|| Error::internal("the transaction has ended without an error"));
            return Err(self.abort_transaction(error.into()));
        };
        self.state.transaction = TransactionState::Open(handle);
        reply.error.map_or(Ok(()), |error| Err(error.into()))
    }

    /// `libsql` for Node keeps its baton after a failed `ROLLBACK`, so the next statement may be one that its program
    /// expects to commit by itself.
    async fn abort_after_restart(&mut self, handle: TransactionHandle) -> HranaError {
        let mut cause = Error::new(ErrorCode::TransactionLost, "the serving process restarted during the transaction");
        if handle.has_begun() {
            // This request may be the copy of one that has committed, which only the owner's error tells.
            cause = self.backend.execute_in_transaction(&handle, Vec::new()).await.err().unwrap_or(cause);
            self.backend.roll_back_transaction(&handle).await;
        }
        self.abort_transaction(cause.into())
    }

    /// Returns `cause`.
    fn abort_transaction(&mut self, cause: HranaError) -> HranaError {
        self.state.transaction = TransactionState::Aborted(cause.convert_to_abort());
        cause
    }

    /// The first run of a transaction has a prelude, which sets the stream's pragmas.
    fn build_statements(&self, run: &[Step<'_>], has_prelude: bool) -> Vec<Statement<'static>> {
        let prelude =
            self.state.pragmas.iter().filter(|_| has_prelude).map(|(pragma, value)| pragma.build_statement(*value));
        let statements = run.iter().map(|step| match step.kind {
            StepKind::SetPragma(pragma, value) => pragma.build_statement(self.get_effective_value(pragma, value)),
            _ => step.build_statement(),
        });
        prelude.chain(statements).collect()
    }

    /// SQLite ignores `PRAGMA foreign_keys` in a transaction, and Drizzle's migrations depend on that.
    fn get_effective_value(&self, pragma: Pragma, value: bool) -> bool {
        if pragma == Pragma::ForeignKeys && !self.state.is_autocommit() { self.state.get_pragma(pragma) } else { value }
    }

    fn record_results(&mut self, run: &[Step<'_>], results: impl Iterator<Item = StepResult>) {
        for (step, mut result) in run.iter().zip(results) {
            if let StepKind::SetPragma(pragma, value) = step.kind {
                self.state.set_pragma(pragma, self.get_effective_value(pragma, value));
            }
            if !step.needs_rows() {
                result.rows.clear();
            }
            self.outcomes.push(Some(Ok(result)));
        }
    }
}

/// `steps` are the last of their stream. If they only set pragmas, the client expects those to apply to its next statement,
/// which will run with the defaults.
fn list_lost_pragmas(steps: &[Step<'_>]) -> Vec<Pragma> {
    let mut state = ConnectionState::default();
    for step in steps {
        let StepKind::SetPragma(pragma, value) = step.kind else { return Vec::new() };
        state.set_pragma(pragma, value);
    }
    state.pragmas.into_keys().collect()
}

/// Returns the longest prefix of `run` that leaves no savepoint open. SQLite has not committed the steps after it.
fn trim_open_savepoints<'a, 'b>(run: &'a [Step<'b>]) -> &'a [Step<'b>] {
    let (mut open_names, mut committed_count) = (Vec::new(), 0);
    for (index, step) in run.iter().enumerate() {
        step.track_savepoints(&mut open_names);
        if open_names.is_empty() {
            committed_count = index + 1;
        }
    }
    &run[..committed_count]
}

fn is_statement_error(error: &Error) -> bool {
    error.code == ErrorCode::SqlError && error.outcome == Outcome::NotCommitted
}
