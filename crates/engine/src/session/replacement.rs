//! Replaces a session's database with one of its past states, in one commit that also ends the epoch.

use std::sync::Arc;

use quirelog_format::{Lsn, PageSource};
use quirelog_pages::View;
use quirelog_sqlite::Limits;
use rusqlite::Connection;

use super::{Session, SessionExecutor, Step};
use crate::clock::wait_briefly_for_clock_check;
use crate::error::Result;

/// The session's last state before the replacement.
pub struct ReplacedState<'a> {
    /// It is read-only.
    pub connection: &'a Connection,
    pub lsn: Lsn,
}

impl Session {
    /// Commits the pinned view `past`, as `merge_tables` changes it, at the LSN after the replaced state. That is `deleted` if the
    /// session is absent. Other steps continue while `past` is copied, and wait from the start of `merge_tables`.
    ///
    /// Callers run it in a task of its own, because dropping it halfway may end the epoch.
    pub async fn replace_database<T: Send + 'static>(
        self: &Arc<Self>,
        past: &View,
        deleted: Option<&View>,
        merge_tables: impl FnOnce(&Self, &mut Step<'_>, ReplacedState<'_>) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.require_well_formed_source(past).await?;
        let copy = self.owned.stage_copy(past).await.map_err(|error| self.convert_early_error(error))?;
        let lock = self.admit_and_lock().await?;
        if deleted.is_some() {
            self.require_absent().await?;
        }
        wait_briefly_for_clock_check(&*self.executor.resources.clock).await;
        let current = self.get_view().await?;
        let (replaced, summary) = (deleted.unwrap_or(&current), self.summary());
        let (replaced_pages, replaced_lsn) = (replaced.create_blocking_source(), replaced.state().lsn);
        let merge = {
            let (past_pages, replaced_pages) = (past.create_blocking_source(), replaced_pages.clone());
            move |session: &Self, limits: &Limits| {
                // The session's own executor remembers facts that need not hold in `past`.
                let resources = &session.executor.resources;
                let executor = SessionExecutor {
                    restore_time_ms: session.executor.restore_time_ms,
                    ..SessionExecutor::new(resources, session.get_key(), session.owned.epoch())
                };
                resources.create_database().read(replaced_pages, limits, |reader| {
                    let replaced = ReplacedState { connection: reader.get_engine_connection(), lsn: replaced_lsn };
                    let result = executor.database.write(past_pages.clone(), limits, |transaction| {
                        let mut step = Step::new(transaction.reborrow(), &executor, replaced_lsn.next(), summary);
                        merge_tables(session, &mut step, replaced).map(|value| (value, step.summary()))
                    });
                    session.convert_blocking_result(result, Some(&past_pages))
                })
            }
        };
        let ((value, summary), write_set) =
            self.run_blocking(&replaced_pages, merge).await.map_err(|error| self.convert_early_error(error))?;
        let commit = self.owned.commit_replacement(current.state(), copy, write_set, summary, replaced_lsn.next());
        commit.await.map_err(|error| self.convert_error(error))?;
        drop(lock);
        self.close().await;
        Ok(value)
    }
}
