//! An interactive transaction: a statement log on a private view, validated at its commit. See
//! journal/interactive-transactions.md.
//!
//! The log and the view define the transaction. The open SQLite transaction only caches the effect of the first on the
//! second, so it can be discarded at any time, as after a page miss, and rebuilt by a run of the log.

mod extended_lock;
mod finish;
mod function_queue;
mod lock;
mod log;
mod memory;
mod preview;
mod rerun_table;
mod retained_view;
mod turn_wait;
mod update_lock;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use extended_lock::ExtendedLockGrant;
pub use extended_lock::MAX_ORDINARY_CONFLICT_COUNT;
pub use finish::Ending;
pub(super) use function_queue::FunctionQueue;
use function_queue::FunctionTurn;
use lock::{IdleLock, MAX_HOLD_DURATION, TransactionLock};
use log::{BatchRun, StatementBatch, StatementLog};
pub use memory::TransactionMemory;
use preview::Preview;
use quirelog_format::{Lsn, PageSource};
use quirelog_pages::View;
use quirelog_sqlite::{Error as SqliteError, Limits as SqliteLimits, SuspendedTransaction};
pub(super) use rerun_table::RerunTable;
use retained_view::RetainedView;
pub(super) use retained_view::{ChargeableView, create_charge_queue};
use tokio::sync::OwnedMutexGuard;
use tokio::time::Instant;
use turn_wait::FunctionRun;

use super::execution::{RunHistory, TransactionRetryState};
use super::{Gated, Session};
use crate::engine::Limits;
use crate::error::{Error, ErrorCode, Result};
use crate::sql::Statement;

/// After the first conflict. It doubles with each further one, up to `Limits::rerun_lock_timeout`.
const MIN_LOCK_IDLE_TIMEOUT: Duration = Duration::from_millis(10);
/// For a client that cannot run its transaction again, and for the turn of a function with `always_takes_turn`.
const LOCKING_IDLE_TIMEOUT: Duration = Duration::from_millis(750);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionAccess {
    ReadOnly,
    /// The client can run its function again, and has done so after `conflict_count` conflicts.
    Rerunnable {
        conflict_count: u32,
    },
    /// A conflict would reach the application, so the transaction takes the lock at once.
    Locking,
}

impl TransactionAccess {
    fn is_rerunnable(self) -> bool {
        matches!(self, Self::Rerunnable { .. })
    }

    /// `None` if the transaction takes the lock only to commit.
    fn get_lock_idle_timeout(self, limits: &Limits) -> Option<Duration> {
        match self {
            Self::ReadOnly | Self::Rerunnable { conflict_count: 0 } => None,
            Self::Rerunnable { conflict_count } => {
                Some((MIN_LOCK_IDLE_TIMEOUT * 2_u32.saturating_pow(conflict_count - 1)).min(limits.rerun_lock_timeout))
            }
            Self::Locking => Some(LOCKING_IDLE_TIMEOUT),
        }
    }
}

#[derive(Clone, Copy)]
pub struct TransactionOptions {
    pub access: TransactionAccess,
    /// SQL's `'now'`. The default is the time of the first statement.
    pub time_ms: Option<u64>,
    /// Whether results wait for the output gate. Only code without outside effects may run ahead of it.
    pub is_gated: bool,
    /// Whether a function waits for its turn even if no conflict is expected. It suits one whose rerun costs a replay.
    pub always_takes_turn: bool,
}

/// The reply to one request's statements.
pub struct Execution {
    /// A JSON list, up to the statement that failed.
    pub results: Vec<u8>,
    pub error: Option<Error>,
    /// False if `error` has rolled back the transaction.
    pub is_open: bool,
}

/// Dropping it rolls it back.
pub struct InteractiveTransaction {
    session: Arc<Session>,
    options: TransactionOptions,
    /// `None` if the caller limits the duration.
    started_at: Option<Instant>,
    log: StatementLog,
    /// `None` before the first request, and after an attempt to finish.
    view: Option<RetainedView>,
    /// The last state on which the whole log has had its results.
    validated_lsn: Option<Lsn>,
    /// Has run the log on `view`.
    suspended: Option<SuspendedTransaction>,
    /// Replaces the pages of `view` until the migrations of an absent session have committed.
    preview: Option<Preview>,
    history: RunHistory,
    has_written: bool,
    /// Why the transaction has rolled back.
    fatal_error: Option<Error>,
    lock: Option<IdleLock>,
    function_run: FunctionRun,
    has_waited_for_turn: bool,
    turn: Option<FunctionTurn>,
    /// Until the transaction has the lock, which then owns it.
    extended_lock_grant: Option<ExtendedLockGrant>,
    /// Whether the last validation has failed. `None` before the first.
    has_conflicted: Option<bool>,
    /// Of the session's `update_lock`.
    update_guard: Option<OwnedMutexGuard<()>>,
    /// Whether the transaction takes the lock with the longest idle timeout, because the session's last overtaken ones had conflicts.
    expects_conflict: bool,
    memory: TransactionMemory,
}

impl Session {
    /// It reads nothing and takes no lock before the first `execute`.
    pub fn begin_transaction(self: &Arc<Self>, options: TransactionOptions) -> Result<InteractiveTransaction> {
        Ok(self.begin_reserved_transaction(options, TransactionMemory::try_acquire(self)?))
    }

    /// As `begin_transaction`, with the result of `reserve_transaction_memory`.
    pub fn begin_reserved_transaction(
        self: &Arc<Self>,
        options: TransactionOptions,
        memory: TransactionMemory,
    ) -> InteractiveTransaction {
        let resources = &self.executor.resources;
        let expects_conflict = options.access.is_rerunnable() && self.optimistic_runs.take_skip();
        InteractiveTransaction {
            memory,
            session: self.clone(),
            options,
            started_at: Some(Instant::now()),
            log: StatementLog::new(resources.limits.max_result_bytes),
            view: None,
            validated_lsn: None,
            suspended: None,
            preview: None,
            history: RunHistory::default().with_serial_reads(),
            has_written: false,
            fatal_error: None,
            lock: None,
            function_run: FunctionRun::default(),
            has_waited_for_turn: false,
            turn: None,
            extended_lock_grant: None,
            has_conflicted: None,
            update_guard: None,
            expects_conflict,
        }
    }
}

impl InteractiveTransaction {
    pub fn get_session(&self) -> &Arc<Session> {
        &self.session
    }

    /// Whether the last request has left the transaction with the session's lock, or with a turn that others wait for.
    pub fn is_blocking_others(&self) -> bool {
        self.lock.is_some() || self.turn.as_ref().is_some_and(FunctionTurn::has_waiters)
    }

    /// Waits for the functions that are ahead of this one, for a bounded time. The first `execute` calls it too.
    pub async fn wait_for_turn(&mut self) -> Result<()> {
        let TransactionAccess::Rerunnable { conflict_count } = self.options.access else { return Ok(()) };
        let min_idle_timeout = self.options.always_takes_turn.then_some(LOCKING_IDLE_TIMEOUT);
        let idle_timeout = self.get_lock_idle_timeout().max(min_idle_timeout);
        let Some(idle_timeout) = idle_timeout.filter(|_| !self.has_waited_for_turn) else { return Ok(()) };
        let session = &self.session;
        if let Some(lock_idle_timeout) = self.get_lock_idle_timeout().filter(|_| conflict_count > 0) {
            let table = session.reruns.get_or_init(Arc::default);
            self.extended_lock_grant = self.function_run.begin_rerun(table, conflict_count, lock_idle_timeout);
        }
        if self.extended_lock_grant.is_none() {
            let acquire =
                self.function_run.acquire_turn(session.function_queue.get_or_init(Arc::default), idle_timeout);
            self.turn = session.run_until_closed(Box::pin(acquire)).await?;
        }
        self.has_waited_for_turn = true;
        Ok(())
    }

    /// What another run should reserve, if `execute` has failed for lack of memory. A caller that retries without a timeout
    /// must drop the transaction first.
    pub fn get_next_reservation_bytes(&self) -> Option<usize> {
        self.memory.get_next_reservation_bytes()
    }

    /// For a caller that records the transaction's errors, since an outage can use up `max_transaction_duration`.
    pub fn remove_duration_limit(mut self) -> Self {
        self.started_at = None;
        self
    }

    /// The LSN of the state that the transaction has read, if it has run no statement that writes.
    pub fn get_read_only_lsn(&self) -> Option<Lsn> {
        self.validated_lsn.or(self.view.as_ref().map(|view| view.lsn)).filter(|_| !self.has_written)
    }

    /// Runs `statements` up to the first that fails. The first `deferred_count` have no result, and an error in one of them
    /// rolls back the transaction. An `Err` is a fault of the engine. It leaves the transaction as it was, and so does
    /// dropping the future.
    pub async fn execute(&mut self, statements: &[Statement<'_>], deferred_count: usize) -> Result<Execution> {
        self.function_run.end_pause();
        let batch = StatementBatch { statements, deferred_count };
        if self.preview.is_some() && self.fatal_error.is_none() {
            Box::pin(self.prepare_preview(statements)).await?;
        }
        if let Err(error) = self.check_usable(batch) {
            return Ok(self.roll_back(error, b"[]".into()));
        }
        self.resize_memory(self.estimate_size_bytes(batch))?;
        self.lock_for_update(statements).await?;
        // Any proof of the epoch that follows the request's arrival will do, so it overlaps the wait for the lock.
        let epoch_check = match self.options.is_gated && self.view.is_none() {
            true => Some(self.session.confirm().await?),
            false => None,
        };
        let lock = self.resume_lock().await?;
        let Some(view) = self.prepare_view(epoch_check, lock.is_some()).await? else {
            return Ok(self.roll_back(self.create_released_view_error(), b"[]".into()));
        };
        // A statement can wait for bulk storage far beyond the lock's deadline.
        let (lock, timed_lock) = match self.session.owned.has_bulk_packs() {
            true => (None, lock.map(|lock| lock.start_idle_timer(&self.session, MAX_HOLD_DURATION))),
            false => (lock, None),
        };
        let execution = match statements.is_empty() {
            true => Execution { results: b"[]".into(), error: None, is_open: true },
            false => match self.run_with_retries(view, batch).await? {
                Ok((suspended, run)) => self.record_run(suspended, batch, run)?,
                Err(error) => self.roll_back(error, b"[]".into()),
            },
        };
        let lock = lock.or_else(|| timed_lock?.resume());
        let lock = lock.zip(self.get_lock_idle_timeout()).filter(|_| execution.is_open);
        self.lock = lock.map(|(lock, idle_timeout)| lock.start_idle_timer(&self.session, idle_timeout));
        self.turn.iter().for_each(FunctionTurn::renew);
        self.function_run.start_pause();
        Ok(execution)
    }

    /// Fails if the transaction has rolled back, or cannot take `batch` within its limits.
    fn check_usable(&self, batch: StatementBatch<'_>) -> Result<()> {
        self.fatal_error.clone().map_or(Ok(()), Err)?;
        let max_duration = self.session.executor.resources.limits.max_transaction_duration;
        if self.started_at.is_some_and(|started_at| started_at.elapsed() > max_duration) {
            return Err(Error::limit_exceeded(format!("the transaction has been open for more than {max_duration:?}")));
        }
        self.check_size(self.estimate_size_bytes(batch))
    }

    fn resize_memory(&mut self, size_bytes: usize) -> Result<()> {
        self.memory.resize(size_bytes, self.suspended.as_ref().map_or(0, SuspendedTransaction::get_overhead_bytes))
    }

    /// The transaction's memory once `batch` is in its log.
    fn estimate_size_bytes(&self, batch: StatementBatch<'_>) -> usize {
        let sqlite_bytes = self.suspended.as_ref().map_or(0, SuspendedTransaction::get_memory_bytes);
        let preview_bytes = self.get_preview_pages().map_or(0, |pages| pages.state().size_bytes() as usize);
        self.log.get_size_bytes() + batch.estimate_size_bytes() + sqlite_bytes + preview_bytes
    }

    fn get_preview_pages(&self) -> Option<Arc<dyn PageSource>> {
        Some(self.preview.as_ref()?.database.clone()?)
    }

    fn check_size(&self, size_bytes: usize) -> Result<()> {
        let limit_bytes = self.session.executor.resources.limits.max_transaction_bytes;
        if size_bytes > limit_bytes {
            return Err(Error::limit_exceeded(format!(
                "the transaction would hold {size_bytes} bytes of memory, over its limit of {limit_bytes}; split it into \
                 smaller transactions"
            )));
        }
        Ok(())
    }

    /// Returns the lock unless another step has committed since the transaction's view. To take it even then would need a run
    /// of the whole log, possibly for every request.
    async fn resume_lock(&mut self) -> Result<Option<TransactionLock>> {
        self.wait_for_turn().await?;
        self.turn.iter().for_each(FunctionTurn::renew);
        if let Some(lock) = self.lock.take().and_then(IdleLock::resume) {
            return Ok(Some(lock));
        }
        if self.get_lock_idle_timeout().is_none() || (self.is_overtaken() && !self.log.is_empty()) {
            return Ok(None);
        }
        // A first run may have nothing to do with the contended rows. A rerun keeps its position, so that it cannot starve.
        let is_first_run = self.options.access == TransactionAccess::Rerunnable { conflict_count: 0 };
        let turn_timeout = is_first_run.then(|| self.function_run.get_remaining_wait());
        let Some(mut lock) = TransactionLock::acquire(&self.session, turn_timeout).await? else {
            self.expects_conflict = false;
            return Ok(None);
        };
        lock.grant = self.extended_lock_grant.take().map(ExtendedLockGrant::start_charging);
        if self.is_overtaken() && self.log.is_empty() {
            (self.view, self.suspended) = (None, None);
        }
        Ok((!self.is_overtaken()).then_some(lock))
    }

    fn get_lock_idle_timeout(&self) -> Option<Duration> {
        let limits = &self.session.executor.resources.limits;
        if self.expects_conflict {
            Some(limits.rerun_lock_timeout)
        } else {
            self.options.access.get_lock_idle_timeout(limits)
        }
    }

    fn is_overtaken(&self) -> bool {
        self.view.as_ref().is_some_and(|view| view.lsn != self.session.owned.get_state().lsn)
    }

    /// One gate covers all results from a view. It is awaited first, so that no await follows a statement's effect.
    /// Returns `None` if the state of the earlier results has been released, and is no longer the current one.
    async fn prepare_view(&mut self, epoch_check: Option<Gated<Lsn>>, has_lock: bool) -> Result<Option<View>> {
        self.session.check_open()?;
        if let Some(view) = self.view.as_ref().and_then(RetainedView::get_view) {
            return Ok(Some(view));
        }
        let view = self.session.get_view().await?;
        if !self.log.is_empty() && self.view.as_ref().is_some_and(|released| released.lsn != view.state().lsn) {
            return Ok(None);
        }
        if self.options.is_gated {
            self.wait_for_gate(&view, epoch_check, has_lock).await.map_err(Error::mark_not_committed)?;
        }
        self.view = Some(RetainedView::new(&self.session, view.clone()));
        Ok(Some(view))
    }

    async fn wait_for_gate(&mut self, view: &View, epoch_check: Option<Gated<Lsn>>, has_lock: bool) -> Result<()> {
        let session = &self.session;
        let gate = match epoch_check {
            Some(_) => Gated::new((), session.owned.wait_until_durable(view.state().lsn)),
            None => session.gate_on_view((), view),
        };
        // The session's other transactions wait too, so this wait limits its rate.
        if has_lock {
            session.owned.expedite_commits();
        }
        if let Some(epoch_check) = epoch_check {
            epoch_check.wait().await?;
        }
        gate.wait().await
    }

    /// Both codes make a client run its function again. After a conflict, that run takes the lock.
    fn create_released_view_error(&self) -> Error {
        let is_read_only = self.options.access == TransactionAccess::ReadOnly;
        Error::new(
            if is_read_only { ErrorCode::TransactionLost } else { ErrorCode::TransactionConflict },
            "another step has committed, and the process had no room left to keep the state that the transaction reads; \
             nothing has committed, so run the transaction again",
        )
    }

    /// The inner error is the transaction's own, such as a timeout.
    async fn run_with_retries(
        &mut self,
        view: View,
        batch: StatementBatch<'_>,
    ) -> Result<Result<(SuspendedTransaction, BatchRun)>> {
        let session = self.session.clone();
        let threads = match self.options.access {
            TransactionAccess::ReadOnly => &session.get_admission().query_threads,
            _ => &session.get_admission().step_threads,
        };
        let mut execution = TransactionRetryState::new(&session.executor, None).with_history(self.history);
        loop {
            if self.options.access == TransactionAccess::ReadOnly {
                execution.prepare_cancellation().await;
            }
            let permit = execution.acquire_thread(threads).await;
            // A large transaction stays in the blocking mode for its temporary files. An ORM then sends one row in each request,
            // and replacing the worker would cost more than the row.
            execution.is_likely_short =
                self.suspended.is_some() && batch.statements.len() == 1 && !session.owned.has_bulk_packs();
            let attempt = execution.run(&view, None, |source, limits| self.run_batch(source, limits, batch));
            drop(permit);
            match attempt.map_err(|error| session.convert_early_error(error))? {
                Ok(result) => return Ok(result),
                Err(rerun) => {
                    let preparation = execution.prepare_rerun(rerun, view.clone()).await;
                    self.history = execution.get_history();
                    preparation.map_err(|error| session.convert_early_error(error))?;
                }
            }
        }
    }

    fn run_batch(
        &mut self,
        source: Arc<dyn PageSource>,
        limits: &SqliteLimits,
        batch: StatementBatch<'_>,
    ) -> Result<(SuspendedTransaction, BatchRun), SqliteError<Error>> {
        let source = self.get_preview_pages().unwrap_or(source);
        let (suspended, needs_replay) = self.take_suspended(&source, limits).map_err(SqliteError::widen)?;
        let resumed = suspended.resume(source, limits, |sql| {
            if needs_replay {
                self.log.replay_statements(sql)?;
            }
            let run = self.log.run_batch(sql, batch);
            Ok((run, sql.has_written(), sql.has_written_main()))
        });
        let (suspended, result) = resumed.map_err(SqliteError::widen)?;
        let (run, mut has_written, has_written_main) = result.map_err(SqliteError::Body)?;
        if let Some(preview) = &mut self.preview {
            preview.has_temporary_writes |= has_written && !has_written_main;
            has_written = has_written_main;
        }
        // A read-only transaction can write only TEMP tables.
        self.has_written |= has_written && self.options.access != TransactionAccess::ReadOnly;
        Ok((suspended, run))
    }

    /// Returns the SQLite transaction, and whether it has yet to run the log.
    fn take_suspended(
        &mut self,
        source: &Arc<dyn PageSource>,
        limits: &SqliteLimits,
    ) -> Result<(SuspendedTransaction, bool), SqliteError<Infallible>> {
        if let Some(suspended) = self.suspended.take() {
            return Ok((suspended, false));
        }
        let executor = &self.session.executor;
        let time_ms = *self.options.time_ms.get_or_insert_with(|| executor.resources.clock.now_ms());
        let is_read_only = self.options.access == TransactionAccess::ReadOnly;
        let suspended = executor.database.begin_suspended(source.clone(), limits, is_read_only, time_ms)?;
        Ok((suspended, !self.log.is_empty()))
    }

    fn record_run(
        &mut self,
        suspended: SuspendedTransaction,
        batch: StatementBatch<'_>,
        run: BatchRun,
    ) -> Result<Execution> {
        self.suspended = Some(suspended);
        // The caller keeps the results for a retry of the request.
        let size_bytes = self.estimate_size_bytes(batch) + run.results.len();
        if let Err(error) = self.check_size(size_bytes) {
            return Ok(self.roll_back(error, b"[]".into()));
        }
        self.resize_memory(size_bytes).inspect_err(|_| self.discard_suspended())?;
        self.log.append_batch(batch, &run);
        self.validated_lsn = self.view.as_ref().map(|view| view.lsn);
        Ok(match run.failure {
            Some(failure) if failure.is_fatal => self.roll_back(failure.error, run.results),
            failure => Execution { results: run.results, error: failure.map(|failure| failure.error), is_open: true },
        })
    }

    /// It keeps the log, which `finish` can still validate.
    fn roll_back(&mut self, error: Error, results: Vec<u8>) -> Execution {
        (self.lock, self.turn, self.extended_lock_grant, self.update_guard) = Default::default();
        self.discard_suspended();
        self.fatal_error = Some(error.clone());
        Execution { results, error: Some(error), is_open: false }
    }

    fn discard_suspended(&mut self) {
        // The rollback of a transaction that needed a blocking thread can take as long as its writes did.
        if let Some(suspended) = self.suspended.take().filter(|_| self.history.is_blocking)
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            runtime.spawn_blocking(move || drop(suspended));
        }
    }
}

impl Drop for InteractiveTransaction {
    fn drop(&mut self) {
        self.discard_suspended();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lock_idle_timeout_doubles_up_to_its_limit() {
        let get_timeout_ms = |conflict_count| {
            let access = TransactionAccess::Rerunnable { conflict_count };
            access.get_lock_idle_timeout(&Limits::default()).map(|timeout| timeout.as_millis())
        };
        assert_eq!(
            [0, 1, 2, 3, 4, u32::MAX].map(get_timeout_ms),
            [None, Some(10), Some(20), Some(40), Some(40), Some(40)]
        );
    }
}
