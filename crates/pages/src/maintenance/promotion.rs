//! Promotion: the live pages of all hot packs become bulk objects, and a new warm set replaces the old one.
//! It reads no pack from bulk storage, except for a cold warm set and the base pages of a reloaded tail that it includes.

use std::sync::Arc;
use std::time::Duration;

use quirelog_format::{PackId, PackInfo, Tier};
use roaring::RoaringBitmap;

use super::checkpoint::CapturedTail;
use super::merge::{LivePack, MergeInput, find_live_pages, get_packs_view, publish_merge};
use super::plan::TailStatus;
use super::runner::JobGuard;
use super::{BuiltPack, PackBuilder, WarmSetBuilder};
use crate::session::PageSession;
use crate::{Error, Result, View};

/// How long a checkpoint that is due waits for the upload of the tail: this, plus the time at the following rate.
const TAIL_UPLOAD_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_TAIL_UPLOAD_BYTES_PER_S: f64 = 16e6;
/// About half a millisecond of insertions into the memory cache. A long tail has 16,384 pages.
const CACHED_PAGES_PER_YIELD: usize = 512;

pub(super) fn is_promotion_input(info: &PackInfo) -> bool {
    info.tier == Tier::Hot || info.is_warm_set
}

fn list_input_ids(view: &View) -> Vec<PackId> {
    view.0.packs.manifest().packs.iter().filter(|info| is_promotion_input(info)).map(|info| info.id).collect()
}

pub(super) async fn promote_packs(guard: &JobGuard) -> Result<()> {
    let session = &guard.session;
    // No hot merge is in flight until the input is chosen, and later ones avoid it.
    let view = get_packs_view(session).await?;
    let input_ids = list_input_ids(&view);
    if input_ids.is_empty() {
        return Ok(());
    }
    session.state.lock().maintenance.promoting_packs = Some(input_ids);
    session.changed.notify_waiters();
    publish_promotion(session, &view, upload_hot_pages(session, &view).await?).await
}

/// Promotes the tail together with the hot packs, so that its pages never pass through the store nodes. No checkpoint
/// can run meanwhile, so the upload is abandoned once one can wait no longer.
pub(super) async fn promote_tail(guard: &JobGuard) -> Result<()> {
    let session = &guard.session;
    let Some(tail) = CapturedTail::capture(guard).await? else { return Ok(()) };
    let page_bytes = tail.view.0.tail.page_count() * u64::from(tail.view.0.state.page_size);
    let timeout = TAIL_UPLOAD_TIMEOUT + Duration::from_secs_f64(page_bytes as f64 / MIN_TAIL_UPLOAD_BYTES_PER_S);
    let checkpoint_needed = async {
        tokio::time::timeout(timeout, wait_for_tail_status(session, TailStatus::Overdue)).await.ok();
        wait_for_tail_status(session, TailStatus::Due).await;
    };
    let packs = tokio::select! {
        biased;
        () = checkpoint_needed => {
            session.state.lock().maintenance.was_promotion_slow = true;
            metrics::counter!("quirelog_abandoned_promotions_total").increment(1);
            return Ok(());
        }
        packs = upload_hot_pages(session, &tail.view) => packs?,
    };
    publish_promotion(session, &tail.view, packs).await?;
    tail.finish();
    Ok(())
}

async fn wait_for_tail_status(session: &PageSession, min_status: TailStatus) {
    loop {
        let changed = session.changed.notified();
        if session.state.lock().maintenance.tail_status >= min_status {
            return;
        }
        changed.await;
    }
}

/// Returns the bulk packs, then the warm set, that replace the hot packs of `view` and its tail, if it has one.
async fn upload_hot_pages(session: &PageSession, view: &View) -> Result<Vec<BuiltPack>> {
    let inputs = find_live_pages(view, is_promotion_input).await?;
    upload_pages(session, view, inputs, Tier::Bulk, Some(WarmSetBuilder::new(session, view.0.state.page_size))).await
}

/// Returns the objects of `tier`, then the warm set, that replace `inputs` and the tail of `view`.
pub(super) async fn upload_pages(
    session: &PageSession,
    view: &View,
    mut inputs: Vec<LivePack>,
    tier: Tier,
    mut warm_set: Option<WarmSetBuilder<'_>>,
) -> Result<Vec<BuiltPack>> {
    let mut input = MergeInput::with_tail(view, &mut inputs).await?;
    let mut promoted_pages: RoaringBitmap = view.0.tail.iterate_pages().map(|(number, _)| number.0).collect();
    let mut warm_pages = RoaringBitmap::new();
    for pack in &inputs {
        *(if pack.info.is_warm_set { &mut warm_pages } else { &mut promoted_pages }) |= &pack.live_pages;
    }

    let mut builder = PackBuilder::new(session, tier, view.0.state.page_size).into_background();
    let is_in_use = tier != Tier::Cold;
    let mut tail_pages = Vec::new();
    while let Some(page) = input.read_next_page().await? {
        let number = page.number();
        warm_set.iter_mut().for_each(|warm_set| warm_set.offer_page(&page, warm_pages.contains(number.0)));
        if view.0.tail.get_version(number).is_some() {
            // All of these stay cached, as after a checkpoint. They share their bytes with the tail until then.
            tail_pages.extend(is_in_use.then(|| page.clone()));
            builder.add_page(page, false).await?;
        } else if promoted_pages.contains(number.0) {
            builder.add_page(page, is_in_use && input.is_page_in_memory(number)).await?;
        }
    }
    // Pages that steps only read are in bulk packs. Those that are in memory can join without a request.
    for number in warm_set.as_ref().map(WarmSetBuilder::list_used_pages).unwrap_or_default() {
        let is_offered = promoted_pages.contains(number.0) || warm_pages.contains(number.0);
        if !is_offered
            && number.0 <= view.0.state.page_count
            && let Some(warm_set) = &mut warm_set
            && let Some(page) = view.0.packs.get_page_from_memory(number)
        {
            warm_set.offer_page(&page, false);
        }
    }
    let mut packs = builder.finish().await?;
    for pack in packs.iter().rev() {
        let pages = tail_pages.split_off(tail_pages.partition_point(|page| page.number() < pack.info.first_page));
        for slice in pages.chunks(CACHED_PAGES_PER_YIELD) {
            session.services.pack_store.cache_pages(&pack.info, slice.iter().cloned());
            tokio::task::yield_now().await;
        }
    }
    if let Some(warm_set) = warm_set {
        packs.extend(warm_set.build_packs().await?);
    }
    quirelog_faults::reach("promotion.uploaded");
    Ok(packs)
}

async fn publish_promotion(session: &Arc<PageSession>, view: &View, mut packs: Vec<BuiltPack>) -> Result<()> {
    let input_ids = list_input_ids(view);
    let mut result = publish_merge(session, view, &input_ids, &mut packs).await;
    if result == Err(Error::HotTierFull) {
        packs.retain(|pack| !pack.info.is_warm_set);
        result = publish_merge(session, view, &input_ids, &mut packs).await;
    }
    result?;
    session.state.lock().maintenance.was_promotion_slow = false;
    quirelog_faults::reach("promotion.published");
    metrics::counter!("quirelog_promotions_total").increment(1);
    Ok(())
}
