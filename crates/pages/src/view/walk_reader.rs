//! Reads the pages of a B-tree walk ahead of it, in batches that grow for as long as the walk goes on.
//!
//! A batch is read in file order, so its pages share blocks and requests. The next batch is in flight while one is
//! consumed. The memory of both counts against the process's read-ahead budget.

use quirelog_format::{Page, PageNumber, PageSource};
use roaring::RoaringBitmap;

use super::walk_detector::WalkPlan;
use crate::bulk::Priority;
use crate::read::{BatchRead, PageBatch};
use crate::{Result, View};

/// Small, because two random lookups in adjacent leaves also look like a walk.
const FIRST_BATCH_PAGE_COUNT: usize = 8;
const GROWTH_FACTOR: usize = 4;
/// The size of a batch when the read-ahead budget is used up.
const MIN_BATCH_BYTES: usize = 256 << 10;
pub(super) const MAX_BATCH_BYTES: usize = 32 << 20;
/// A low estimate for interior pages, so that one round trip finds enough children.
const ASSUMED_CHILD_COUNT: usize = 32;

pub(super) struct WalkReader {
    view: View,
    plan: WalkPlan,
    batch_page_count: usize,
    current_batch: Option<PageBatch>,
    next_batch: Option<(RoaringBitmap, BatchRead)>,
    /// Whether the walk has gone on for long enough to read ahead by a whole batch.
    is_confirmed: bool,
}

impl WalkReader {
    pub fn new(view: View, plan: WalkPlan) -> Self {
        let batch_page_count = FIRST_BATCH_PAGE_COUNT;
        Self { view, plan, batch_page_count, current_batch: None, next_batch: None, is_confirmed: false }
    }

    /// Returns the manifest's version of the page, if it is in the current batch.
    pub fn find_buffered_page(&self, number: PageNumber) -> Option<Page> {
        self.current_batch.as_ref()?.find_page(number).cloned()
    }

    /// Whether the walk has reached the next batch if it reads page `number`.
    pub fn is_in_next_batch(&self, number: PageNumber) -> bool {
        match &self.next_batch {
            Some((numbers, _)) => numbers.contains(number.0),
            None => self.plan.levels[0].front() == Some(&number),
        }
    }

    /// Waits for the next batch and makes it the current one.
    pub async fn advance_batch(&mut self, max_batch_bytes: usize) -> Result<()> {
        self.current_batch = None;
        let batch = match self.next_batch.take() {
            Some(batch) => Some(batch),
            None => self.start_batch(max_batch_bytes).await?,
        };
        if std::mem::replace(&mut self.is_confirmed, true) {
            self.next_batch = self.start_batch(max_batch_bytes).await?;
        }
        if let Some((_, read)) = batch {
            self.current_batch = Some(self.view.check_read(read.await).await?);
        }
        Ok(())
    }

    /// Returns `None` at the end of the B-tree.
    async fn start_batch(&mut self, max_batch_bytes: usize) -> Result<Option<(RoaringBitmap, BatchRead)>> {
        let page_size = self.view.state().page_size as usize;
        let page_count = self.batch_page_count.min(max_batch_bytes.div_ceil(page_size));
        self.extend_plan(page_count).await?;
        let known_pages = self.plan.levels[0].make_contiguous();
        if known_pages.is_empty() {
            return Ok(None);
        }
        let numbers = &known_pages[..page_count.min(known_pages.len())];
        let (page_count, read) = self.view.0.packs.start_batch_read(numbers, MIN_BATCH_BYTES.div_ceil(page_size));
        self.batch_page_count = (GROWTH_FACTOR * page_count).max(self.batch_page_count);
        Ok(Some((self.plan.levels[0].drain(..page_count).map(|number| number.0).collect(), read)))
    }

    /// Reads interior pages, one level per round trip, to list about `page_count` pages of the walk.
    async fn extend_plan(&mut self, page_count: usize) -> Result<()> {
        let mut parent_counts = Vec::new();
        for level in &self.plan.levels[..self.plan.levels.len() - 1] {
            let needed_count = parent_counts.last().copied().unwrap_or(page_count);
            parent_counts.push(needed_count.saturating_sub(level.len()).div_ceil(ASSUMED_CHILD_COUNT));
        }
        let valid_numbers = 1..=self.view.state().page_count;
        for (level, parent_count) in parent_counts.into_iter().enumerate().rev() {
            let parents = &mut self.plan.levels[level + 1];
            let parents = parents.drain(..parent_count.min(parents.len()));
            let numbers: Vec<_> = parents.filter(|number| valid_numbers.contains(&number.0)).collect();
            for parent in self.view.load_pages(&numbers, Priority::Demand).await? {
                self.plan.add_children(level, &parent);
            }
        }
        Ok(())
    }
}
