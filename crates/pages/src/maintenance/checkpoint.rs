//! Checkpoint: the pages that the tail changed become packs, and one edit swaps the tail for them.

use std::sync::Arc;

use quirelog_format::{Page, Tier};
use quirelog_protocol::shard::EditKind;

use super::Job;
use crate::bulk::Priority;
use crate::session::Session;
use crate::{Error, Result, View};

/// Pages whose deltas are applied, and whose bases are fetched, at a time.
const BATCH_PAGE_COUNT: usize = 128;

impl Session {
    /// Returns the state to checkpoint and the bytes of its tail, unless there is no tail. The caller holds the lock of
    /// `Job::Hot`, which also keeps the session in memory, until the checkpoint has ended.
    pub(super) async fn begin_checkpoint(self: &Arc<Self>) -> Result<Option<(View, u64)>> {
        {
            let mut state = self.state.lock();
            state.check_not_lost()?;
            if state.current.lsn == state.manifest.state.lsn {
                state.maintenance.is_checkpoint_requested = false;
                return Ok(None);
            }
        }
        self.get_view().await?;
        let (view, tail_bytes) = {
            let state = self.state.lock();
            (View(state.snapshot.clone().ok_or(Error::Fenced)?), state.tail_bytes)
        };
        let tail_pages = view.0.tail.iterate_pages().map(|(number, page)| (number, page.write_count));
        self.record_page_usage(&view.0.state, tail_pages);
        Ok(Some((view, tail_bytes)))
    }

    /// The caller holds the lock of `Job::Hot`.
    pub(super) async fn write_checkpoint(self: &Arc<Self>) -> Result<()> {
        let Some((view, tail_bytes)) = self.begin_checkpoint().await? else { return Ok(()) };
        match self.publish_checkpoint(&view, Tier::Hot).await {
            // Pages can take more room than the records that they replace, but a bulk pack takes almost none.
            Err(Error::HotTierFull)
                if view.0.state.size_bytes() > self.get_account(&view.0.state).get_usage().max_hot_database_bytes =>
            {
                self.publish_checkpoint(&view, Tier::Bulk).await?;
            }
            result => result?,
        }
        self.finish_checkpoint(tail_bytes);
        Ok(())
    }

    /// Follows the edit that dropped `tail_bytes` of the tail.
    pub(super) fn finish_checkpoint(&self, tail_bytes: u64) {
        let mut state = self.state.lock();
        state.tail_bytes -= tail_bytes;
        state.maintenance.is_checkpoint_requested = false;
        state.maintenance.checkpoint_error = None;
        state.maintenance.last_checkpoint_at = Some(tokio::time::Instant::now());
        drop(state);
        self.changed.notify_waiters();
        metrics::counter!("quirelog_checkpoints_total").increment(1);
    }

    async fn publish_checkpoint(self: &Arc<Self>, view: &View, tier: Tier) -> Result<()> {
        // A permit is never held while waiting for bulk storage, or one outage would stop every checkpoint.
        let pages = load_tail_pages(view).await?;
        let _permit = if tier == Tier::Hot { Some(self.acquire_permit(Job::Hot).await) } else { None };
        let mut packs = self.build_packs(tier, view.0.state.page_size, pages).await?;
        self.wait_until_durable(view.0.state.lsn).await.map_err(|error| error.cause)?;
        quirelog_faults::reach("checkpoint.packed");
        self.publish_edit(EditKind::Checkpoint(view.0.state), &[], &mut packs).await.map_err(|error| error.cause)?;
        quirelog_faults::reach("checkpoint.published");
        Ok(())
    }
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
