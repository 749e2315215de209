//! Reads a set of pages in ascending order, ahead of their consumer.
//!
//! Each pack is read in runs of nearby blocks, one request per run, so no block is requested twice however the packs
//! interleave. The consumer takes segments of consecutive pages. The number of segments requested ahead grows by one
//! for each that is taken, and so doubles with every round trip. Blocks stay compressed until they are consumed.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{Shared, try_join_all};
use quirelog_format::{Block, PackIndex, Page, PageNumber, PagePosition};
use roaring::RoaringBitmap;
use tokio::sync::OwnedSemaphorePermit;

use super::pack::Pack;
use super::{PackError, PackSet, PackStore, PageSelection};
use crate::task::{TaskHandle, spawn_cancellable};

/// Number of segments that a scan starts with, and that it may hold even if the process's budget is used up.
const MIN_SEGMENT_COUNT: usize = 2;
/// A run reads through up to this many unneeded blocks instead of starting another request.
const MAX_GAP_BLOCKS: u32 = 4;
/// Bounds the work of planning one run when pages compress to almost nothing.
const MAX_RUN_BLOCKS: u32 = 256;
/// Bounds the number of segments in that case.
const MAX_COMPRESSION_RATIO: u64 = 8;

/// A page that has been read and verified, but not yet decompressed.
pub(super) struct StoredPage {
    pub number: PageNumber,
    block: Block,
    index_in_block: u32,
}

impl StoredPage {
    pub fn decode(&self) -> Result<Page, PackError> {
        Ok(self.block.read_page(self.number, self.index_in_block)?)
    }
}

#[derive(Clone)]
struct Run {
    blocks: Range<u32>,
    read: Shared<TaskHandle<Arc<[Block]>>>,
}

/// Consecutive pages, grouped by the run that holds them.
struct Segment {
    runs: Vec<(Run, Vec<(PageNumber, PagePosition)>)>,
    _budget: Option<OwnedSemaphorePermit>,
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
    selection: PageSelection,
    cursors: Vec<PackCursor>,
    /// The union of the cursors' pages.
    unplanned_pages: RoaringBitmap,
    pages_per_segment: u32,
    /// Estimated from the compression of the packs.
    stored_segment_bytes: u32,
    segments: VecDeque<Segment>,
    segment_limit: usize,
}

impl ReadAhead {
    /// Loads the indexes. `filter`, if given, narrows the selection's range to those pages.
    pub async fn start(
        set: &PackSet,
        selection: &PageSelection,
        filter: Option<RoaringBitmap>,
    ) -> Result<Self, PackError> {
        let PageSelection { packs: chosen, pages: range, priority, bypass_caches, .. } = selection;
        if let Some(absent) = chosen.iter().flatten().find(|id| set.0.packs.iter().all(|pack| pack.info.id != **id)) {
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

        let (mut cursors, mut unplanned_pages, mut page_size) = (Vec::new(), RoaringBitmap::new(), 1);
        let mut stored_bytes = 0;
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
            stored_bytes += pages.len() * (pack.info.size_bytes / u64::from(pack.info.page_count.max(1)));
            cursors.push(PackCursor { pack, index, pages, run: None });
        }
        let pages_per_segment = (set.0.store.0.config.scan_request_bytes / page_size).max(1);
        let stored_page_bytes =
            (stored_bytes / unplanned_pages.len().max(1)).max(u64::from(page_size).div_ceil(MAX_COMPRESSION_RATIO));
        Ok(Self {
            store: set.0.store.clone(),
            selection: selection.clone(),
            cursors,
            unplanned_pages,
            pages_per_segment,
            stored_segment_bytes: pages_per_segment * stored_page_bytes as u32,
            segments: VecDeque::new(),
            segment_limit: MIN_SEGMENT_COUNT,
        })
    }

    /// Returns the next pages, in ascending order and never none, or `None` at the end. Cancelling it loses nothing.
    pub async fn read_next_segment(&mut self) -> Result<Option<Vec<StoredPage>>, PackError> {
        self.request_segments();
        let Some(segment) = self.segments.front() else { return Ok(None) };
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
        self.segments.pop_front();
        let max_segment_count = self.store.0.config.scan_read_ahead_bytes / u64::from(self.stored_segment_bytes);
        self.segment_limit = (self.segment_limit + 1).min(max_segment_count as usize).max(MIN_SEGMENT_COUNT);
        Ok(Some(pages))
    }

    fn request_segments(&mut self) {
        while self.segments.len() < self.segment_limit {
            let unplanned = &self.unplanned_pages;
            let Some(last_page) = unplanned.select(self.pages_per_segment - 1).or(unplanned.max()) else { return };
            let budget = self.store.0.read_ahead_budget.clone().try_acquire_many_owned(self.stored_segment_bytes).ok();
            if budget.is_none() && self.segments.len() >= MIN_SEGMENT_COUNT {
                return;
            }
            let mut runs = Vec::new();
            for cursor in &mut self.cursors {
                cursor.request_pages(last_page, &self.selection, &mut runs);
            }
            self.unplanned_pages.remove_range(..=last_page);
            // This also releases the last run of each finished pack.
            self.cursors.retain(|cursor| !cursor.pages.is_empty());
            self.segments.push_back(Segment { runs, _budget: budget });
        }
    }
}

impl PackCursor {
    /// Adds the pack's pages up to `last_page` to `runs`, and starts the runs that they need.
    fn request_pages(
        &mut self,
        last_page: u32,
        selection: &PageSelection,
        runs: &mut Vec<(Run, Vec<(PageNumber, PagePosition)>)>,
    ) {
        let positions: Vec<_> = self.locate_pages(0).take_while(|(number, _)| number.0 <= last_page).collect();
        let mut positions = &positions[..];
        while let Some(&(number, PagePosition { block_index, .. })) = positions.first() {
            let current = self.run.take().filter(|run| run.blocks.contains(&block_index));
            let run = current.unwrap_or_else(|| self.start_run(number, block_index, selection));
            let count = positions.partition_point(|(_, position)| position.block_index < run.blocks.end);
            runs.push((run.clone(), positions[..count].to_vec()));
            positions = &positions[count..];
            self.run = Some(run);
        }
        self.pages.remove_range(..=last_page);
    }

    fn start_run(&self, first_page: PageNumber, first_block: u32, selection: &PageSelection) -> Run {
        let PageSelection { priority, bypass_caches, fill_caches, .. } = *selection;
        let max_bytes = u64::from(self.pack.store.0.config.scan_request_bytes);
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
