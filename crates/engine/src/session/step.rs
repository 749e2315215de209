//! One run of a transaction, as a step's body sees it.

use std::cell::Cell;
use std::time::Duration;

use quirelog_format::{Epoch, Lsn, WorkflowSummary};
use quirelog_sqlite::Transaction;
use rusqlite::Connection;

use super::{RunHistory, SessionExecutor};
use crate::clock::ClockReading;
use crate::error::{Error, Result};
use crate::journal::{IdempotencyRecord, KeyedStep, NewEntry, StepKind, has_commit_times, mark_unpruned};
use crate::sql::{Statement, execute_and_locate_violation};

/// In a `read`, every write fails.
pub struct Step<'a> {
    transaction: Transaction<'a>,
    executor: &'a SessionExecutor,
    lsn: Lsn,
    summary: WorkflowSummary,
    is_journaled: bool,
    /// Whether `now_ms` was called while `Clock::may_be_early`. The session then discards the step's result and runs it again.
    pub(super) has_read_early_time: Cell<bool>,
    /// The database's size before a `write`.
    pub(super) initial_size_bytes: u64,
    pub(super) run_history: RunHistory,
    /// Only in `InteractiveTransaction::finish`, until the body takes it.
    pub(super) transaction_result: Option<Result<Vec<u8>>>,
    pub(super) has_transaction_written: bool,
}

impl<'a> Step<'a> {
    pub(super) fn new(
        transaction: Transaction<'a>,
        executor: &'a SessionExecutor,
        lsn: Lsn,
        summary: WorkflowSummary,
    ) -> Self {
        Self {
            transaction,
            executor,
            lsn,
            summary,
            is_journaled: false,
            has_read_early_time: false.into(),
            initial_size_bytes: 0,
            run_history: RunHistory::default(),
            transaction_result: None,
            has_transaction_written: false,
        }
    }

    /// Runs application SQL in the sandbox. An error rolls back only what `body` changed.
    pub fn run_application_sql<T, E: From<rusqlite::Error>>(
        &mut self,
        body: impl FnOnce(&Connection) -> Result<T, E>,
    ) -> Result<T, E> {
        self.transaction.run_application_sql(body)
    }

    /// Runs a client's statements in the sandbox and appends the JSON list of their results to `output`. After an
    /// error the step cannot commit.
    pub fn execute_statements(&mut self, statements: &[Statement<'_>], output: &mut Vec<u8>) -> Result<()> {
        let max_result_bytes = self.executor.resources.limits.max_result_bytes;
        let mut violation_index = None;
        let result = self.transaction.user_or_abort(|connection| {
            let result = execute_and_locate_violation(connection, statements, max_result_bytes, output);
            result.map(|index| violation_index = index)
        });
        result.map_err(|error| {
            let is_violation = error.sqlite_code == Some(rusqlite::ffi::SQLITE_CONSTRAINT_FOREIGNKEY);
            let statement_index = error.statement_index.or(violation_index.filter(|_| is_violation));
            Error { detail: self.add_denial_reason(error.detail), statement_index, ..error }
        })
    }

    /// In the body of `InteractiveTransaction::finish`, makes the transaction part of this step. Returns the JSON list of
    /// the results of its last statements. After an error, which may be `transaction_conflict`, its SQL is undone and the
    /// step can still commit.
    pub fn take_transaction_result(&mut self) -> Result<Vec<u8>> {
        let result = self.transaction_result.take();
        result.unwrap_or_else(|| Err(Error::internal("the step has no result of an interactive transaction")))
    }

    /// Whether the step commits an interactive transaction that has run a write.
    pub fn has_transaction_written(&self) -> bool {
        self.has_transaction_written
    }

    /// Whether a `write` runs on a thread that may block, because its earlier runs were slow or missed many pages.
    pub fn is_blocking(&self) -> bool {
        self.run_history.is_blocking
    }

    /// For `Session::continue_write`.
    pub fn get_run_history(&self) -> RunHistory {
        self.run_history
    }

    /// Completes the `message` of an error from `user` with the sandbox rule that caused it, if one did.
    pub fn add_denial_reason(&mut self, message: String) -> String {
        match self.transaction.take_denial_reason() {
            Some(reason) => format!("{message}: {reason}"),
            None => message,
        }
    }

    /// The connection with access to the `_quirelog_*` tables.
    pub fn get_engine_connection(&self) -> &Connection {
        self.transaction.get_engine_connection()
    }

    /// The LSN that a `write` commits at, or that a `read` sees.
    pub fn lsn(&self) -> Lsn {
        self.lsn
    }

    pub fn epoch(&self) -> Epoch {
        self.executor.epoch
    }

    /// A time by which the shard's earlier generations had ended. `None` if it has none, or if release 0.4.0 opened this one.
    pub fn get_restore_time_ms(&self) -> Option<u64> {
        self.executor.restore_time_ms
    }

    pub fn now_ms(&self) -> u64 {
        let clock = &self.executor.resources.clock;
        self.has_read_early_time.set(self.has_read_early_time.get() || clock.may_be_early());
        clock.now_ms()
    }

    /// For retention, which a wrong clock must not shorten.
    pub fn read_time(&self) -> ClockReading {
        self.executor.resources.clock.read_time()
    }

    pub fn set_sql_time(&mut self, time_ms: u64) {
        self.transaction.set_time(time_ms);
    }

    /// Lets the step grow the database past its size limit. It is for the records of work that was already accepted,
    /// which would otherwise be repeated without end, and never for a step that runs application SQL.
    pub fn remove_size_limit(&mut self) {
        self.transaction.remove_size_limit();
    }

    pub(super) fn set_migration_inputs(&mut self, inputs: super::MigrationInputs, version: u32) {
        inputs.apply_to_transaction(&mut self.transaction, version);
    }

    pub(super) fn set_execution_timeout(&mut self, timeout: Duration) {
        self.transaction.set_execution_timeout(timeout);
    }

    /// Returns the step recorded under `key`, or `idempotency_conflict` if its request had another hash.
    pub fn find_keyed_step(&mut self, key: &str, request_hash: u64) -> Result<Option<KeyedStep>> {
        assert!(!self.is_journaled, "keys are looked up before the step is journaled");
        match self.executor.journal.find_keyed_step(self.get_engine_connection(), key, request_hash)? {
            None => crate::idempotency_key::check_new_key(key).map(|()| None),
            step => Ok(step),
        }
    }

    /// Adds this step to the session's journal, at most once per step.
    pub fn append_journal<'k>(&mut self, kind: impl Into<StepKind<'k>>, name: &str) -> Result<()> {
        self.append_entry(kind.into(), name, None)
    }

    /// Adds this step to the session's journal under `key`, which `find_keyed_step` did not find.
    pub fn append_keyed_journal<'k>(
        &mut self,
        kind: impl Into<StepKind<'k>>,
        key: &str,
        request_hash: u64,
        reply: &[u8],
    ) -> Result<()> {
        self.append_entry(kind.into(), key, Some(IdempotencyRecord { request_hash, reply }))
    }

    pub fn summary(&self) -> WorkflowSummary {
        self.summary
    }

    /// Takes effect only if the step changes the database.
    pub fn set_summary(&mut self, summary: WorkflowSummary) {
        self.summary = summary;
    }

    pub fn read_database_size_bytes(&self) -> Result<u64> {
        let read_pragma =
            |name| self.get_engine_connection().pragma_query_value(None, name, |row| row.get::<_, u32>(0));
        Ok(u64::from(read_pragma("page_count")?) * u64::from(read_pragma("page_size")?))
    }

    fn is_within_size_limit(&self) -> Result<bool> {
        let limit_bytes = self.executor.resources.limits.sqlite.max_database_size_bytes;
        Ok(self.read_database_size_bytes()? <= limit_bytes.max(self.initial_size_bytes))
    }

    fn append_entry(&mut self, kind: StepKind<'_>, name: &str, record: Option<IdempotencyRecord<'_>>) -> Result<()> {
        assert!(!std::mem::replace(&mut self.is_journaled, true), "a step is journaled once");
        let (time, retention) = (self.read_time(), self.executor.resources.limits.retention);
        let commit_time = self.executor.resources.clock.read_commit_time();
        let has_earliest_time = commit_time.lead_ms != 0;
        // A vacuum of a clone or an import leaves an LSN before the first entry, which a restore must not take for a pruned one.
        let follows_skipped_lsn =
            self.lsn > Lsn(2) && !self.executor.journal.check_schema(self.get_engine_connection())?;
        // The new table's page must not make a step fail whose own changes fit. That happens once per session.
        let needs_table = has_earliest_time || follows_skipped_lsn;
        if needs_table && !has_commit_times(self.get_engine_connection())? && self.is_within_size_limit()? {
            self.remove_size_limit();
        }
        if follows_skipped_lsn {
            mark_unpruned(self.get_engine_connection())?;
        }
        let earliest_ms = has_earliest_time.then(|| commit_time.compute_lower_bound_ms());
        let entry =
            NewEntry { lsn: self.lsn, committed_at_ms: commit_time.latest_ms(), earliest_ms, kind, name, record };
        let cutoff_ms = time.earliest_ms().saturating_sub(retention.as_millis() as u64);
        self.executor.journal.append(self.get_engine_connection(), &entry, cutoff_ms, |task| {
            self.executor.journal_tasks.defer_task(task)
        })
    }
}
