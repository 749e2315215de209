//! Hot merges, rewrites, bulk compaction and demotion.
//!
//! A merge writes only live pages, those that no newer pack holds. Its output may therefore take the position of its
//! newest input even if other packs lie between the inputs, and merges of disjoint inputs can run at the same time.
//! The warm set does not count as a newer pack: it holds copies, and may be dropped at any time.

use std::collections::BTreeMap;
use std::iter::Peekable;
use std::ops::Bound;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::BoxStream;
use quirelog_format::{PackId, PackInfo, PackOptions, Page, PageNumber, Tier};
use quirelog_protocol::shard::EditKind;
use roaring::RoaringBitmap;
use rustc_hash::FxHashSet;

use super::checkpoint::CapturedTail;
use super::plan::{BULK_COST_DIVISOR, Urgency};
use super::policy::{MergeGoal, MergeLimits, PackSize, select_packs};
use super::requests::refresh_listing;
use super::runner::JobGuard;
use super::{BuiltPack, PackBuilder, load_tail_pages, publish_edit};
use crate::bulk::Priority;
use crate::read::{PackError, PageSelection};
use crate::session::PageSession;
use crate::{Error, PagesConfig, Result, View};

/// Bytes of pages that a compaction reads between two turns of the pacer.
const PACED_SLICE_BYTES: u64 = 4 << 20;
/// A compaction stops waiting for the pacer at this many stored pages per 100 live ones, because promotions outrun it.
const MAX_PACED_STORED_PERCENT: u64 = 170;
/// Limit on the live pages of a hot merge, whose output stays in memory until it is published.
const MAX_HOT_MERGE_BYTES: u64 = 16 << 20;

/// `find_live_pages` yields after each pack of this size.
const MIN_YIELD_PAGE_COUNT: u32 = 4096;

pub(super) struct LivePack {
    pub info: PackInfo,
    /// In the manifest.
    pack_index: usize,
    pub live_pages: RoaringBitmap,
}

/// Returns the packs of `view` that match `is_selected`, oldest first, each with its live pages.
pub(super) async fn find_live_pages(view: &View, is_selected: impl Fn(&PackInfo) -> bool) -> Result<Vec<LivePack>> {
    let manifest = view.0.packs.manifest();
    let Some(first_index) = manifest.packs.iter().position(&is_selected) else { return Ok(Vec::new()) };
    let packs = &manifest.packs[first_index..];
    let indexes = view.check_read(view.0.packs.load_indexes(first_index).await).await?;
    // Its complement would start as runs, from which each scattered page is removed by a move of all later runs.
    let mut seen_pages = RoaringBitmap::new();
    let mut live_packs = Vec::new();
    for (offset, (info, index)) in packs.iter().zip(indexes).enumerate().rev() {
        let mut live_pages = index.pages() - &seen_pages;
        live_pages.remove_range((Bound::Excluded(manifest.state.page_count), Bound::Unbounded));
        if !info.is_warm_set {
            seen_pages |= &live_pages;
        }
        if is_selected(info) {
            live_packs.push(LivePack { info: info.clone(), pack_index: first_index + offset, live_pages });
        }
        if info.page_count >= MIN_YIELD_PAGE_COUNT {
            tokio::task::yield_now().await;
        } else {
            tokio::task::coop::consume_budget().await;
        }
    }
    live_packs.reverse();
    Ok(live_packs)
}

/// Reads the live pages of some packs, and optionally of a tail, in order. It fails unless it gets every one of them.
pub(super) struct MergeInput<'a> {
    view: &'a View,
    pages: BoxStream<'static, Result<Page, PackError>>,
    /// By its next live page and its index in the manifest: the later live pages of each pack.
    remaining_pages: BTreeMap<(u32, usize), roaring::bitmap::IntoIter>,
    /// The index of the pack from which the last page came, or `None` for the tail.
    source_pack_index: Option<usize>,
    tail_pages: Peekable<std::vec::IntoIter<Page>>,
}

impl<'a> MergeInput<'a> {
    pub fn new(view: &'a View, packs: &[LivePack], bypass_caches: bool) -> Self {
        let (selection, numbers) = select_live_pages(view, packs, bypass_caches);
        let start_pack = |pack: &LivePack| {
            let mut numbers = pack.live_pages.clone().into_iter();
            Some(((numbers.next()?, pack.pack_index), numbers))
        };
        Self {
            view,
            pages: view.0.packs.stream_filtered_pages(selection, numbers),
            remaining_pages: packs.iter().filter_map(start_pack).collect(),
            source_pack_index: None,
            tail_pages: Vec::new().into_iter().peekable(),
        }
    }

    /// Also reads the pages of `view`'s tail. The pages that the tail replaced or truncated leave `packs`.
    pub async fn with_tail(view: &'a View, packs: &mut [LivePack]) -> Result<Self> {
        let tail_pages = load_tail_pages(view).await?;
        let mut superseded_pages: RoaringBitmap = tail_pages.iter().map(|page| page.number().0).collect();
        superseded_pages.insert_range(view.0.state.page_count + 1..=view.0.packs.manifest().state.page_count);
        packs.iter_mut().for_each(|pack| pack.live_pages -= &superseded_pages);
        Ok(Self { tail_pages: tail_pages.into_iter().peekable(), ..Self::new(view, packs, false) })
    }

    pub async fn read_next_page(&mut self) -> Result<Option<Page>> {
        let next_stored_number = self.remaining_pages.keys().next().map(|(number, _)| *number);
        self.source_pack_index = None;
        if let Some(page) = self.tail_pages.next_if(|page| next_stored_number.is_none_or(|next| page.number().0 < next))
        {
            return Ok(Some(page));
        }
        let Some(number) = next_stored_number else { return Ok(None) };
        // A page is also live in each warm set that has a copy. The newest pack comes last, and is the one that is read.
        while let Some(entry) = self.remaining_pages.first_entry().filter(|entry| entry.key().0 == number) {
            let ((_, pack_index), mut numbers) = entry.remove_entry();
            self.source_pack_index = Some(pack_index);
            self.remaining_pages.extend(numbers.next().map(|next_number| ((next_number, pack_index), numbers)));
        }
        let page = self.pages.next().await.transpose();
        let page = self.view.check_read(page).await?.filter(|page| page.number().0 == number);
        page.map(Some).ok_or_else(|| describe_absent_input(number))
    }

    /// `number` is that of the last page that was read. The cache is keyed by pack, so the pages in use must move with a merge.
    pub fn is_page_in_memory(&self, number: PageNumber) -> bool {
        self.source_pack_index.is_none_or(|pack_index| self.view.0.packs.is_page_in_memory(pack_index, number))
    }

    async fn write_packs(mut self, mut builder: PackBuilder<'_>) -> Result<Vec<BuiltPack>> {
        while let Some(page) = self.read_next_page().await? {
            let should_cache = self.is_page_in_memory(page.number());
            builder.add_page(page, should_cache).await?;
        }
        builder.finish().await
    }
}

fn select_live_pages(view: &View, packs: &[LivePack], bypass_caches: bool) -> (PageSelection, RoaringBitmap) {
    let selection = PageSelection {
        packs: Some(list_pack_ids(packs)),
        pages: 1..=view.0.packs.manifest().state.page_count,
        priority: Priority::Maintenance,
        bypass_caches,
        fill_caches: false,
    };
    (selection, packs.iter().fold(RoaringBitmap::new(), |numbers, pack| numbers | &pack.live_pages))
}

fn describe_absent_input(number: u32) -> Error {
    Error::Internal(format!("input packs of a merge lack page {number}"))
}

/// Copies the live pages of the bulk packs `inputs` without decompressing them, at the shard's pace.
async fn compact_packs(guard: &JobGuard, view: &View, inputs: &[LivePack]) -> Result<Vec<BuiltPack>> {
    let (selection, numbers) = select_live_pages(view, inputs, false);
    let mut pages = view.0.packs.stream_stored_pages(selection, numbers.clone());
    let mut builder = PackBuilder::new(&guard.session, Tier::Bulk, view.0.state.page_size);
    let mut unpaid_bytes = 0;
    for number in numbers {
        let page = view.check_read(pages.next().await.transpose()).await?.filter(|page| page.number.0 == number);
        let page = page.ok_or_else(|| describe_absent_input(number))?;
        unpaid_bytes += u64::from(view.0.state.page_size);
        if unpaid_bytes >= PACED_SLICE_BYTES {
            let cost_bytes = std::mem::take(&mut unpaid_bytes) / BULK_COST_DIVISOR;
            if guard.session.state.lock().get_bulk_page_percent() < MAX_PACED_STORED_PERCENT {
                guard.wait_for_turn(cost_bytes).await;
            }
        }
        builder.add_stored_page(page, view.0.packs.get_page_from_memory(PageNumber(number))).await?;
    }
    builder.finish().await
}

pub(super) fn list_pack_ids(packs: &[LivePack]) -> Vec<PackId> {
    packs.iter().map(|pack| pack.info.id).collect()
}

/// Returns a test for the packs of `tier` that a merge may take. Call it before getting the view, so that it covers any
/// promoted pack that the view still has.
fn create_candidate_filter(guard: &JobGuard, tier: Tier) -> impl Fn(&PackInfo) -> bool + use<> {
    let promoting_packs: FxHashSet<_> =
        guard.session.state.lock().maintenance.promoting_packs.iter().flatten().copied().collect();
    move |info| info.tier.has_object() == tier.has_object() && !info.is_warm_set && !promoting_packs.contains(&info.id)
}

/// Runs the next worthwhile merge of `tier`, or all possible ones if the job was requested.
pub(super) async fn merge_packs(guard: &JobGuard, tier: Tier) -> Result<()> {
    let state = &guard.session.state;
    if guard.plan.urgency == Urgency::Requested {
        // Each merge removes a pack or all garbage of one. The bound ends the loop under continuous writes.
        let pack_count = state.lock().manifest.packs.len();
        for _ in 0..2 * pack_count {
            if !run_merge(guard, tier, MergeGoal::Complete).await? {
                break;
            }
        }
        return Ok(());
    }
    state.lock().maintenance.set_merge_check(tier, false);
    let result = run_merge(guard, tier, MergeGoal::Amortized).await;
    if result != Ok(false) {
        state.lock().maintenance.set_merge_check(tier, true);
    }
    result.map(drop)
}

/// Returns whether there was a merge toward `goal`.
async fn run_merge(guard: &JobGuard, tier: Tier, goal: MergeGoal) -> Result<bool> {
    let (session, is_candidate) = (&guard.session, create_candidate_filter(guard, tier));
    let _permit = if tier == Tier::Hot { Some(session.services.job_limits.hot_permits.acquire().await) } else { None };
    let view = get_packs_view(session).await?;
    let candidates = find_live_pages(&view, is_candidate).await?;
    let sizes: Vec<_> = (candidates.iter())
        .map(|pack| PackSize { stored_page_count: pack.info.page_count.into(), live_page_count: pack.live_pages.len() })
        .collect();
    let page_size = view.0.state.page_size;
    let selected = select_packs(&sizes, &get_merge_limits(&session.services.config, tier, page_size, &sizes), goal);
    if selected.is_empty() {
        return Ok(false);
    }
    let inputs: Vec<_> = candidates
        .into_iter()
        .enumerate()
        .filter(|(index, _)| selected.contains(index))
        .map(|(_, pack)| pack)
        .collect();

    let mut packs = match tier {
        Tier::Hot => {
            MergeInput::new(&view, &inputs, false).write_packs(PackBuilder::new(session, tier, page_size)).await?
        }
        Tier::Bulk | Tier::Cold => compact_packs(guard, &view, &inputs).await?,
    };
    quirelog_faults::reach(if tier == Tier::Hot { "merge.packed" } else { "compaction.uploaded" });
    publish_merge(session, &view, &list_pack_ids(&inputs), &mut packs).await?;
    quirelog_faults::reach(if tier == Tier::Hot { "merge.published" } else { "compaction.published" });
    let counter_name = if tier == Tier::Hot { "quirelog_hot_merges_total" } else { "quirelog_compactions_total" };
    metrics::counter!(counter_name).increment(1);
    Ok(true)
}

/// Replaces the tail and the hot packs in one edit. A checkpoint is often several times larger than its tail, so
/// followed by a merge it would take room first and free it later. journal/hot-tier-pressure.md has the measurements.
pub(super) async fn rewrite_session(guard: &JobGuard) -> Result<()> {
    let (session, is_candidate) = (&guard.session, create_candidate_filter(guard, Tier::Hot));
    let tail = CapturedTail::capture(guard).await?;
    let view = match &tail {
        Some(tail) => tail.view.clone(),
        None => get_packs_view(session).await?,
    };
    let mut inputs = find_live_pages(&view, is_candidate).await?;
    if inputs.is_empty() && tail.is_none() {
        return Ok(());
    }
    let input = MergeInput::with_tail(&view, &mut inputs).await?;
    let _permit = session.services.job_limits.hot_permits.acquire().await;
    let builder = PackBuilder::new(session, Tier::Hot, view.0.state.page_size).with_hot_options(PackOptions::DENSE);
    let mut packs = input.write_packs(builder).await?;
    quirelog_faults::reach("merge.packed");
    publish_merge(session, &view, &list_pack_ids(&inputs), &mut packs).await?;
    quirelog_faults::reach("merge.published");
    metrics::counter!("quirelog_hot_merges_total").increment(1);
    if let Some(tail) = tail {
        tail.finish();
    }
    Ok(())
}

/// Replaces the bulk packs with hot packs of their live pages. It takes no hot permit, because it waits for bulk storage.
pub(super) async fn demote_packs(guard: &JobGuard) -> Result<()> {
    let session = &guard.session;
    // Only the shard knows whether the promotion was requested. No other reason for a listing remains.
    refresh_listing(session).await;
    if !session.state.lock().maintenance.is_listed() {
        return Ok(());
    }
    let view = get_packs_view(session).await?;
    let inputs = find_live_pages(&view, |info| info.tier.has_object() && !info.is_warm_set).await?;
    if inputs.is_empty() {
        return Ok(());
    }
    let builder = PackBuilder::new(session, Tier::Hot, view.0.state.page_size).with_hot_options(PackOptions::DENSE);
    let mut packs = MergeInput::new(&view, &inputs, false).write_packs(builder).await?;
    publish_merge(session, &view, &list_pack_ids(&inputs), &mut packs).await?;
    metrics::counter!("quirelog_demotions_total").increment(1);
    Ok(())
}

/// Replaces the packs `input_ids` with `packs`. If `view` has a tail, they hold its pages too, and the edit is a
/// checkpoint: its output goes above all packs, which is also safe for live pages.
pub(super) async fn publish_merge(
    session: &Arc<PageSession>,
    view: &View,
    input_ids: &[PackId],
    packs: &mut [BuiltPack],
) -> Result<()> {
    let kind = if view.0.state == view.0.packs.manifest().state {
        EditKind::Merge
    } else {
        session.wait_until_durable(view.0.state.lsn).await.map_err(|error| error.cause)?;
        EditKind::Checkpoint(view.0.state)
    };
    publish_edit(session, kind, input_ids, packs).await.map_err(|error| error.cause)
}

/// A view of the manifest alone, so that a long job does not keep a tail in memory.
pub(super) async fn get_packs_view(session: &Arc<PageSession>) -> Result<View> {
    let mut snapshot = Arc::unwrap_or_clone(session.get_view().await?.0);
    snapshot.state = snapshot.packs.manifest().state;
    snapshot.tail = Default::default();
    Ok(View(Arc::new(snapshot)))
}

fn get_merge_limits(config: &PagesConfig, tier: Tier, page_size: u32, packs: &[PackSize]) -> MergeLimits {
    // The limit of a hot pack is on its compressed size.
    let (small_bytes, max_input_bytes) = match tier {
        Tier::Hot => (config.get_max_hot_pack_bytes() as u64 / 2, MAX_HOT_MERGE_BYTES),
        Tier::Bulk | Tier::Cold => (config.max_bulk_pack_bytes / 4, config.max_bulk_pack_bytes),
    };
    let page_size = u64::from(page_size.max(1));
    MergeLimits {
        fan_in: config.merge_fan_in,
        small_page_count: small_bytes / page_size,
        max_input_page_count: max_input_bytes / page_size,
        expected_page_count: packs.last().filter(|_| tier == Tier::Bulk).map_or(0, |pack| pack.stored_page_count),
    }
}
