//! Checks a database that a release up to 0.4.0 wrote, once, because that release may have imported a malformed file.
//!
//! The check reads the state before this epoch's first write, since SQL on a malformed file could forge an engine row and then
//! repair the file. The result is recorded as the `StructureMark`. A small session's first write waits for it, and carries the
//! mark. A large session's steps continue, only its messages wait, and the mark is a commit of its own.
//! The schema is checked before the first write at any size, and rows that another program spelled differently are rewritten.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use quirelog_format::{PageNumber, PageReadError, PageSource, WriteSet};
use quirelog_pages::View;
use quirelog_sqlite::{ConnectionPool, Error as SqliteError, Limits, StructureMark};
use tokio::sync::{Notify, watch};

use super::Session;
use super::blocking_pages::BlockingPages;
use crate::error::{Error, ErrorCode, Result};

/// The default threshold of promotion. A session up to this size has bulk packs only if it was offloaded, or its shard is full.
const MAX_SMALL_DATABASE_BYTES: u64 = 8 << 20;
/// The checks of large sessions that a process runs at once. One that a message waits for does not count.
pub(super) const MAX_BACKGROUND_CHECK_COUNT: usize = 4;
const RETRY_DELAY: Duration = Duration::from_secs(5);

pub(super) struct StructureCheck {
    session: Weak<Session>,
    /// True during a background check, and once the database is known to be well formed.
    admits_writes: AtomicBool,
    /// A small session is well formed, and no commit has recorded that yet.
    needs_mark: AtomicBool,
    /// `Unchecked` until this epoch knows the result.
    mark: watch::Sender<StructureMark>,
    waiter_arrival: Notify,
}

/// What a write does after `Session::advance_structure_check`.
pub(super) enum CheckProgress {
    Run,
    FetchPage(PageNumber),
    /// The check has committed, so the view is outdated.
    Restart,
}

impl StructureCheck {
    pub fn new(session: Weak<Session>) -> Self {
        let mark = watch::Sender::new(StructureMark::Unchecked);
        Self {
            session,
            admits_writes: AtomicBool::new(false),
            needs_mark: AtomicBool::new(false),
            mark,
            waiter_arrival: Notify::new(),
        }
    }

    pub fn admits_writes(&self) -> bool {
        self.admits_writes.load(Ordering::Acquire)
    }

    /// Call it under the write lock, before `write_set` commits on `view`. If it cannot take the mark, a later one does.
    pub fn add_missing_mark(&self, view: &View, write_set: &mut WriteSet) {
        if self.needs_mark.load(Ordering::Relaxed)
            && let Ok(true) = StructureMark::WellFormed.amend_write_set(&*view.to_source(), write_set)
        {
            self.needs_mark.store(false, Ordering::Relaxed);
        }
    }

    fn set_result(&self, mark: StructureMark) {
        self.admits_writes.store(mark == StructureMark::WellFormed, Ordering::Release);
        self.mark.send_replace(mark);
    }
}

impl Session {
    /// Returns once the session is absent or known to be well formed, so that only the engine has written its tables.
    pub async fn require_checked_structure(&self) -> Result<()> {
        let check = &self.structure_check;
        if *check.mark.borrow() == StructureMark::WellFormed {
            return Ok(());
        }
        // An empty step starts the check.
        self.write(|_| Ok::<_, Error>(())).await?.into_ungated()?;
        if !self.exists() {
            return Ok(());
        }
        check.waiter_arrival.notify_one();
        let mut marks = check.mark.subscribe();
        let wait = async { marks.wait_for(|mark| *mark != StructureMark::Unchecked).await.map(|mark| *mark) };
        match self.run_until_closed(wait).await? {
            Ok(StructureMark::WellFormed) => Ok(()),
            _ => Err(self.describe_malformed_database()),
        }
    }

    /// Call it before any write to a copy of `source`, which could repair a malformed file and keep what that has forged.
    pub(super) async fn require_well_formed_source(self: &Arc<Self>, source: &View) -> Result<()> {
        if source.state().page_count > 0 && self.run_check(source, ConnectionPool::check_unless_marked).await?.is_none()
        {
            let detail = "the state cannot be copied, because it was imported from a malformed file; export it, rebuild that \
                file with SQLite's VACUUM INTO and import the result with engine_state=drop";
            return Err(Error::new(ErrorCode::InvalidDatabase, detail));
        }
        Ok(())
    }

    /// The caller holds the write lock, and `view` is current.
    pub(super) async fn advance_structure_check(&self, view: &View) -> Result<CheckProgress> {
        let check = &self.structure_check;
        if *check.mark.borrow() == StructureMark::Malformed {
            return Err(self.describe_malformed_database());
        }
        // A clone of an unchecked session may still create this one.
        if view.state().page_count == 0 {
            return Ok(CheckProgress::Run);
        }
        let mut mark = match view.to_source().read_page(PageNumber(1)) {
            Ok(page) => StructureMark::read(&page.to_bytes()),
            Err(PageReadError::Miss(page)) => return Ok(CheckProgress::FetchPage(page)),
            Err(error) => return Err(Error::unavailable(error.to_string())),
        };
        let session = check.session.upgrade().ok_or_else(|| Error::ownership_lost("the session's epoch has ended"))?;
        let is_unmarked = mark == StructureMark::Unchecked;
        if is_unmarked && (!self.owned.may_read_bulk_blocks() || view.state().size_bytes() <= MAX_SMALL_DATABASE_BYTES)
        {
            mark = session.check_structure(view).await?;
        }
        if is_unmarked && mark != StructureMark::Malformed {
            match session.run_check(view, ConnectionPool::check_session_schema).await? {
                None => mark = StructureMark::Malformed,
                Some(None) => {}
                Some(Some(write_set)) => {
                    // The gate of any later reply or message covers this commit.
                    drop(self.owned.commit(view.clone(), write_set, self.summary()).await?);
                    return Ok(CheckProgress::Restart);
                }
            }
        }
        match mark {
            StructureMark::Malformed => {
                check.set_result(mark);
                return Err(self.describe_malformed_database());
            }
            StructureMark::WellFormed => {
                check.set_result(mark);
                check.needs_mark.store(is_unmarked, Ordering::Relaxed);
            }
            StructureMark::Unchecked => {
                check.admits_writes.store(true, Ordering::Release);
                let view = view.clone();
                tokio::spawn(async move { session.run_until_closed(session.check_in_background(view)).await });
            }
        }
        Ok(CheckProgress::Run)
    }

    async fn check_in_background(self: &Arc<Self>, view: View) {
        let _permit = tokio::select! {
            biased;
            permit = self.executor.resources.background_checks.acquire() => permit.ok(),
            () = self.structure_check.waiter_arrival.notified() => None,
        };
        let mark = self.retry_until_success(|| self.check_structure(&view)).await;
        drop(view);
        if mark == StructureMark::Malformed {
            self.structure_check.set_result(mark);
        }
        self.retry_until_success(|| self.commit_structure_mark(mark)).await;
    }

    async fn retry_until_success<T, F: Future<Output = Result<T>>>(&self, attempt: impl Fn() -> F) -> T {
        loop {
            match attempt().await {
                Ok(value) => return value,
                Err(error) => tracing::warn!(session = %self.id(), %error, "retrying the check of the database file"),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn check_structure(self: &Arc<Self>, view: &View) -> Result<StructureMark> {
        let result = self.run_check(view, ConnectionPool::check_structure).await?;
        Ok(result.map_or(StructureMark::Malformed, |()| StructureMark::WellFormed))
    }

    /// Returns `None` if `check` finds `view` malformed.
    async fn run_check<T: Send + 'static>(
        self: &Arc<Self>,
        view: &View,
        check: impl FnOnce(&ConnectionPool, Arc<dyn PageSource>, &Limits) -> Result<T, SqliteError<Infallible>>
        + Send
        + 'static,
    ) -> Result<Option<T>> {
        let source = view.create_blocking_source();
        let pages = Arc::new(BlockingPages::new(source.clone(), Some(self.closed.clone())));
        let check = move |session: &Self, _: &Limits| {
            let resources = &session.executor.resources;
            check(&resources.pool, pages, &resources.limits.sqlite)
        };
        match self.run_blocking(&source, check).await {
            Ok(value) => Ok(Some(value)),
            Err(error) if error.code == ErrorCode::InvalidDatabase => {
                tracing::error!(session = %self.id(), %error, "the session's database file is malformed");
                metrics::counter!("quirelog_malformed_databases_total").increment(1);
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    async fn commit_structure_mark(&self, mark: StructureMark) -> Result<()> {
        let _lock = self.admit_and_lock().await?;
        let view = self.get_view().await?;
        let write_set = loop {
            match mark.create_write_set(&*view.to_source()) {
                Ok(write_set) => break write_set,
                Err(PageReadError::Miss(page)) => view.fetch_pages(&[page]).await?,
                Err(error) => return Err(Error::unavailable(error.to_string())),
            }
        };
        // The gate of any later reply or message covers this commit.
        drop(self.owned.commit(view, write_set, self.summary()).await?);
        self.structure_check.set_result(mark);
        Ok(())
    }

    fn describe_malformed_database(&self) -> Error {
        let detail = format!(
            "session {:?} is read-only and sends no messages, because it was imported from a malformed file; export it, \
             rebuild that file with SQLite's VACUUM INTO, delete the session and import the result with engine_state=drop",
            self.id().as_str()
        );
        Error::new(ErrorCode::InvalidDatabase, detail)
    }
}
