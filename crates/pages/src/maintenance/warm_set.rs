//! The warm set: copies of a session's most useful pages, kept in the hot tier so that a cold open needs few bulk
//! reads. Upper B-tree levels come first, then the pages that steps used most. journal/warm-set.md has the numbers.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use quirelog_format::{DatabaseState, Page, PageNumber, Tier};
use rustc_hash::{FxHashMap, FxHashSet};

use super::merge::{MergeInput, find_live_pages, get_packs_view, list_pack_ids, publish_merge};
use super::plan::get_warm_set_limit_bytes;
use super::runner::{JobGuard, get_planning_usage};
use super::{BuiltPack, PackBuilder};
use crate::btree::{CatalogTable, find_catalog_table, find_rightmost_child, is_index_interior_page, list_children};
use crate::session::PageSession;
use crate::{Damage, Error, Result, View};

/// Use counts are kept for this many times the pages that fit the warm set.
const USAGE_CAPACITY_FACTOR: usize = 16;
/// Interior pages are ranked together, and this many times the warm set's capacity is held for that.
const INTERIOR_CAPACITY_FACTOR: usize = 48;
/// Added to the score of a page of the previous warm set, which is all that a new owner knows about past use.
const INCUMBENT_SCORE: u32 = 2;
/// They hold the statistics of about 400 indexes. A user's table with rows like theirs displaces no more pages.
const MAX_STATISTICS_PAGE_COUNT: usize = 4;
/// SQLite's limit. It ends the walk over pages that only look like a B-tree.
const MAX_TREE_DEPTH: usize = 20;

/// How often each page was written or missed. Halving the counts bounds the map and forgets old use.
#[derive(Default)]
pub(crate) struct PageUsage(FxHashMap<PageNumber, u32>);

impl PageUsage {
    fn halve_counts(&mut self) {
        self.0.retain(|_, count| {
            *count /= 2;
            *count > 0
        });
    }
}

/// Chooses a warm set from a stream of pages, in bounded memory. Each page must be offered at most once.
pub(crate) struct WarmSetBuilder<'a> {
    session: &'a PageSession,
    tier: Tier,
    page_size: u32,
    capacity: usize,
    use_counts: FxHashMap<PageNumber, u32>,
    /// With their scores.
    interior_pages: BTreeMap<PageNumber, (Page, u32)>,
    /// Best first. Among equal scores, low page numbers win: they hold the schema and the small tables.
    leaf_pages: BTreeMap<(Reverse<u32>, PageNumber), Page>,
    /// The rightmost child of each interior page, with its score if it turned out to be a leaf later in the stream.
    rightmost_children: BTreeMap<PageNumber, Option<(Page, u32)>>,
    statistics_page_count: usize,
}

impl<'a> WarmSetBuilder<'a> {
    pub fn new(session: &'a PageSession, page_size: u32) -> Self {
        let use_counts = session.page_usage.lock().0.clone();
        let capacity = get_warm_set_capacity(session, page_size);
        let (interior_pages, leaf_pages, rightmost_children) = Default::default();
        Self {
            session,
            tier: Tier::Hot,
            page_size,
            capacity,
            use_counts,
            interior_pages,
            leaf_pages,
            rightmost_children,
            statistics_page_count: 0,
        }
    }

    /// For a cold pack, whose size the shard's use does not limit.
    pub fn for_offload(session: &'a PageSession, page_size: u32) -> Self {
        let capacity = (session.services.config.warm_set_bytes / u64::from(page_size.max(1))) as usize;
        Self { tier: Tier::Cold, capacity, ..Self::new(session, page_size) }
    }

    pub fn list_used_pages(&self) -> Vec<PageNumber> {
        self.use_counts.keys().copied().collect()
    }

    pub fn offer_page(&mut self, page: &Page, is_incumbent: bool) {
        let number = page.number();
        let use_count = self.use_counts.get(&number).copied().unwrap_or(0);
        let score = use_count.saturating_add(if is_incumbent { INCUMBENT_SCORE } else { 0 });
        if number == PageNumber(1) {
            self.interior_pages.insert(number, (page.clone(), u32::MAX));
        } else if let Some(child) = find_rightmost_child(page)
            && self.interior_pages.len() < self.capacity * INTERIOR_CAPACITY_FACTOR
        {
            self.interior_pages.insert(number, (page.clone(), score));
            self.rightmost_children.entry(child).or_default();
        } else {
            let score = if self.admit_catalog_page(page) { u32::MAX } else { score };
            self.rightmost_children.entry(number).and_modify(|child| *child = Some((page.clone(), score)));
            self.leaf_pages.insert((Reverse(score), number), page.clone());
            if self.leaf_pages.len() > self.capacity {
                self.leaf_pages.pop_last();
            }
        }
    }

    /// Every open reads these leaves, one after another and before any other, but no step of an open session uses them.
    fn admit_catalog_page(&mut self, page: &Page) -> bool {
        let table = find_catalog_table(page);
        self.statistics_page_count += usize::from(table == Some(CatalogTable::Statistics));
        table.is_some_and(|table| {
            table == CatalogTable::Schema || self.statistics_page_count <= MAX_STATISTICS_PAGE_COUNT
        })
    }

    /// Counts one use for each page on the path from a root to its last leaf. Every append needs those pages, and an
    /// import has no use counts to say so.
    fn score_rightmost_paths(&mut self) {
        let children: FxHashSet<_> = (self.interior_pages.values().flat_map(|(page, _)| list_children(page)))
            .filter(|child| self.interior_pages.contains_key(child))
            .collect();
        let roots: Vec<_> = self.interior_pages.keys().copied().filter(|number| !children.contains(number)).collect();
        for mut number in roots {
            for _ in 0..MAX_TREE_DEPTH {
                let Some((page, score)) = self.interior_pages.get_mut(&number) else { break };
                *score = score.saturating_add(1);
                number = find_rightmost_child(page).unwrap_or(PageNumber(0));
            }
            if let Some((page, score)) = self.rightmost_children.remove(&number).flatten() {
                self.leaf_pages.remove(&(Reverse(score), number));
                self.leaf_pages.insert((Reverse(score.saturating_add(1)), number), page);
            }
        }
    }

    pub async fn build_packs(mut self) -> Result<Vec<BuiltPack>> {
        self.score_rightmost_paths();
        let is_upper_level = |page: &Page| {
            page.number() == PageNumber(1)
                || find_rightmost_child(page).is_some_and(|child| self.interior_pages.contains_key(&child))
        };
        let mut interior_pages: Vec<_> = self.interior_pages.values().collect();
        // Inserts land anywhere in an index, but only at the end of a table.
        interior_pages
            .sort_by_cached_key(|(page, score)| Reverse((is_upper_level(page), *score, is_index_interior_page(page))));
        // A large ledger has more interior pages than fit, and every step also needs the few leaves that all steps use.
        let leaf_count = self.leaf_pages.len().min(self.capacity / 4);
        let interior_pages = interior_pages.into_iter().map(|(page, _)| page).take(self.capacity - leaf_count);
        let mut pages: Vec<_> = interior_pages.chain(self.leaf_pages.values()).take(self.capacity).cloned().collect();
        pages.sort_unstable_by_key(Page::number);
        if !pages.is_empty() {
            self.session.page_usage.lock().halve_counts();
        }

        let mut builder = PackBuilder::new(self.session, self.tier, self.page_size);
        for page in pages {
            builder.add_page(page, self.tier == Tier::Hot).await?;
        }
        let mut packs = builder.finish().await?;
        packs.iter_mut().for_each(|pack| pack.info.is_warm_set = true);
        Ok(packs)
    }
}

/// Replaces the warm set with the best of its pages that fit the current limit. It needs no bulk storage. A session
/// without bulk packs keeps none, and neither does one whose shard has no room for the new set.
pub(super) async fn shrink_warm_set(guard: &JobGuard) -> Result<()> {
    let session = &guard.session;
    // A promotion replaces the warm set itself, and none can start before this job ends.
    if session.state.lock().maintenance.promoting_packs.is_some() {
        session.state.lock().maintenance.listing = None;
        return Ok(());
    }
    replace_warm_set(session, Tier::Hot).await
}

/// Replaces the warm packs of `tier` with a hot warm set.
pub(super) async fn replace_warm_set(session: &Arc<PageSession>, tier: Tier) -> Result<()> {
    let view = get_packs_view(session).await?;
    let inputs = find_live_pages(&view, |info| info.is_warm_set && info.tier == tier).await?;
    if inputs.is_empty() {
        return Ok(());
    }
    let input_ids = list_pack_ids(&inputs);
    if view.0.packs.manifest().packs.iter().any(|info| info.tier.has_object() && !info.is_warm_set) {
        let mut input = MergeInput::new(&view, &inputs, false);
        let mut warm_set = WarmSetBuilder::new(session, view.0.state.page_size);
        while let Some(page) = input.read_next_page().await? {
            warm_set.offer_page(&page, true);
        }
        match publish_merge(session, &view, &input_ids, &mut warm_set.build_packs().await?).await {
            Err(Error::HotTierFull) => {}
            result => return result,
        }
    }
    publish_merge(session, &view, &input_ids, &mut []).await
}

fn get_warm_set_capacity(session: &PageSession, page_size: u32) -> usize {
    let usage = get_planning_usage(session, &session.state.lock());
    (get_warm_set_limit_bytes(&session.services.config, &usage) / u64::from(page_size.max(1))) as usize
}

pub(crate) fn record_page_usage(
    session: &PageSession,
    state: &DatabaseState,
    uses: impl Iterator<Item = (PageNumber, u32)>,
) {
    let capacity = get_warm_set_capacity(session, state.page_size);
    if state.page_count as usize <= capacity {
        return;
    }
    let mut usage = session.page_usage.lock();
    for (number, use_count) in uses {
        let count = usage.0.entry(number).or_default();
        *count = count.saturating_add(use_count);
    }
    while usage.0.len() > capacity * USAGE_CAPACITY_FACTOR {
        usage.halve_counts();
    }
}

/// Checks that the other packs hold the same version of every page that the warm set hides from a plain scan.
pub(crate) async fn verify_warm_set(view: &View) -> Result<()> {
    let (warm_packs, mut other_packs): (Vec<_>, Vec<_>) =
        find_live_pages(view, |_| true).await?.into_iter().partition(|pack| pack.info.is_warm_set);
    let warm_pages = warm_packs.iter().fold(roaring::RoaringBitmap::new(), |pages, pack| pages | &pack.live_pages);
    other_packs.iter_mut().for_each(|pack| pack.live_pages &= &warm_pages);
    let mut copies = MergeInput::new(view, &warm_packs, true);
    let mut originals = MergeInput::new(view, &other_packs, true);
    while let Some(copy) = copies.read_next_page().await? {
        let describe_copy = || format!("the warm set's copy of page {}", copy.number());
        let original = originals.read_next_page().await?.filter(|page| page.number() == copy.number());
        let original = original.ok_or_else(|| Error::Internal(format!("{} has no original", describe_copy())))?;
        Damage::check_checksum(describe_copy, copy.hash(), original.hash())?;
    }
    Ok(())
}
