//! Finds the cold pages of a list of statements in parallel.
//!
//! A run of a transaction finds one cold page at a time. Here each statement runs by itself, without the session's lock
//! and with its changes discarded, so the transaction waits for its longest chain of reads instead of their sum. A run
//! also continues past a missing page of an index, so a statement's indexes are read in parallel too.

use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use quirelog_format::PageNumber;
use quirelog_pages::{SpeculativeSource, View};
use tokio::sync::Mutex;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::Session;
use super::execution::{MAX_INLINE_MISS_COUNT, TransactionRetryState};
use super::step_error::Rerun;
use crate::error::{Error, Result};
use crate::sql::Statement;

/// Enough to use all the requests that the bulk scheduler allows.
const MAX_CONCURRENT_STATEMENTS: usize = 256;
/// The prefetch ends after this many statements in a row without a miss.
const MAX_WARM_STATEMENT_COUNT: usize = 2 * MAX_CONCURRENT_STATEMENTS;
/// The pages of more statements would evict each other, and cost more requests than a download of the packs.
const MAX_STATEMENT_COUNT: usize = 2_048;
/// The prefetch lets other tasks run after this time.
const TIME_SLICE: Duration = Duration::from_micros(500);

/// Starts a task that calls `Session::prefetch_statements`, if that can help. It is called before a transaction's first rerun.
pub type StartPrefetch<'a> = &'a (dyn Fn() -> Option<AbortOnDropHandle<()>> + Sync);

impl Session {
    /// Brings the pages that `statements` probably read into the caches. It stops at the first page that cannot be read.
    pub async fn prefetch_statements(&self, statements: &[Statement<'_>]) {
        let slice_start = Mutex::new(Instant::now());
        let prefetches: Vec<_> =
            statements.chunks(1).take(MAX_STATEMENT_COUNT).map(|one| self.prefetch_pages(one, &slice_start)).collect();
        let mut results = stream::iter(prefetches).buffer_unordered(MAX_CONCURRENT_STATEMENTS);
        let mut warm_count = 0;
        while warm_count < MAX_WARM_STATEMENT_COUNT
            && let Some(Ok(miss_count)) = results.next().await
        {
            warm_count = if miss_count == 0 { warm_count + 1 } else { 0 };
        }
    }

    /// Returns the number of misses.
    async fn prefetch_pages(&self, statements: &[Statement<'_>], slice_start: &Mutex<Instant>) -> Result<u32> {
        let execution = TransactionRetryState::new(&self.executor, None);
        for miss_count in 0..MAX_INLINE_MISS_COUNT {
            // The lock keeps the other statements of this task from running during the yield.
            let mut started_at = slice_start.lock().await;
            if started_at.elapsed() > TIME_SLICE {
                tokio::task::yield_now().await;
                *started_at = Instant::now();
            }
            drop(started_at);
            let view = self.get_view().await?;
            let pages = self.find_missing_pages(&execution, &view, statements)?;
            if pages.is_empty() {
                return Ok(miss_count);
            }
            try_join_all(pages.into_iter().map(move |page| view.clone().into_page_fetch(page))).await?;
        }
        Ok(MAX_INLINE_MISS_COUNT)
    }

    fn find_missing_pages(
        &self,
        execution: &TransactionRetryState<'_>,
        view: &View,
        statements: &[Statement<'_>],
    ) -> Result<Vec<PageNumber>> {
        let source = SpeculativeSource::new(view.to_source());
        // No connection has cached pages of a new handle, and no later run uses those that it caches now.
        let database = self.executor.database.create_isolated_handle();
        let attempt = execution.run(view, None, |_, limits| {
            database.write(source.clone(), limits, |transaction| {
                let mut step = execution.create_step(transaction.reborrow(), view, self.summary());
                step.execute_statements(statements, &mut Vec::new()).and(Err::<(), _>(Error::internal("discarded")))
            })
        })?;
        let mut pages = source.list_replaced_pages();
        if let Err(Rerun::PageMiss(page)) = attempt {
            pages.push(page);
        }
        Ok(pages)
    }
}
