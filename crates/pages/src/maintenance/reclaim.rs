//! Frees hot bytes in a shard under pressure, by replacing a session's tail and hot packs in one edit.
//!
//! A checkpoint is often several times larger than its tail. Followed by a merge or a promotion, it would take room
//! first and free it later, or never while bulk storage is down. journal/hot-tier-pressure.md has the measurements.

use std::sync::Arc;
use std::time::Duration;

use quirelog_format::{PackInfo, PackOptions, Tier};

use super::merge::{MergeInput, find_live_pages, list_pack_ids};
use super::{Job, PackBuilder};
use crate::Result;
use crate::session::Session;

/// The whole backlog becomes due when an outage ends, and compressing it at once would take every core from the steps.
const PROMOTION_START_INTERVAL: Duration = Duration::from_millis(200);
const URGENCY_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Session {
    /// Rewrites the tail and the hot packs as hot packs without garbage, compressed harder. It needs no bulk storage.
    pub(super) async fn merge_tail_and_packs(self: &Arc<Self>) -> Result<()> {
        let _hot_guard = self.lock_job(Job::Hot).await;
        // Read before the view, so that it covers any promoted pack that the view still has.
        let promoting_packs = self.state.lock().maintenance.promoting_packs.clone();
        let (view, tail_bytes) = match self.begin_checkpoint().await? {
            Some(checkpoint) => checkpoint,
            None => (self.get_packs_view().await?, 0),
        };
        let is_input =
            |info: &PackInfo| info.tier == Tier::Hot && !info.is_warm_set && !promoting_packs.contains(&info.id);
        let mut inputs = find_live_pages(&view, is_input).await?;
        if inputs.is_empty() && tail_bytes == 0 {
            return Ok(());
        }
        let input = MergeInput::with_tail(&view, &mut inputs).await?;
        let _permit = self.services.reclaim_permits.acquire().await;
        let builder = PackBuilder::new(self, Tier::Hot, view.0.state.page_size);
        let mut packs = input.write_packs(builder.with_hot_options(PackOptions::DENSE)).await?;
        quirelog_faults::reach("merge.packed");
        self.publish_merge(&view, &list_pack_ids(&inputs), &mut packs).await?;
        quirelog_faults::reach("merge.published");
        metrics::counter!("quirelog_hot_merges_total").increment(1);
        if tail_bytes > 0 {
            self.finish_checkpoint(tail_bytes);
        }
        Ok(())
    }

    /// Promotes the tail together with the hot packs. No checkpoint can run meanwhile, so this gives way as soon as one
    /// is needed. Returns whether it promoted anything.
    pub(super) async fn promote_tail_and_packs(self: &Arc<Self>) -> Result<bool> {
        let _promotion_guard = self.lock_job(Job::Promotion).await;
        let _permit = self.acquire_permit(Job::Promotion).await;
        {
            let mut start_at = self.services.next_promotion_at.lock().await;
            tokio::time::sleep_until(*start_at).await;
            *start_at = tokio::time::Instant::now() + PROMOTION_START_INTERVAL;
        }
        let _hot_guard = self.lock_job(Job::Hot).await;
        let Some((view, tail_bytes)) = self.begin_checkpoint().await? else { return Ok(false) };
        let packs = tokio::select! {
            biased;
            () = self.wait_for_urgent_checkpoint() => return Ok(false),
            packs = self.upload_hot_pages(&view) => packs?,
        };
        self.publish_promotion(&view, packs).await?;
        self.finish_checkpoint(tail_bytes);
        Ok(true)
    }

    async fn wait_for_urgent_checkpoint(&self) {
        while !self.state.lock().is_checkpoint_urgent(&self.services.config) {
            tokio::time::sleep(URGENCY_POLL_INTERVAL).await;
        }
    }
}
