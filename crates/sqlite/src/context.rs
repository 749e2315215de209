//! The state that a connection shares with SQLite's callbacks.
//!
//! A callback can only return an error code, which user code may ignore or mistake for a SQL error. So the first
//! failure is recorded here, interrupts every later statement, and decides the transaction's result.

use std::any::Any;
use std::cell::{Cell, RefCell, RefMut};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicPtr};
use std::time::{Duration, Instant};

use quirelog_format::{Page, PageNumber, PageReadError, PageSource};

use crate::error::Failure;
use crate::execution_timer::ExecutionTimer;
use crate::failure_mode::{FailedStatementCounter, FailureMode};
use crate::ffi::{ObjectLookups, postpone_allocation_check, take_long_pattern_flag};
use crate::memory_budget::ProcessReservation;
use crate::memory_budget::get_exceeded_memory_limit;
use crate::overlay::Overlay;
use crate::random::RandomSource;
use crate::sandbox::Sandbox;
use crate::spill_file::SpillFile;
use crate::{Limits, PoolOptions};

const MAX_UPPER_PAGE_COUNT: usize = 16;

pub(crate) struct Context {
    pub options: Arc<PoolOptions>,
    pub sandbox: Sandbox,
    pub limits: Cell<Limits>,
    /// The size of the connection's temporary files that have continued in memory.
    pub spill_memory_bytes: Arc<AtomicI64>,
    /// Set while a query runs. `PRAGMA query_only` would expire every statement, so the VFS refuses the write lock instead.
    pub is_read_only: Cell<bool>,
    /// Set only while the engine commits. The commit hook turns any other commit into a rollback.
    pub may_commit: Cell<bool>,
    /// The whole transaction was rolled back, as the rollback hook reports, or must be.
    pub is_rolled_back: Cell<bool>,
    /// Cleared for statements that must run to completion, such as the final ROLLBACK.
    pub is_interruptible: Cell<bool>,
    /// SQLite was stopped by a failed allocation, after which the connection is not reused.
    pub has_refused_allocation: Cell<bool>,
    /// The transaction has run a step, so its base state is not the one that the next step starts from.
    pub has_run_step: Cell<bool>,
    /// `None` after `forget_initial_counters`.
    pub total_changes_at_start: Cell<Option<i64>>,
    /// The Unix time that SQL reads in this transaction instead of the system clock.
    pub fixed_time_ms: Cell<Option<u64>>,
    /// Whether a statement has used `'now'`.
    pub has_read_time: Cell<bool>,
    /// For the VFS, whose callbacks do not get the connection. Null until that is open.
    pub database: AtomicPtr<rusqlite::ffi::sqlite3>,
    pub random: RandomSource,
    /// A panic of the page source, which must not unwind through SQLite.
    pub source_panic: Cell<Option<Box<dyn Any + Send>>>,
    /// The file that `VACUUM INTO` writes, while it runs.
    pub vacuum_output: RefCell<Option<Overlay>>,
    pub failed_statements: FailedStatementCounter,
    pub object_lookups: ObjectLookups,
    /// For `WriteSet::upper_pages`.
    pub upper_pages: RefCell<Vec<Page>>,
    source: RefCell<Option<Arc<dyn PageSource>>>,
    overlay: RefCell<Overlay>,
    failure: RefCell<Option<Failure>>,
    timer: RefCell<ExecutionTimer>,
}

impl Context {
    pub fn new(options: Arc<PoolOptions>) -> Self {
        Self {
            options,
            sandbox: Sandbox::default(),
            limits: Cell::default(),
            spill_memory_bytes: Arc::default(),
            is_read_only: Cell::new(false),
            may_commit: Cell::new(false),
            is_rolled_back: Cell::new(false),
            is_interruptible: Cell::new(false),
            has_refused_allocation: Cell::new(false),
            has_run_step: Cell::new(false),
            total_changes_at_start: Cell::new(Some(0)),
            fixed_time_ms: Cell::new(None),
            has_read_time: Cell::new(false),
            database: AtomicPtr::default(),
            random: RandomSource::default(),
            source_panic: Cell::new(None),
            vacuum_output: RefCell::new(None),
            failed_statements: FailedStatementCounter::default(),
            object_lookups: ObjectLookups::default(),
            upper_pages: RefCell::default(),
            source: RefCell::new(None),
            overlay: RefCell::default(),
            failure: RefCell::new(None),
            timer: RefCell::default(),
        }
    }

    /// Starts a transaction on `source`.
    pub fn attach_source(&self, source: Arc<dyn PageSource>, limits: &Limits) {
        self.borrow_overlay().reset(source.state(), self.options.page_size);
        self.upper_pages.take();
        self.fixed_time_ms.take();
        self.has_read_time.set(false);
        self.random.set_seed(None);
        self.failure.take();
        self.failed_statements.reset();
        self.is_rolled_back.set(false);
        self.has_run_step.set(false);
        self.resume_source(source, limits);
    }

    /// Continues the transaction on the calling thread. `source` must have the state that it started from.
    pub fn resume_source(&self, source: Arc<dyn PageSource>, limits: &Limits) {
        self.source.replace(Some(source));
        self.limits.set(*limits);
        self.timer.replace(ExecutionTimer::start(limits));
    }

    /// Releases the source and keeps the overlay.
    pub fn suspend_source(&self) {
        self.source.take();
        self.upper_pages.take();
    }

    /// Gives the rest of the transaction `execution_timeout`, whatever it has used so far.
    pub fn restart_timer(&self, execution_timeout: Duration) {
        self.limits.update(|limits| Limits { execution_timeout, ..limits });
        self.timer.replace(ExecutionTimer::start(&self.limits.get()));
    }

    /// A context for reading the state that this transaction started from, under the same limits.
    pub fn create_base_context(&self) -> Self {
        let base = Self::new(self.options.clone());
        if let Some(source) = self.source.borrow().clone() {
            base.attach_source(source, &self.limits.get());
        }
        base.is_interruptible.set(true);
        base
    }

    /// Releases the source and the overlay, which an idle connection must not keep alive.
    pub fn detach_source(&self) {
        self.suspend_source();
        self.borrow_overlay().discard_writes();
    }

    pub fn borrow_overlay(&self) -> RefMut<'_, Overlay> {
        self.overlay.borrow_mut()
    }

    /// Like `read_source_page`, without cloning a page that the source can lend.
    pub fn visit_source_page(&self, number: PageNumber, visit: impl FnOnce(&Page)) -> Result<(), Failure> {
        let source = self.source.borrow();
        match source.as_ref().and_then(|source| source.borrow_page(number)).filter(|_| !self.has_failed()) {
            Some(page) => visit(page),
            None => {
                let page = self.read_source_page(number)?;
                visit(&page);
                let mut upper_pages = self.upper_pages.borrow_mut();
                if page.is_upper_page() && upper_pages.len() < MAX_UPPER_PAGE_COUNT {
                    upper_pages.push(page);
                }
            }
        }
        Ok(())
    }

    pub fn read_source_page(&self, number: PageNumber) -> Result<Page, Failure> {
        let fetch_failure = PageReadError::FetchFailed(number);
        let source = self.source.borrow();
        let Some(source) =
            source.as_ref().filter(|_| !self.has_failed() || self.get_failure_mode() != FailureMode::Fail)
        else {
            return Err(Failure::Page(fetch_failure));
        };
        // An inline transaction's source never blocks, so the step path does not read the clock per page.
        let blocked_at = self.limits.get().inline_budget.is_none().then(Instant::now);
        let result = catch_unwind(AssertUnwindSafe(|| source.read_page(number))).unwrap_or_else(|payload| {
            self.source_panic.set(Some(payload));
            Err(fetch_failure)
        });
        if let Some(blocked_at) = blocked_at {
            self.timer.borrow_mut().exclude_duration(blocked_at.elapsed());
        }
        result.map_err(Failure::Page)
    }

    pub fn create_temporary_file(&self) -> Result<SpillFile, Failure> {
        if self.limits.get().inline_budget.is_some() {
            return Err(Failure::InlineBudgetExceeded);
        }
        metrics::counter!("quirelog_sqlite_temporary_files_total").increment(1);
        let reservation =
            ProcessReservation::new(self.limits.get().max_process_memory_bytes, self.spill_memory_bytes.clone());
        Ok(SpillFile::new(&self.options.temporary_directory, reservation))
    }

    pub fn record_failure(&self, failure: Failure) {
        self.failure.borrow_mut().get_or_insert(failure);
    }

    pub fn has_failed(&self) -> bool {
        if let Some(limit) = get_exceeded_memory_limit() {
            let is_inline = self.limits.get().inline_budget.is_some();
            self.record_failure(if is_inline { Failure::InlineBudgetExceeded } else { Failure::Limit(limit) });
        }
        if take_long_pattern_flag() && !self.limits.get().allows_long_patterns {
            self.record_failure(Failure::LongPattern);
        }
        self.failure.borrow().is_some()
    }

    /// `Fail` for the engine's statements, and for a transaction that has not failed.
    pub fn get_failure_mode(&self) -> FailureMode {
        if self.sandbox.is_active.get() { self.failed_statements.get_mode() } else { FailureMode::Fail }
    }

    pub fn take_failure(&self) -> Option<Failure> {
        self.has_failed().then(|| self.failure.take()).flatten()
    }

    /// Returns the recorded failure if there is one, because it is the cause of any error in `result`.
    pub fn resolve_result<T>(&self, result: rusqlite::Result<T>) -> Result<T, Failure> {
        match self.take_failure() {
            Some(failure) => Err(failure),
            None => result.map_err(Failure::Sqlite),
        }
    }

    pub fn should_interrupt(&self) -> bool {
        postpone_allocation_check();
        if !self.is_interruptible.get() {
            return false;
        }
        if let Err(failure) = self.timer.borrow_mut().check_limits(&self.limits.get()) {
            self.record_failure(failure);
        }
        if self.source.borrow().as_ref().is_some_and(|source| source.is_cancelled()) {
            self.record_failure(Failure::Cancelled);
        }
        self.has_failed()
    }
}
