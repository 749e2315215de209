//! Checkpoint: the pages that the tail changed become packs, and one edit swaps the tail for them.

use quirelog_format::{Page, Tier};

use super::merge::publish_merge;
use super::record_page_usage;
use super::runner::JobGuard;
use crate::bulk::Priority;
use crate::maintenance::PackBuilder;
use crate::memory_pool::ChargedReservation;
use crate::session::PageSession;
use crate::{Error, Result, View};

/// Pages whose deltas are applied, and whose bases are fetched, at a time.
const BATCH_PAGE_COUNT: usize = 128;

/// The tail that a job replaces.
pub(super) struct CapturedTail<'a> {
    guard: &'a JobGuard,
    pub view: View,
    record_bytes: u64,
    _rebuilt_page_memory: Option<ChargedReservation>,
}

impl<'a> CapturedTail<'a> {
    /// Returns `None` if the session has no tail.
    pub async fn capture(guard: &'a JobGuard) -> Result<Option<Self>> {
        assert!(guard.plan.job.replaces_tail(), "{:?} has no right to the tail", guard.plan.job);
        let session = &guard.session;
        {
            let mut state = session.state.lock();
            state.check_not_lost()?;
            if state.current.lsn == state.manifest.state.lsn {
                state.maintenance.is_checkpoint_requested = false;
                return Ok(None);
            }
        }
        // The session is not evicted while the job runs.
        session.get_view().await?;
        let (view, record_bytes) = {
            let state = session.state.lock();
            (View(state.snapshot.clone().ok_or(Error::Fenced)?), state.tail_bytes)
        };
        let tail_pages = view.0.tail.iterate_pages().map(|(number, page)| (number, page.write_count));
        record_page_usage(session, &view.0.state, tail_pages);
        let _rebuilt_page_memory = reserve_rebuilt_pages(session, &view).await?;
        Ok(Some(Self { guard, view, record_bytes, _rebuilt_page_memory }))
    }

    /// Follows the edit that dropped the tail.
    pub fn finish(self) {
        let mut state = self.guard.session.state.lock();
        assert!(state.manifest.state.lsn >= self.view.0.state.lsn, "the manifest does not cover the captured tail");
        state.tail_bytes -= self.record_bytes;
        state.maintenance.is_checkpoint_requested = false;
        state.maintenance.last_checkpoint_at = Some(tokio::time::Instant::now());
        metrics::counter!("quirelog_checkpoints_total").increment(1);
    }
}

/// A loaded tail holds only deltas, and the pages that `load_tail_pages` rebuilds from them can be far larger. Few pages
/// need no reservation, so a small database never waits behind jobs that wait for bulk storage.
pub(crate) async fn reserve_rebuilt_pages(session: &PageSession, view: &View) -> Result<Option<ChargedReservation>> {
    let services = &session.services;
    let size_bytes = view.0.tail.count_lazy_pages() * u64::from(view.0.state.page_size);
    if size_bytes <= services.settings.promotion_threshold_bytes {
        return Ok(None);
    }
    services.memory_pools.rebuilt_pages.reserve_and_charge(&services.memory, size_bytes).await.map(Some)
}

pub(super) async fn write_checkpoint(guard: &JobGuard) -> Result<()> {
    let Some(tail) = CapturedTail::capture(guard).await? else { return Ok(()) };
    let state = &tail.view.0.state;
    match publish_checkpoint(&tail, Tier::Hot).await {
        // Pages can take more room than the records that they replace, but a bulk pack takes almost none.
        Err(Error::HotTierFull)
            if state.size_bytes() > guard.session.get_account(state).get_usage().max_hot_database_bytes =>
        {
            publish_checkpoint(&tail, Tier::Bulk).await?;
        }
        result => result?,
    }
    tail.finish();
    Ok(())
}

async fn publish_checkpoint(tail: &CapturedTail<'_>, tier: Tier) -> Result<()> {
    let (session, view) = (&tail.guard.session, &tail.view);
    let pages = load_tail_pages(view).await?;
    let _permit = if tier == Tier::Hot { Some(session.services.job_limits.hot_permits.acquire().await) } else { None };
    let mut packs = PackBuilder::new(session, tier, view.0.state.page_size).pack_pages(pages).await?;
    session.wait_until_durable(view.0.state.lsn).await.map_err(|error| error.cause)?;
    quirelog_faults::reach("checkpoint.packed");
    publish_merge(session, view, &[], &mut packs).await?;
    quirelog_faults::reach("checkpoint.published");
    Ok(())
}

/// Returns the pages of `view`'s tail in order. They share their bytes with the tail.
pub(crate) async fn load_tail_pages(view: &View) -> Result<Vec<Page>> {
    let numbers: Vec<_> = view.0.tail.iterate_pages().map(|(number, _)| number).collect();
    let mut pages = Vec::with_capacity(numbers.len());
    for batch in numbers.chunks(BATCH_PAGE_COUNT) {
        pages.extend(view.load_pages(batch, Priority::Maintenance).await?);
        tokio::task::yield_now().await;
    }
    Ok(pages)
}
