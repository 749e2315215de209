//! Operations on a session as a whole: creation from a file or another session, vacuum, delete and close.
//!
//! Callers run each one in a task of its own, because dropping one halfway may end the epoch.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use quirelog_format::{Lsn, PageSource, WorkflowSummary};
use quirelog_pages::{BlockingSource, OwnedSession, StagedImport, View};
use quirelog_sqlite::{Error as SqliteError, FileSplitter, Limits};
use quirelog_watchdog::run_watched;

use super::step_error::classify_result;
use super::{Session, Step};
use crate::error::{Error, ErrorCode, Outcome, Result};
use crate::journal::{drop_engine_tables, erase_unclaimable_replies};

/// Execution timeout of an import, a clone and a vacuum, whose work grows with the database.
const REBUILD_TIMEOUT: Duration = Duration::from_secs(3_600);
/// The permit of an import's request covers this much of its file.
pub const SMALL_IMPORT_BYTES: usize = 2 << 20;
/// The most that an import buffers, whatever the size of its file.
const IMPORT_MEMORY_BYTES: usize = 150 << 20;

impl Session {
    /// The page layer's handle, for maintenance.
    pub fn pages(&self) -> &OwnedSession {
        &self.owned
    }

    /// Returns the durable LSN, or `not_found`.
    pub async fn require_present(&self) -> Result<Lsn> {
        match self.confirm_lsn().await? {
            Lsn(0) => Err(Error::session_not_found(self.id())),
            lsn => Ok(lsn),
        }
    }

    pub async fn require_absent(&self) -> Result<()> {
        if !self.exists() {
            return Ok(());
        }
        self.confirm_lsn().await?;
        Err(Error::new(ErrorCode::AlreadyExists, format!("session {:?} already exists", self.id().as_str())))
    }

    /// Uploads the SQLite database in `chunks` as packs. Unlike the other operations, it may be dropped at any point.
    pub async fn stage_import(
        &self,
        chunks: impl Stream<Item = Result<Bytes>>,
        max_size_bytes: u64,
    ) -> Result<StagedImport> {
        let resources = &self.executor.resources;
        let limits = Limits { max_database_size_bytes: max_size_bytes, ..resources.limits.sqlite };
        let (mut received_bytes, mut permit) = (0, None);
        let mut chunks = std::pin::pin!(chunks);
        let (mut splitter, mut writer) = (FileSplitter::new(&limits), self.owned.start_import());
        while let Some(chunk) = chunks.try_next().await? {
            received_bytes += chunk.len();
            if received_bytes > SMALL_IMPORT_BYTES && permit.is_none() {
                let pool = &resources.admission.work_memory;
                // A larger permit could exclude every clone and replay until the upload ends.
                permit = Some(pool.acquire(self.get_key(), IMPORT_MEMORY_BYTES.min(pool.capacity() / 2)).await);
            }
            let pages = self.convert_blocking_result(splitter.split_chunk::<Error>(&chunk), None)?;
            writer.add_pages(pages).await.map_err(|error| self.convert_error(error))?;
        }
        self.convert_blocking_result(splitter.check_complete::<Error>(), None)?;
        writer.finish().await.map_err(|error| self.convert_error(error))
    }

    /// Creates the session from `import`. `prepare_tables` runs on the file, and returns the LSN of the first commit.
    pub async fn commit_import(
        self: &Arc<Self>,
        import: StagedImport,
        prepare_tables: impl FnOnce(&Self, &mut Step<'_>) -> Result<Lsn> + Send + 'static,
    ) -> Result<Lsn> {
        let pages = import.view().create_blocking_source();
        let import_file = {
            let pages = pages.clone();
            move |session: &Self, limits: &Limits| {
                let pool = &session.executor.resources.pool;
                // The checks run SQL from the file, and `prepare_tables` runs only the engine's.
                let execution_timeout = session.executor.resources.limits.sqlite.execution_timeout;
                pool.import(pages, &Limits { execution_timeout, ..*limits }, |transaction| {
                    transaction.set_execution_timeout(limits.execution_timeout);
                    let mut step =
                        Step::new(transaction.reborrow(), &session.executor, Lsn(0), WorkflowSummary::default());
                    prepare_tables(session, &mut step).map(|lsn| (lsn, step.summary()))
                })
            }
        };
        let ((lsn, summary), write_set) =
            self.run_blocking(&pages, import_file).await.map_err(|error| match error.code {
                ErrorCode::SqlError => Error { code: ErrorCode::InvalidDatabase, ..error },
                _ => error,
            })?;
        let _migration_lock = self.reset_and_lock_migrations().await?;
        let _lock = self.admit_and_lock().await?;
        self.require_absent().await?;
        let result = self.owned.commit_import(import.with_lsn(lsn), write_set, summary).await;
        result.map_err(|error| self.convert_error(error))
    }

    /// Creates the session as a copy of the pinned view `source`, without the engine's tables.
    pub async fn copy_from(self: &Arc<Self>, source: &View) -> Result<Lsn> {
        self.require_well_formed_source(source).await?;
        let pages = source.create_blocking_source();
        // The engine's tables and indexes grew side by side, so dropping each one reads the same blocks.
        pages.cache_read_ahead();
        let reset_tables = {
            let pages = pages.clone();
            move |session: &Self, limits: &Limits| {
                session
                    .executor
                    .database
                    .write(pages, limits, |transaction| drop_engine_tables(transaction.get_engine_connection()))
            }
        };
        let ((), write_set) = self.run_blocking(&pages, reset_tables).await?;
        let _migration_lock = self.reset_and_lock_migrations().await?;
        let _lock = self.admit_and_lock().await?;
        self.require_absent().await?;
        let result = self.owned.commit_clone(source, write_set, WorkflowSummary::default()).await;
        result.map_err(|error| self.convert_error(error))
    }

    pub async fn vacuum(self: &Arc<Self>) -> Result<Lsn> {
        self.require_present().await?;
        // Its output is well formed, whatever rows a malformed file has put into the engine's tables.
        self.require_checked_structure().await?;
        // Other steps go on while the pages arrive.
        self.get_view().await?.download_packs().await.map_err(|error| self.convert_error(error))?;
        let lock = self.admit_and_lock().await?;
        let view = self.get_view().await?;
        let pages = view.create_blocking_source();
        let vacuum = {
            let pages = pages.clone();
            move |session: &Self, limits: &Limits| {
                let resources = &session.executor.resources;
                let retention_ms = resources.limits.retention.as_millis() as u64;
                let cutoff_ms = resources.clock.read_time().earliest_ms().saturating_sub(retention_ms);
                session
                    .executor
                    .database
                    .vacuum_after(pages, limits, |connection| erase_unclaimable_replies(connection, cutoff_ms))
            }
        };
        let Some(write_set) = self.run_blocking(&pages, vacuum).await? else {
            return self.gate_on_view(view.state().lsn, &view).wait().await;
        };
        drop(pages);
        let gate = self.commit(lock, view, write_set, self.summary()).await?;
        super::Gated::new(gate.lsn(), gate).wait().await
    }

    pub async fn delete(&self) -> Result<()> {
        self.delete_after(std::future::ready(Ok(()))).await
    }

    /// As `delete`. `preparation` runs after the session's last step.
    pub async fn delete_after(&self, preparation: impl Future<Output = Result<()>>) -> Result<()> {
        let _lock = self.wait_for_write_lock().await?;
        let prepare = async {
            self.require_present().await?;
            preparation.await.map_err(Error::mark_not_committed)
        };
        // As after a commit's timeout, the requests that await the lock must not each add a timeout of their own.
        prepare.await.inspect_err(|error| {
            if error.is_ownership_lost {
                self.abandon();
            }
        })?;
        self.owned.delete().await.map_err(|error| self.convert_error(error))
    }

    /// Refuses further transactions. The epoch stays open in the shard.
    pub fn abandon(&self) {
        self.closed.cancel();
    }

    /// Refuses further transactions, waits for the outstanding commits, and ends the epoch.
    pub async fn close(&self) {
        self.abandon();
        let _lock = self.write_lock.lock().await;
        if let Err(error) = self.owned.close().await {
            // The next open ends the epoch anyway.
            tracing::debug!(session = %self.id(), %error, "session was not closed in the shard");
        }
    }

    async fn confirm_lsn(&self) -> Result<Lsn> {
        self.confirm().await?.wait().await.map_err(|error| error.with_outcome(Outcome::NotCommitted))
    }

    pub(super) async fn run_blocking<T: Send + 'static, E: Into<Error> + Send + 'static>(
        self: &Arc<Self>,
        source: &BlockingSource,
        operation: impl FnOnce(&Self, &Limits) -> Result<T, SqliteError<E>> + Send + 'static,
    ) -> Result<T> {
        let resources = &self.executor.resources;
        let _permit = resources.admission.step_threads.acquire(self.get_key(), 1).await;
        let limits =
            Limits { execution_timeout: REBUILD_TIMEOUT, allows_long_patterns: true, ..resources.limits.sqlite };
        let session = self.clone();
        let result = tokio::task::spawn_blocking(move || run_watched(|| operation(&session, &limits))).await;
        let result = result.map_err(|error| Error::unavailable(format!("operation aborted: {error}")))?;
        self.convert_blocking_result(result, Some(source))
    }

    pub(super) fn convert_blocking_result<T, E: Into<Error>>(
        &self,
        result: Result<T, SqliteError<E>>,
        source: Option<&BlockingSource>,
    ) -> Result<T> {
        let attempt = classify_result(result, source, Into::into).map_err(|error| self.convert_error(error))?;
        attempt.unwrap_or_else(|_| Err(Error::unavailable("a blocking transaction asked to run again")))
    }
}
