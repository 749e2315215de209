//! Decides on which thread a transaction runs.
//!
//! A transaction first runs inline, on the worker that received it, over pages in memory. After a miss it fetches the
//! page and runs again. After too many misses, or past the inline budget, it runs once more on a thread that may block.
//! The watchdog replaces a worker that an inline run holds for longer, as a closure or one SQL function can.

use std::convert::identity;
use std::sync::atomic::AtomicU32;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arc_swap::ArcSwap;
use metrics::{Counter, counter};
use quirelog_admission::{Admission, AdmissionLimits, MAX_SESSION_THREAD_COUNT, Permit, Pool, SessionKey};
use quirelog_format::{Epoch, PageNumber, PageSource, SLOT_COUNT, WorkflowSummary};
use quirelog_pages::View;
use quirelog_sqlite::{ConnectionPool, Database, Error as SqliteError, Transaction};
use quirelog_watchdog::{run_blocking, run_watched};
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::blocking_pages::BlockingPages;
use super::interactive::{ChargeableView, create_charge_queue};
use super::journal_tasks::JournalTaskQueue;
use super::migration_hang::HungMigrations;
use super::step_error::{Attempt, BodyError, Rerun, WriteAttempt, classify_result};
use super::structure_check::MAX_BACKGROUND_CHECK_COUNT;
use super::warm_up::DecompressionMeter;
use super::write_lock::ReleasableLock;
use super::{StartPrefetch, Step};
use crate::DelayQueue;
use crate::cancellation::prepare_cancellation;
use crate::clock::Clock;
use crate::crash_monitor::CrashMonitor;
use crate::engine::{Limits, Routes};
use crate::error::{Error, Result};
use crate::journal::Journal;
use tokio_util::task::AbortOnDropHandle;

/// A scan misses on every block, and only a blocking source reads ahead.
pub(super) const MAX_INLINE_MISS_COUNT: u32 = 16;
/// Ends a transaction whose pages do not fit in the cache, where no thread may block.
const MAX_MISS_COUNT: u32 = 100_000;
/// Shortens the inline budget of a query whose session already uses all its blocking threads. A flood of slow queries
/// would otherwise hold a worker for a whole budget each.
const BUSY_SESSION_BUDGET_DIVISOR: u32 = 10;
/// The threads of each pool whose transactions have private memory. Further ones borrow all of theirs from the process.
const PRIVATE_MEMORY_THREAD_COUNT: usize = 32;

/// What the transactions of all sessions share.
pub struct TransactionResources {
    pub limits: Limits,
    pub admission: Admission,
    pub clock: Arc<dyn Clock>,
    /// Steps since the last heartbeat, by slot.
    pub step_counts: Box<[AtomicU32]>,
    /// Has a token for each import in progress.
    pub import_tracker: TaskTracker,
    pub(super) pool: ConnectionPool,
    pub(super) transaction_memory: Pool,
    pub(super) retained_view_memory: Pool,
    pub(super) uncharged_views: DelayQueue<ChargeableView>,
    pub(super) hung_migrations: HungMigrations,
    pub(super) background_checks: Semaphore,
    /// Their map has the registered migrations.
    pub(super) routes: Arc<ArcSwap<Routes>>,
    pub(crate) crash_monitor: OnceLock<Arc<CrashMonitor>>,
    /// False on a current-thread runtime.
    can_block: bool,
    miss_counter: Counter,
    waiting_counter: Counter,
    bulk_waiting_counter: Counter,
    blocking_counter: Counter,
}

impl TransactionResources {
    pub fn new(pool: ConnectionPool, limits: Limits, clock: Arc<dyn Clock>, routes: Arc<ArcSwap<Routes>>) -> Self {
        Self {
            clock,
            import_tracker: TaskTracker::new(),
            step_counts: (0..SLOT_COUNT).map(|_| AtomicU32::new(0)).collect(),
            pool,
            transaction_memory: Pool::with_bounded_overtaking_and_session_limit(
                "memory for open transactions",
                limits.transaction_memory_bytes,
                limits.transaction_memory_bytes / 2,
            ),
            retained_view_memory: Pool::with_session_limit(
                "memory for the states of open transactions",
                limits.retained_view_memory_bytes,
                limits.retained_view_memory_bytes / 2,
            ),
            uncharged_views: create_charge_queue(),
            routes,
            hung_migrations: HungMigrations::default(),
            background_checks: Semaphore::new(MAX_BACKGROUND_CHECK_COUNT),
            crash_monitor: OnceLock::new(),
            admission: Admission::new(&AdmissionLimits {
                request_memory_bytes: limits.request_memory_bytes,
                work_memory_bytes: limits.work_memory_bytes,
                thread_count: limits.max_blocking_steps,
            }),
            limits,
            can_block: crate::task::can_block(),
            miss_counter: counter!("quirelog_transaction_page_misses_total"),
            waiting_counter: counter!("quirelog_transactions_with_page_miss_total"),
            bulk_waiting_counter: counter!("quirelog_transactions_with_bulk_miss_total"),
            blocking_counter: counter!("quirelog_blocking_transactions_total"),
        }
    }

    pub(crate) fn create_database(&self) -> Database {
        self.pool.create_database()
    }
}

/// Runs transactions on the views of one session.
pub struct SessionExecutor {
    pub(super) resources: Arc<TransactionResources>,
    pub(super) database: Database,
    pub(super) journal: Journal,
    pub(super) journal_tasks: JournalTaskQueue,
    pub(super) decompression_meter: DecompressionMeter,
    /// The default for a snapshot, which never writes.
    pub(super) epoch: Epoch,
    pub(super) restore_time_ms: Option<u64>,
    pub(super) key: SessionKey,
}

impl super::Session {
    /// Identifies the range in which no LSN of this id repeats. Two restores of one backup start the same generation, so the
    /// cluster's id changes the lower bits. A generation that release 0.4.0 has opened keeps its timelines.
    pub fn get_timeline(&self) -> u64 {
        let timeline = self.pages().get_timeline();
        if self.executor.restore_time_ms.is_none() {
            return timeline;
        }
        let hash = xxhash_rust::xxh3::xxh3_64(&self.pages().get_cluster_id().0.to_le_bytes());
        timeline ^ (hash - quirelog_format::get_generation_start(hash))
    }
}

impl SessionExecutor {
    pub fn new(resources: &Arc<TransactionResources>, key: SessionKey, epoch: Epoch) -> Self {
        Self {
            resources: resources.clone(),
            database: resources.pool.create_database(),
            journal: Journal::default(),
            journal_tasks: JournalTaskQueue::default(),
            decompression_meter: DecompressionMeter::default(),
            epoch,
            restore_time_ms: None,
            key,
        }
    }

    /// Runs `body` on `view`. The errors are those of `Session::write`.
    pub async fn read<T: Send, E: BodyError>(
        &self,
        view: &View,
        summary: WorkflowSummary,
        mut body: impl FnMut(&mut Step<'_>) -> Result<T, E> + Send,
        start_prefetch: Option<StartPrefetch<'_>>,
    ) -> Result<Result<T, E>> {
        let mut execution = TransactionRetryState::new(self, start_prefetch);
        let threads = &self.resources.admission.query_threads;
        if threads.get_session_amount(self.key) >= MAX_SESSION_THREAD_COUNT {
            execution.inline_budget /= BUSY_SESSION_BUDGET_DIVISOR;
        }
        loop {
            execution.prepare_cancellation().await;
            let permit = execution.acquire_thread(threads).await;
            let attempt = execution.run(view, None, |source, limits| {
                self.database.read(source, limits, |transaction| {
                    body(&mut Step::new(transaction.reborrow(), self, view.state().lsn, summary))
                })
            })?;
            drop(permit);
            match attempt {
                Ok(result) => return Ok(result),
                Err(rerun) => execution.prepare_rerun(rerun, view.clone()).await?,
            }
        }
    }
}

/// What the earlier runs of a transaction have shown.
#[derive(Clone, Copy, Default)]
pub struct RunHistory {
    pub(super) is_blocking: bool,
    /// Whether another step has committed while a blocking run had released the lock.
    pub(super) was_overtaken: bool,
    miss_count: u32,
    has_bulk_miss: bool,
    allows_long_patterns: bool,
    has_serial_reads: bool,
}

impl RunHistory {
    /// Marks a transaction that runs an application's code. Its statements are not known in advance, so nothing prefetches them.
    pub fn with_serial_reads(self) -> Self {
        Self { has_serial_reads: true, ..self }
    }

    /// A blocking run waits for its pages and has no inline budget, so it rarely needs another.
    pub fn request_blocking(self) -> Self {
        Self { is_blocking: crate::task::can_block(), ..self }
    }
}

/// The progress of one transaction across its runs.
pub(super) struct TransactionRetryState<'a> {
    executor: &'a SessionExecutor,
    pub history: RunHistory,
    inline_budget: Duration,
    has_private_memory: bool,
    /// Whether a blocking run leaves it to the watchdog to replace its worker, as an inline run does.
    pub is_likely_short: bool,
    cancellation: Option<CancellationToken>,
    start_prefetch: Option<StartPrefetch<'a>>,
    prefetch: Option<AbortOnDropHandle<()>>,
}

impl<'a> TransactionRetryState<'a> {
    pub fn new(executor: &'a SessionExecutor, start_prefetch: Option<StartPrefetch<'a>>) -> Self {
        let inline_budget = executor.resources.limits.inline_budget;
        Self {
            executor,
            history: RunHistory::default(),
            inline_budget,
            has_private_memory: true,
            is_likely_short: false,
            cancellation: None,
            start_prefetch,
            prefetch: None,
        }
    }

    /// Continues a transaction that spans several requests.
    pub fn with_history(self, history: RunHistory) -> Self {
        Self { history, ..self }
    }

    pub fn get_history(&self) -> RunHistory {
        self.history
    }

    /// For a write on `view`.
    pub fn create_step<'step>(
        &self,
        transaction: Transaction<'step>,
        view: &View,
        summary: WorkflowSummary,
    ) -> Step<'step>
    where
        'a: 'step,
    {
        let mut step = Step::new(transaction, self.executor, view.state().lsn.next(), summary);
        step.initial_size_bytes = view.state().size_bytes();
        step.run_history = self.history;
        step
    }

    /// Makes the next run stop when its client leaves. Only a query may call it.
    pub async fn prepare_cancellation(&mut self) {
        if self.history.is_blocking {
            self.cancellation = prepare_cancellation().await;
        }
    }

    pub async fn acquire_thread(&mut self, threads: &Pool) -> Option<Permit> {
        if !self.history.is_blocking {
            return None;
        }
        let permit = threads.acquire(self.executor.key, 1).await;
        self.has_private_memory = threads.get_used_amount() <= PRIVATE_MEMORY_THREAD_COUNT;
        Some(permit)
    }

    pub fn write<T, E: BodyError>(
        &self,
        view: &View,
        summary: WorkflowSummary,
        body: &mut impl FnMut(&mut Step<'_>) -> Result<T, E>,
        lock: Option<&ReleasableLock>,
    ) -> WriteAttempt<T, E> {
        let executor = self.executor;
        self.run(view, lock, |source, limits| {
            let ((value, summary), write_set) = executor.database.write(source, limits, |transaction| {
                let mut step = self.create_step(transaction.reborrow(), view, summary);
                executor.decompression_meter.measure_run(|| body(&mut step)).map(|value| (value, step.summary()))
            })?;
            Ok((value, write_set, summary))
        })
    }

    pub async fn prepare_rerun(&mut self, rerun: Rerun, view: View) -> Result<()> {
        if let Some(start_prefetch) = self.start_prefetch.take() {
            self.prefetch = start_prefetch();
        }
        if self.history.has_serial_reads {
            view.expect_serial_reads();
        }
        match rerun {
            Rerun::PageMiss(page) => self.fetch_page(page, view).await?,
            Rerun::InlineBudgetExceeded => self.history.is_blocking = true,
            Rerun::LongPattern => self.history.allows_long_patterns = true,
        }
        // A blocking run would occupy a thread to wait for the same pages, one at a time. A transaction that has
        // missed none is probably warm, so its prefetch only runs beside it.
        if let Some(prefetch) = self.prefetch.take_if(|_| self.history.is_blocking && self.history.miss_count > 0) {
            prefetch.await.ok();
        }
        Ok(())
    }

    async fn fetch_page(&mut self, page: PageNumber, view: View) -> Result<()> {
        let resources = &self.executor.resources;
        resources.miss_counter.increment(1);
        resources.waiting_counter.increment(u64::from(self.history.miss_count == 0));
        if !self.history.has_bulk_miss && view.needs_bulk_read(page) {
            self.history.has_bulk_miss = true;
            resources.bulk_waiting_counter.increment(1);
        }
        self.history.miss_count += 1;
        if self.history.miss_count > MAX_MISS_COUNT {
            return Err(Error::unavailable(format!("the transaction missed {MAX_MISS_COUNT} pages")));
        }
        self.history.is_blocking = resources.can_block && self.history.miss_count > MAX_INLINE_MISS_COUNT;
        Ok(view.into_page_fetch(page).await?)
    }

    pub fn run<T, E: BodyError>(
        &self,
        view: &View,
        lock: Option<&ReleasableLock>,
        transaction: impl FnOnce(Arc<dyn PageSource>, &quirelog_sqlite::Limits) -> Result<T, SqliteError<E>>,
    ) -> Attempt<T, E> {
        let resources = &self.executor.resources;
        let mut limits = quirelog_sqlite::Limits {
            allows_long_patterns: self.history.allows_long_patterns,
            ..resources.limits.sqlite
        };
        if !self.history.is_blocking {
            limits.inline_budget = resources.can_block.then_some(self.inline_budget);
            return classify_result(run_watched(|| transaction(view.to_source(), &limits)), None, identity);
        }
        resources.blocking_counter.increment(1);
        let source = view.create_blocking_source();
        lock.inspect(|lock| lock.release_on_bulk_wait(&source));
        let pages = Arc::new(BlockingPages::new(source.clone(), self.cancellation.clone()));
        if !self.has_private_memory {
            limits.private_memory_bytes = 0;
        }
        let run = || transaction(pages, &limits);
        let result = if self.is_likely_short { run_watched(run) } else { run_blocking(run) };
        classify_result(result, Some(&source), identity)
    }
}
