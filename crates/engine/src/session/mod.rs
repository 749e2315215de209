//! An open session: one epoch of one database on its owner.
//!
//! Writes are serialized by the write lock, which is held while SQL runs but not while a step waits for a page or for
//! durability. Only a long step that others overtook during such a wait keeps it throughout its second run, and an
//! interactive transaction may keep it between its requests. Every future here may be dropped at any await without leaving half a step.

mod blocking_pages;
mod execution;
mod gate;
mod interactive;
mod journal_tasks;
mod lifecycle;
mod migration;
mod migration_hang;
mod prefetch;
mod queue_failure;
mod repeat;
mod replacement;
mod step;
mod step_error;
mod step_queue;
mod structure_check;
mod warm_up;
mod write_lock;

use std::any::Any;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use execution::TransactionRetryState;
pub use execution::{RunHistory, SessionExecutor, TransactionResources};
pub use gate::Gated;
pub use interactive::{
    Ending, Execution, InteractiveTransaction, MAX_ORDINARY_CONFLICT_COUNT, TransactionAccess, TransactionMemory,
    TransactionOptions,
};
use interactive::{FunctionQueue, RerunTable};
use journal_tasks::JournalTaskQueue;
pub use lifecycle::SMALL_IMPORT_BYTES;
use migration::MigrationState;
pub use migration::{Migration, Migrations};
pub(crate) use migration::{MigrationId, MigrationInputs, SchemaVersion, record_schema_version};
pub use prefetch::StartPrefetch;
pub use queue_failure::QueueFailure;
use quirelog_admission::{Admission, SessionKey};
use quirelog_format::{Lsn, PageSource, SessionId, WorkflowSummary, WriteSet, WrittenPages};
use quirelog_pages::{CommitError, Gate, OwnedSession, View};
use quirelog_process::{Stage, StageTimer};
pub use quirelog_sqlite::StructureMark;
pub use replacement::ReplacedState;
pub use step::Step;
pub use step_error::{BodyError, StepError};
use step_error::{Rerun, WriteAttempt};
use step_queue::StepQueue;
use structure_check::{CheckProgress, StructureCheck};
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;
use write_lock::ReleasableLock;

use crate::SkipBackoff;
use crate::clock::{require_reliable_time, wait_briefly_for_clock_check};
use crate::crash_monitor::CrashMonitor;
use crate::error::{Error, ErrorCode, Result};
use crate::task::run_to_completion;

/// It is never evicted while another `Arc` to it exists. Once closed it stays closed; a reopen makes a new one.
pub struct Session {
    /// The version of the slot's assignment under which the epoch was opened.
    pub assignment_version: u64,
    /// The wake time that the previous epoch left.
    pub initial_wake_at_ms: Option<u64>,
    /// The LSN at the open, if the session was offloaded then.
    pub(crate) offloaded_lsn: Option<Lsn>,
    /// The session table's tick at the last lookup.
    pub last_used_tick: AtomicU64,
    owned: OwnedSession,
    executor: SessionExecutor,
    write_lock: Arc<Mutex<()>>,
    /// Held by the interactive transaction that has the write lock, or is the next to get it.
    transaction_turn: Arc<Mutex<()>>,
    transaction_turn_failure: QueueFailure,
    /// Held by the interactive transaction that has run a statement with `/* FOR UPDATE */`.
    update_lock: Arc<Mutex<()>>,
    /// The runs of transaction functions without the lock. One counts only if a step has overtaken it, and fails by a conflict.
    optimistic_runs: SkipBackoff,
    function_queue: OnceLock<Arc<FunctionQueue>>,
    reruns: OnceLock<Arc<RerunTable>>,
    step_queue: StepQueue,
    /// The total time for which holders of the write lock have waited for the page layer to admit them.
    throttled_us: AtomicU64,
    closed: CancellationToken,
    migration: MigrationState,
    structure_check: StructureCheck,
    extension: OnceLock<Box<dyn Any + Send + Sync>>,
}

impl Session {
    pub fn new(
        owned: OwnedSession,
        resources: &Arc<TransactionResources>,
        assignment_version: u64,
        restore_time_ms: Option<u64>,
    ) -> Arc<Self> {
        let closed = CancellationToken::new();
        let closed_on_loss = closed.clone();
        owned.set_loss_listener(move |_| closed_on_loss.cancel());
        let executor = SessionExecutor::new(resources, owned.id().into(), owned.epoch());
        Arc::new_cyclic(|session| Self {
            assignment_version,
            initial_wake_at_ms: owned.get_summary().wake_at_ms,
            offloaded_lsn: owned.has_cold_packs().then(|| owned.get_state().lsn),
            last_used_tick: AtomicU64::new(0),
            executor: SessionExecutor {
                journal_tasks: JournalTaskQueue::new(session.clone()),
                restore_time_ms,
                ..executor
            },
            owned,
            write_lock: Arc::default(),
            transaction_turn: Arc::default(),
            transaction_turn_failure: QueueFailure::default(),
            update_lock: Arc::default(),
            optimistic_runs: SkipBackoff::default(),
            function_queue: OnceLock::new(),
            reruns: OnceLock::new(),
            step_queue: StepQueue::default(),
            throttled_us: AtomicU64::new(0),
            closed,
            migration: MigrationState::default(),
            structure_check: StructureCheck::new(session.clone()),
            extension: OnceLock::new(),
        })
    }

    pub fn id(&self) -> &SessionId {
        self.owned.id()
    }

    pub fn get_key(&self) -> SessionKey {
        self.executor.key
    }

    pub fn get_admission(&self) -> &Admission {
        &self.executor.resources.admission
    }

    /// `None` without `EngineConfig::build_id`.
    pub fn get_crash_monitor(&self) -> Option<&Arc<CrashMonitor>> {
        self.executor.resources.crash_monitor.get()
    }

    /// The state that the layer above keeps for this epoch. It is created on first use, and has one type per process.
    pub fn get_extension<T: Any + Default + Send + Sync>(&self) -> &T {
        let extension = self.extension.get_or_init(|| Box::new(T::default()));
        extension.downcast_ref().expect("a session has one type of extension")
    }

    /// The summary of the last step, durable or not.
    pub fn summary(&self) -> WorkflowSummary {
        self.owned.get_summary()
    }

    /// Whether a write has created the session, durably or not.
    pub fn exists(&self) -> bool {
        self.owned.get_state().lsn != Lsn(0)
    }

    pub fn is_closed(&self) -> bool {
        self.closed.is_cancelled()
    }

    /// Resolves once the session is fenced, deleted or handed over.
    pub async fn wait_until_closed(&self) {
        self.closed.cancelled().await
    }

    pub fn mark_used(&self, tick: u64) {
        self.last_used_tick.store(tick, Ordering::Relaxed);
    }

    /// Runs `body` as one transaction under the session lock, again after each page miss, and does not wait for
    /// durability. The inner error is the step's own (`body`'s or a `StepError`) and
    /// rolled it back. The outer error is the infrastructure's: never record it as the step's result.
    pub fn write<T: Send, E: BodyError>(
        &self,
        body: impl FnMut(&mut Step<'_>) -> Result<T, E> + Send,
    ) -> impl Future<Output = Result<Gated<Result<T, E>>>> {
        self.write_with_prefetch(body, None)
    }

    /// As `write`, with a prefetch of the pages that `body` reads.
    pub fn write_with_prefetch<T: Send, E: BodyError>(
        &self,
        body: impl FnMut(&mut Step<'_>) -> Result<T, E> + Send,
        start_prefetch: Option<StartPrefetch<'_>>,
    ) -> impl Future<Output = Result<Gated<Result<T, E>>>> {
        self.continue_write(RunHistory::default(), body, start_prefetch)
    }

    /// As `write_with_prefetch`, for a transaction whose earlier runs had another `body`.
    pub async fn continue_write<T: Send, E: BodyError>(
        &self,
        history: RunHistory,
        mut body: impl FnMut(&mut Step<'_>) -> Result<T, E> + Send,
        start_prefetch: Option<StartPrefetch<'_>>,
    ) -> Result<Gated<Result<T, E>>> {
        let has_read_early_time = AtomicBool::new(false);
        let mut body = detect_early_time(&mut body, &has_read_early_time);
        let run_step = |execution: &TransactionRetryState<'_>, view: &View, lock: Option<&ReleasableLock>| {
            execution.write(view, self.summary(), &mut body, lock)
        };
        let execution = TransactionRetryState::new(&self.executor, start_prefetch).with_history(history);
        self.run_write(execution, None, &has_read_early_time, run_step).await
    }

    /// Calls `run_step` under the lock until it needs no rerun, and commits its result. A caller that passes `held_lock`
    /// keeps it throughout.
    async fn run_write<T: Send, E: BodyError>(
        &self,
        mut execution: TransactionRetryState<'_>,
        mut held_lock: Option<OwnedMutexGuard<()>>,
        has_read_early_time: &AtomicBool,
        mut run_step: impl FnMut(&TransactionRetryState<'_>, &View, Option<&ReleasableLock>) -> WriteAttempt<T, E> + Send,
    ) -> Result<Gated<Result<T, E>>> {
        let mut timer = StageTimer::start_sampled();
        self.owned.wait_for_backlog_capacity().await?;
        let keeps_lock = held_lock.is_some();
        loop {
            let mut lock = match held_lock.take() {
                Some(lock) => {
                    self.owned.admit_step().await.map(|()| lock).map_err(|error| self.convert_early_error(error))?
                }
                None => self.admit_and_lock().await?,
            };
            wait_briefly_for_clock_check(&*self.executor.resources.clock).await;
            let view = self.get_view().await?;
            timer.end_stage(Stage::SessionLock);
            if !self.structure_check.admits_writes() {
                let progress = Box::pin(self.advance_structure_check(&view)).await;
                match progress.map_err(|error| self.convert_early_error(error))? {
                    CheckProgress::Run => {}
                    CheckProgress::Restart => {
                        held_lock = Some(lock);
                        continue;
                    }
                    CheckProgress::FetchPage(page) => {
                        held_lock = keeps_lock.then_some(lock);
                        let fetch = Box::pin(execution.prepare_rerun(Rerun::PageMiss(page), view));
                        fetch.await.map_err(|error| self.convert_early_error(error))?;
                        continue;
                    }
                }
            }
            let attempt;
            let permit = execution.acquire_thread(&self.get_admission().step_threads).await;
            if permit.is_some() && !execution.history.was_overtaken && !keeps_lock {
                let releasable = ReleasableLock::new(lock);
                attempt = run_step(&execution, &view, Some(&releasable))?;
                drop(permit);
                lock = match releasable.into_guard() {
                    Some(lock) => lock,
                    None => self.admit_and_lock().await?,
                };
                if self.get_view().await?.state().lsn != view.state().lsn {
                    execution.history.was_overtaken = true;
                    continue;
                }
            } else {
                attempt = run_step(&execution, &view, None)?;
                drop(permit);
            }
            match attempt {
                Ok(_) if has_read_early_time.load(Ordering::Relaxed) => {
                    drop(lock);
                    require_reliable_time(&*self.executor.resources.clock).await?;
                }
                Ok(Ok((value, Some(write_set), summary))) => {
                    let gate = self.commit(lock, view, write_set, summary).await?;
                    timer.end_stage(Stage::Execution);
                    return Ok(Gated::new(Ok(value), gate));
                }
                Ok(result) => return Ok(self.gate_on_view(result.map(|(value, ..)| value), &view)),
                Err(rerun) => {
                    held_lock = keeps_lock.then_some(lock);
                    execution.prepare_rerun(rerun, view).await.map_err(|error| self.convert_early_error(error))?;
                    timer.end_stage(Stage::PageFetch);
                    // A step that `StepQueue` started goes on in its own task, since it may block.
                    tokio::task::yield_now().await;
                }
            }
        }
    }

    /// Runs `body` on a snapshot that includes every earlier `write`, without the session lock.
    pub fn read<T: Send, E: BodyError>(
        &self,
        body: impl FnMut(&mut Step<'_>) -> Result<T, E> + Send,
    ) -> impl Future<Output = Result<Gated<Result<T, E>>>> {
        self.read_with_prefetch(body, None)
    }

    /// As `read`, with a prefetch of the pages that `body` reads.
    pub async fn read_with_prefetch<T: Send, E: BodyError>(
        &self,
        body: impl FnMut(&mut Step<'_>) -> Result<T, E> + Send,
        start_prefetch: Option<StartPrefetch<'_>>,
    ) -> Result<Gated<Result<T, E>>> {
        let view = self.get_view().await?;
        // The epoch check overlaps the query.
        let gate = self.owned.confirm_view(&view);
        Ok(Gated::new(self.read_view(&view, body, start_prefetch).await?, gate))
    }

    /// As `read`, without the epoch check. The result must not leave the session: a later gate covers it.
    pub async fn read_ungated<T: Send>(&self, body: impl FnMut(&mut Step<'_>) -> Result<T> + Send) -> Result<T> {
        self.read_view(&self.get_view().await?, body, None).await?
    }

    async fn read_view<T: Send, E: BodyError>(
        &self,
        view: &View,
        mut body: impl FnMut(&mut Step<'_>) -> Result<T, E> + Send,
        mut start_prefetch: Option<StartPrefetch<'_>>,
    ) -> Result<Result<T, E>> {
        if view.state().lsn == Lsn(0) {
            return Ok(Err(Error::session_not_found(self.id()).into()));
        }
        let has_read_early_time = AtomicBool::new(false);
        loop {
            let body = detect_early_time(&mut body, &has_read_early_time);
            let result = self.executor.read(view, self.summary(), body, start_prefetch.take()).await;
            if result.is_err() || !has_read_early_time.load(Ordering::Relaxed) {
                return result.map_err(|error| self.convert_error(error));
            }
            drop(result);
            require_reliable_time(&*self.executor.resources.clock).await?;
        }
    }

    /// A gate for everything written so far, with an epoch check.
    pub async fn confirm(&self) -> Result<Gated<Lsn>> {
        let view = self.get_view().await?;
        Ok(self.gate_on_view(view.state().lsn, &view))
    }

    fn gate_on_view<T>(&self, value: T, view: &View) -> Gated<T> {
        Gated::new(value, self.owned.confirm_view(view))
    }

    /// The wait for the steps ahead in the queue has no timeout, since each has its own. Only the time for which they
    /// were throttled counts, so that a queue of steps on a throttled session fails together.
    async fn admit_and_lock(&self) -> Result<OwnedMutexGuard<()>> {
        self.owned.admit_step().await.map_err(|error| self.convert_early_error(error))?;
        if let Ok(lock) = self.write_lock.clone().try_lock_owned() {
            return Ok(lock);
        }
        let previous_throttled_us = self.throttled_us.load(Ordering::Relaxed);
        let lock = self.wait_for_write_lock().await?;
        let throttled_time = Duration::from_micros(self.throttled_us.load(Ordering::Relaxed) - previous_throttled_us);
        let (started_at, throttle_timeout) = (Instant::now(), self.executor.resources.limits.throttle_timeout);
        // Those steps may have used up the window or the credit.
        let admission = timeout(throttle_timeout.saturating_sub(throttled_time), self.owned.admit_step()).await;
        self.throttled_us.fetch_add(started_at.elapsed().as_micros() as u64, Ordering::Relaxed);
        match admission {
            Ok(admission) => admission.map(|()| lock).map_err(|error| self.convert_early_error(error)),
            Err(_) => {
                let detail = format!("the session's commits were held back for {throttle_timeout:?}");
                Err(Error::new(ErrorCode::Overloaded, detail))
            }
        }
    }

    /// Ends with the epoch, because a workflow that has hung in its transaction never releases the lock.
    async fn wait_for_write_lock(&self) -> Result<OwnedMutexGuard<()>> {
        self.run_until_closed(self.write_lock.clone().lock_owned()).await
    }

    async fn run_until_closed<T>(&self, future: impl Future<Output = T>) -> Result<T> {
        let value = self.closed.run_until_cancelled(future).await;
        value.ok_or_else(|| Error::ownership_lost("the session's epoch has ended"))
    }

    fn check_open(&self) -> Result<()> {
        if self.is_closed() { Err(Error::ownership_lost("the session's epoch has ended")) } else { Ok(()) }
    }

    async fn get_view(&self) -> Result<View> {
        self.check_open()?;
        self.owned.get_view().await.map_err(|error| self.convert_early_error(error))
    }

    async fn commit(
        &self,
        lock: OwnedMutexGuard<()>,
        view: View,
        mut write_set: WriteSet,
        summary: WorkflowSummary,
    ) -> Result<Gate> {
        self.structure_check.add_missing_mark(&view, &mut write_set);
        self.executor.resources.step_counts[usize::from(self.id().slot().0)].fetch_add(1, Ordering::Relaxed);
        let result = if matches!(write_set.pages, WrittenPages::Memory(_)) {
            self.owned.commit(view, write_set, summary).await
        } else {
            // A staged commit that is dropped halfway would end the epoch for every other client.
            let owned = self.owned.clone();
            run_to_completion(async move {
                let _lock = lock;
                owned.commit(view, write_set, summary).await
            })
            .await?
        };
        result.map_err(|error: CommitError| self.convert_error(error))
    }

    /// For an error that precedes the step's commit.
    fn convert_early_error(&self, error: impl Into<Error>) -> Error {
        self.convert_error(error).mark_not_committed()
    }

    /// Whatever ended the epoch, a new one may succeed.
    fn convert_error(&self, error: impl Into<Error>) -> Error {
        let error = error.into();
        Error { is_ownership_lost: error.is_ownership_lost || (error.is_retryable() && self.is_closed()), ..error }
    }
}

/// Wraps `body` so that each run stores `Step::has_read_early_time` in `flag`.
fn detect_early_time<T>(
    mut body: impl FnMut(&mut Step<'_>) -> T + Send,
    flag: &AtomicBool,
) -> impl FnMut(&mut Step<'_>) -> T + Send {
    move |step| {
        let result = body(step);
        flag.store(step.has_read_early_time.get(), Ordering::Relaxed);
        result
    }
}
