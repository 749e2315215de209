//! Reads a set of pages in ascending order, ahead of their consumer.
//!
//! Each pack is read in runs of nearby blocks, one request per run, so no block is requested twice however the packs
//! interleave. The consumer takes segments of consecutive pages. Blocks stay compressed until they are consumed.
//!
//! A stream may hold only as many bytes as remain free in the process's budget, so `n` streams settle at equal shares.
//! Without budget, it reads one segment at a time and hands it over in small parts.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{Shared, try_join_all};
use quirelog_admission::Permit;
use quirelog_format::{Block, PackIndex, Page, PageNumber, PagePosition, StoredPage};
use roaring::RoaringBitmap;
use rustc_hash::FxHashSet;

use super::pack::Pack;
use super::read_ahead_budget::ReadAheadBudget;
use super::{PackError, PackSet, PackStore, PageSelection};
use crate::task::{TaskHandle, spawn_cancellable};

/// A run reads through up to this many unneeded blocks instead of starting another request.
const MAX_GAP_BLOCKS: u32 = 4;
/// Bounds the work of planning one run when pages compress to almost nothing.
const MAX_RUN_BLOCKS: u32 = 256;
/// Charged for each planned page, which bounds the number of segments in that case.
const PLANNED_PAGE_BYTES: u64 = 64;
/// Runs shrink once they would exceed the free budget divided by this, because each stream keeps a few outside it.
const MAX_RUN_SHARE_DIVISOR: u64 = 80;
/// A stream without budget hands over a segment in this many parts.
const SEGMENT_PART_COUNT: u32 = 8;

/// How many bytes a stream requests ahead of its consumer.
#[derive(Clone, Copy)]
pub(super) enum WindowPolicy {
    /// One request, doubling with every round trip, for a consumer that may stop early.
    SlowStart,
    /// A quarter of the limit from the start, for one of a walk's batches. Each has two in flight.
    Fixed,
}

/// Pages in ascending order, with the budget for their decompressed size.
pub(crate) struct PageBatch<P = Page> {
    pub pages: Vec<P>,
    pub budget: Option<Permit>,
}

impl PageBatch<StoredPage> {
    pub(super) fn decode(self) -> Result<PageBatch, PackError> {
        let pages = self.pages.iter().map(StoredPage::decode);
        Ok(PageBatch { pages: pages.collect::<Result<_, _>>()?, budget: self.budget })
    }
}

impl PageBatch {
    pub fn find_page(&self, number: PageNumber) -> Option<&Page> {
        self.pages.get(self.pages.binary_search_by_key(&number, Page::number).ok()?)
    }
}

#[derive(Clone)]
struct Run {
    blocks: Range<u32>,
    read: Shared<TaskHandle<Arc<[Block]>>>,
}

/// Consecutive pages, grouped by the run that holds them.
#[derive(Default)]
struct Segment {
    runs: Vec<(Run, Vec<(PageNumber, PagePosition)>)>,
    /// Mostly the stored size of the runs that this segment started.
    size_bytes: u64,
    budget: Option<Permit>,
}

struct PackCursor {
    pack: Arc<Pack>,
    index: Arc<PackIndex>,
    /// The selected pages whose newest version is in this pack, and that no segment has yet.
    pages: RoaringBitmap,
    run: Option<Run>,
}

pub(super) struct ReadAhead {
    store: PackStore,
    budget: ReadAheadBudget,
    selection: PageSelection,
    /// By the lowest of their pages, so that a segment visits only the packs that it reads.
    cursors: BTreeMap<u32, PackCursor>,
    /// The union of the cursors' pages.
    unplanned_pages: RoaringBitmap,
    page_size: u32,
    pages_per_segment: u32,
    segments: VecDeque<Segment>,
    /// The sum of the segments' sizes, and its limit.
    requested_bytes: u64,
    window_bytes: u64,
    max_window_bytes: u64,
    /// What the consumer has not yet taken of the last finished segment.
    finished_pages: VecDeque<StoredPage>,
}

impl ReadAhead {
    /// Loads the indexes. `filter`, if given, narrows the selection's range to those pages.
    pub async fn start(
        set: &PackSet,
        selection: &PageSelection,
        filter: Option<RoaringBitmap>,
        window_policy: WindowPolicy,
    ) -> Result<Self, PackError> {
        let PageSelection { packs: chosen, pages: range, priority, bypass_caches, .. } = selection;
        let chosen: Option<FxHashSet<_>> = chosen.as_ref().map(|ids| ids.iter().copied().collect());
        let manifest_ids: FxHashSet<_> = set.0.packs.iter().map(|pack| pack.info.id).collect();
        if let Some(absent) = chosen.iter().flatten().find(|id| !manifest_ids.contains(id)) {
            return Err(PackError::Internal(format!("selected pack {absent} is not in the manifest")));
        }
        let newest_first: Vec<_> = (set.0.packs.iter().rev())
            .filter(|pack| chosen.as_ref().is_none_or(|chosen| chosen.contains(&pack.info.id)))
            .filter(|pack| pack.info.first_page.0 <= *range.end() && pack.info.last_page.0 >= *range.start())
            .map(|pack| async move {
                let index = match bypass_caches {
                    true => pack.reread_index(*priority).await?,
                    false => pack.load_index().await?,
                };
                Ok::<_, PackError>((pack.clone(), index))
            })
            .collect();

        let (mut cursors, mut unplanned_pages, mut page_size) = (BTreeMap::new(), RoaringBitmap::new(), 1);
        for (pack, index) in try_join_all(newest_first).await? {
            let mut pages = index.pages() - &unplanned_pages;
            pages.remove_range(..*range.start());
            if let Some(after_end) = range.end().checked_add(1) {
                pages.remove_range(after_end..);
            }
            if let Some(filter) = &filter {
                pages &= filter;
            }
            unplanned_pages |= &pages;
            page_size = index.page_size();
            cursors.extend(pages.min().map(|first_page| (first_page, PackCursor { pack, index, pages, run: None })));
        }
        let config = &set.0.store.0.config;
        let [window_bytes, max_window_bytes] = match window_policy {
            WindowPolicy::SlowStart => [config.scan_request_bytes.into(), config.scan_read_ahead_bytes],
            WindowPolicy::Fixed => [config.scan_read_ahead_bytes / 4; 2],
        };
        Ok(Self {
            store: set.0.store.clone(),
            budget: ReadAheadBudget::new(set),
            selection: selection.clone(),
            cursors,
            unplanned_pages,
            page_size,
            pages_per_segment: (config.scan_request_bytes / page_size).max(1),
            segments: VecDeque::new(),
            requested_bytes: 0,
            window_bytes,
            max_window_bytes,
            finished_pages: VecDeque::new(),
        })
    }

    /// Returns at least one page, or `None` at the end. Cancelling it loses nothing.
    pub async fn read_next_batch(&mut self) -> Result<Option<PageBatch<StoredPage>>, PackError> {
        if self.finished_pages.is_empty() {
            self.finish_segment().await?;
        }
        let mut page_count = self.finished_pages.len();
        let budget = self.budget.try_reserve_pages(page_count as u64 * u64::from(self.page_size));
        if budget.is_none() {
            page_count = page_count.min(self.pages_per_segment.div_ceil(SEGMENT_PART_COUNT) as usize);
        }
        Ok((page_count > 0).then(|| PageBatch { pages: self.finished_pages.drain(..page_count).collect(), budget }))
    }

    async fn finish_segment(&mut self) -> Result<(), PackError> {
        self.request_segments();
        let Some(segment) = self.segments.front() else { return Ok(()) };
        let mut pages = Vec::new();
        for (run, positions) in &segment.runs {
            let blocks = run.read.clone().await?;
            pages.extend(positions.iter().map(|(number, position)| StoredPage {
                number: *number,
                block: blocks[(position.block_index - run.blocks.start) as usize].clone(),
                index_in_block: position.index_in_block,
            }));
        }
        pages.sort_by_key(|page| page.number);
        self.finished_pages = pages.into();
        self.requested_bytes -= segment.size_bytes;
        self.window_bytes = (self.window_bytes + segment.size_bytes).min(self.max_window_bytes);
        self.segments.pop_front();
        Ok(())
    }

    fn request_segments(&mut self) {
        while let Some(first_page) = self.unplanned_pages.min()
            && self.segments.back().is_none_or(|last| {
                last.budget.is_some() && self.requested_bytes < self.window_bytes.min(self.budget.get_free_bytes())
            })
        {
            let last_page = first_page.saturating_add(self.pages_per_segment - 1);
            let mut segment = Segment::default();
            let request_bytes = u64::from(self.store.0.config.scan_request_bytes);
            let max_run_bytes =
                (self.budget.get_free_bytes() / MAX_RUN_SHARE_DIVISOR).clamp(request_bytes / 4, request_bytes);
            while let Some(entry) = self.cursors.first_entry().filter(|entry| *entry.key() <= last_page) {
                let mut cursor = entry.remove();
                cursor.request_pages(last_page, max_run_bytes, &self.selection, &mut segment);
                // A finished pack is dropped, which releases its last run.
                self.cursors.extend(cursor.pages.min().map(|next_page| (next_page, cursor)));
            }
            segment.size_bytes += self.unplanned_pages.remove_range(..=last_page) * PLANNED_PAGE_BYTES;
            segment.budget = self.budget.try_reserve_requests(segment.size_bytes);
            self.requested_bytes += segment.size_bytes;
            self.segments.push_back(segment);
        }
    }
}

impl PackCursor {
    /// Adds the pack's pages up to `last_page` to `segment`, and starts the runs that they need.
    fn request_pages(&mut self, last_page: u32, max_run_bytes: u64, selection: &PageSelection, segment: &mut Segment) {
        let positions: Vec<_> = self.locate_pages(0).take_while(|(number, _)| number.0 <= last_page).collect();
        let mut positions = &positions[..];
        while let Some(&(number, PagePosition { block_index, .. })) = positions.first() {
            let current = self.run.take().filter(|run| run.blocks.contains(&block_index));
            let run = current.unwrap_or_else(|| {
                let run = self.start_run(number, block_index, max_run_bytes, selection);
                let range = self.index.get_byte_range(run.blocks.clone());
                segment.size_bytes += range.end - range.start;
                run
            });
            let count = positions.partition_point(|(_, position)| position.block_index < run.blocks.end);
            segment.runs.push((run.clone(), positions[..count].to_vec()));
            positions = &positions[count..];
            self.run = Some(run);
        }
        self.pages.remove_range(..=last_page);
    }

    fn start_run(&self, first_page: PageNumber, first_block: u32, max_bytes: u64, selection: &PageSelection) -> Run {
        let PageSelection { priority, bypass_caches, fill_caches, .. } = *selection;
        let mut blocks = first_block..first_block + 1;
        for (_, PagePosition { block_index, .. }) in self.locate_pages(first_page.0) {
            let bytes = self.index.get_byte_range(first_block..block_index + 1);
            if block_index > blocks.end + MAX_GAP_BLOCKS
                || block_index - first_block >= MAX_RUN_BLOCKS
                || bytes.end - bytes.start > max_bytes
            {
                break;
            }
            blocks.end = block_index + 1;
        }
        let (pack, index, range) = (self.pack.clone(), self.index.clone(), blocks.clone());
        let read = spawn_cancellable(async move {
            let blocks = match bypass_caches {
                true => pack.read_durable_blocks(&index, range, priority).await,
                false if fill_caches => pack.fetch_blocks(&index, range, priority).await,
                false => pack.read_blocks(&index, range, priority).await,
            };
            blocks.map(Arc::from)
        });
        Run { blocks, read: read.shared() }
    }

    fn locate_pages(&self, first_page: u32) -> impl Iterator<Item = (PageNumber, PagePosition)> {
        let locate = |number| (number, self.index.locate_page(number).expect("a cursor's pages are in its pack"));
        self.pages.range(first_page..).map(PageNumber).map(locate)
    }
}
