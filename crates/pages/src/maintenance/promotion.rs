//! Promotion: the live pages of all hot packs become bulk objects, and a new warm set replaces the old one.
//! It reads no pack from bulk storage, except for the base pages of a reloaded tail that it includes.

use std::sync::Arc;

use quirelog_format::{PackId, Tier};
use roaring::RoaringBitmap;

use super::merge::{MergeInput, find_live_pages};
use super::{BuiltPack, Job, PackBuilder, WarmSetBuilder};
use crate::session::Session;
use crate::{Error, Result, View};

fn list_hot_pack_ids(view: &View) -> Vec<PackId> {
    view.0.packs.manifest().packs.iter().filter(|info| info.tier == Tier::Hot).map(|info| info.id).collect()
}

impl Session {
    /// The caller holds the lock of `Job::Promotion`.
    pub(super) async fn promote_packs(self: &Arc<Self>) -> Result<()> {
        let _permit = self.acquire_permit(Job::Promotion).await;
        let view = {
            // No hot merge is in flight while the input is chosen, and later ones avoid it.
            let _hot_guard = self.lock_job(Job::Hot).await;
            let view = self.get_packs_view().await?;
            self.state.lock().maintenance.promoting_packs = list_hot_pack_ids(&view);
            view
        };
        if list_hot_pack_ids(&view).is_empty() {
            return Ok(());
        }
        let result = async { self.publish_promotion(&view, self.upload_hot_pages(&view).await?).await }.await;
        let mut state = self.state.lock();
        state.maintenance.promoting_packs.clear();
        if result.is_err() {
            // While bulk storage is down, merging is the only way to free hot bytes.
            state.maintenance.should_check_hot_packs = true;
            self.schedule_checkpoint(&mut state);
        }
        result
    }

    /// Returns the bulk packs, then the warm set, that replace the hot packs of `view` and its tail, if it has one.
    pub(super) async fn upload_hot_pages(&self, view: &View) -> Result<Vec<BuiltPack>> {
        let mut inputs = find_live_pages(view, |info| info.tier == Tier::Hot).await?;
        let mut input = MergeInput::with_tail(view, &mut inputs).await?;
        let mut promoted_pages: RoaringBitmap = view.0.tail.iterate_pages().map(|(number, _)| number.0).collect();
        let mut warm_pages = RoaringBitmap::new();
        for pack in &inputs {
            *(if pack.info.is_warm_set { &mut warm_pages } else { &mut promoted_pages }) |= &pack.live_pages;
        }

        let page_size = view.0.state.page_size;
        let mut builder = PackBuilder::new(self, Tier::Bulk, page_size);
        let mut warm_set = WarmSetBuilder::new(self, page_size);
        while let Some(page) = input.read_next_page().await? {
            let number = page.number();
            warm_set.offer_page(&page, warm_pages.contains(number.0));
            if promoted_pages.contains(number.0) {
                builder.add_page(page, input.is_page_in_memory(number)).await?;
            }
        }
        // Pages that steps only read are in bulk packs. Those that are in memory can join without a request.
        for number in warm_set.list_used_pages() {
            let is_offered = promoted_pages.contains(number.0) || warm_pages.contains(number.0);
            if !is_offered
                && number.0 <= view.0.state.page_count
                && let Some(page) = view.0.packs.get_page_from_memory(number)
            {
                warm_set.offer_page(&page, false);
            }
        }
        let mut packs = builder.finish().await?;
        packs.extend(warm_set.build_packs().await?);
        quirelog_faults::reach("promotion.uploaded");
        Ok(packs)
    }

    pub(super) async fn publish_promotion(self: &Arc<Self>, view: &View, mut packs: Vec<BuiltPack>) -> Result<()> {
        let input_ids = list_hot_pack_ids(view);
        let mut result = self.publish_merge(view, &input_ids, &mut packs).await;
        if result == Err(Error::HotTierFull) {
            packs.retain(|pack| !pack.info.is_warm_set);
            result = self.publish_merge(view, &input_ids, &mut packs).await;
        }
        result?;
        quirelog_faults::reach("promotion.published");
        metrics::counter!("quirelog_promotions_total").increment(1);
        Ok(())
    }
}
