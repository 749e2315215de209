//! Promotion: the live pages of all hot packs become bulk objects, and a new warm set replaces the old one.
//! It reads nothing from bulk storage.

use std::sync::Arc;

use quirelog_format::{PackId, Tier};
use quirelog_protocol::shard::EditKind;
use roaring::RoaringBitmap;

use super::merge::{MergeInput, find_live_pages};
use super::{Job, PackBuilder, WarmSetBuilder};
use crate::session::Session;
use crate::{Error, Result, View};

impl Session {
    /// The caller holds the lock of `Job::Promotion`.
    pub(super) async fn promote_packs(self: &Arc<Self>) -> Result<()> {
        let _permit = self.acquire_permit(Job::Promotion).await;
        let (view, input_ids) = {
            // No hot merge is in flight while the input is chosen, and later ones avoid it.
            let _hot_guard = self.lock_job(Job::Hot).await;
            let view = self.get_packs_view().await?;
            let hot_packs = view.0.packs.manifest().packs.iter().filter(|info| info.tier == Tier::Hot);
            let input_ids: Vec<_> = hot_packs.map(|info| info.id).collect();
            self.state.lock().maintenance.promoting_packs.clone_from(&input_ids);
            (view, input_ids)
        };
        let result = if input_ids.is_empty() { Ok(()) } else { self.replace_hot_packs(&view, &input_ids).await };
        let mut state = self.state.lock();
        state.maintenance.promoting_packs.clear();
        if result.is_err() {
            // While bulk storage is down, merging is the only way to free hot bytes.
            state.maintenance.should_check_hot_packs = true;
            self.schedule_checkpoint(&mut state);
        }
        result
    }

    async fn replace_hot_packs(self: &Arc<Self>, view: &View, input_ids: &[PackId]) -> Result<()> {
        let inputs = find_live_pages(view, |info| info.tier == Tier::Hot).await?;
        let (mut promoted_pages, mut warm_pages) = (RoaringBitmap::new(), RoaringBitmap::new());
        for pack in &inputs {
            *(if pack.info.is_warm_set { &mut warm_pages } else { &mut promoted_pages }) |= &pack.live_pages;
        }

        let page_size = view.0.state.page_size;
        let mut builder = PackBuilder::new(self, Tier::Bulk, page_size);
        let mut warm_set = WarmSetBuilder::new(self, page_size);
        let mut input = MergeInput::new(view, &inputs, false);
        while let Some(page) = input.read_next_page().await? {
            let number = page.number();
            warm_set.offer_page(&page, warm_pages.contains(number.0));
            if promoted_pages.contains(number.0) {
                builder.add_page(page, view.0.packs.try_read_page(number).is_some()).await?;
            }
        }
        // Pages that steps only read are in bulk packs. Those that are in memory can join without a request.
        for number in warm_set.list_used_pages() {
            let is_offered = promoted_pages.contains(number.0) || warm_pages.contains(number.0);
            if !is_offered
                && number.0 <= view.0.state.page_count
                && let Some(page) = view.0.packs.try_read_page(number)
            {
                warm_set.offer_page(&page, false);
            }
        }
        let mut packs = builder.finish().await?;
        let bulk_pack_count = packs.len();
        packs.extend(warm_set.build_packs().await?);
        quirelog_faults::reach("promotion.uploaded");

        let mut result = self.publish_edit(EditKind::Merge, input_ids, &mut packs).await;
        if result.as_ref().is_err_and(|error| error.cause == Error::HotTierFull) {
            packs.truncate(bulk_pack_count);
            result = self.publish_edit(EditKind::Merge, input_ids, &mut packs).await;
        }
        result.map_err(|error| error.cause)?;
        quirelog_faults::reach("promotion.published");
        metrics::counter!("quirelog_promotions_total").increment(1);
        Ok(())
    }
}
