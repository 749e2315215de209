//! An ordered stream of pages, for merges, export and verification. By default it fills no cache.

use std::future::ready;
use std::ops::RangeInclusive;

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use quirelog_format::{PackId, Page, PageNumber, StoredPage};
use roaring::RoaringBitmap;

use super::read_ahead::{PageBatch, ReadAhead, WindowPolicy};
use super::read_ahead_budget::ReadAheadBudget;
use super::{PackError, PackSet};
use crate::bulk::Priority;
use crate::task::{TaskHandle, spawn_cancellable};

const MAX_CONCURRENT_DECODES: usize = 4;
/// Handing fewer pages to another thread costs more than decompressing them.
const MAX_INLINE_DECODE_PAGE_COUNT: usize = 32;
/// A short walk is likely to be repeated, so its blocks enter the memory cache. A long one would only evict others.
const MAX_CACHED_BATCH_PAGE_COUNT: usize = 128;

#[derive(Clone, Debug)]
pub struct PageSelection {
    /// The packs to read, in any order, or `None` for all. A page comes from the newest of them that holds it.
    pub packs: Option<Vec<PackId>>,
    pub pages: RangeInclusive<u32>,
    pub priority: Priority,
    /// Whether to read indexes and blocks from the durable tiers even if they are cached.
    pub bypass_caches: bool,
    /// Whether the blocks that are read enter the caches, for a consumer that will read them again.
    pub fill_caches: bool,
}

/// A read of known pages that runs in the background.
pub(crate) type BatchRead = TaskHandle<PageBatch>;

impl PackSet {
    /// Starts reading a prefix of `numbers` into memory, in file order and so with as few requests as possible.
    /// Returns the length of the prefix: as much as the read-ahead budget allows, and at least `min_page_count`.
    pub(crate) fn start_batch_read(&self, numbers: &[PageNumber], min_page_count: usize) -> (usize, BatchRead) {
        let (budget, page_size) = (ReadAheadBudget::new(self), u64::from(self.manifest().state.page_size));
        let mut page_count = numbers.len();
        let budget = loop {
            match budget.try_reserve_pages(page_count as u64 * page_size) {
                Some(permit) => break Some(permit),
                None if page_count <= min_page_count => break None,
                None => page_count = (page_count / 2).max(min_page_count),
            }
        };
        let filter = numbers[..page_count].iter().map(|number| number.0).collect();
        let (pages, priority) = (1..=self.manifest().state.page_count, Priority::Scan);
        let fill_caches = page_count <= MAX_CACHED_BATCH_PAGE_COUNT;
        let selection = PageSelection { packs: None, pages, priority, bypass_caches: false, fill_caches };
        let batches = self.stream_batches(selection, Some(filter), WindowPolicy::Fixed);
        let read =
            async move { Ok(PageBatch { pages: batches.map_ok(|batch| batch.pages).try_concat().await?, budget }) };
        (page_count, spawn_cancellable(read))
    }

    /// Yields the selected pages in ascending order, skipping those that no selected pack holds. It ends at the
    /// first error. Dropping it cancels its requests.
    pub fn stream_pages(&self, selection: PageSelection) -> BoxStream<'static, Result<Page, PackError>> {
        self.build_stream(selection, None)
    }

    /// As `stream_pages`, but only for the page numbers in `filter`.
    pub fn stream_filtered_pages(
        &self,
        selection: PageSelection,
        filter: RoaringBitmap,
    ) -> BoxStream<'static, Result<Page, PackError>> {
        self.build_stream(selection, Some(filter))
    }

    /// As `stream_filtered_pages`, but the pages stay compressed.
    pub(crate) fn stream_stored_pages(
        &self,
        selection: PageSelection,
        filter: RoaringBitmap,
    ) -> BoxStream<'static, Result<StoredPage, PackError>> {
        flatten_batches(self.stream_stored_batches(selection, Some(filter), WindowPolicy::SlowStart))
    }

    fn build_stream(
        &self,
        selection: PageSelection,
        filter: Option<RoaringBitmap>,
    ) -> BoxStream<'static, Result<Page, PackError>> {
        flatten_batches(self.stream_batches(selection, filter, WindowPolicy::SlowStart))
    }

    fn stream_stored_batches(
        &self,
        selection: PageSelection,
        filter: Option<RoaringBitmap>,
        window_policy: WindowPolicy,
    ) -> BoxStream<'static, Result<PageBatch<StoredPage>, PackError>> {
        let set = self.clone();
        let batches = async move {
            let read_ahead = ReadAhead::start(&set, &selection, filter, window_policy).await?;
            Ok::<_, PackError>(stream::try_unfold(read_ahead, |mut read_ahead| async move {
                Ok(read_ahead.read_next_batch().await?.map(|batch| (batch, read_ahead)))
            }))
        };
        batches.try_flatten_stream().boxed()
    }

    /// Yields the same pages in batches, which are decompressed in parallel ahead of the consumer.
    pub(super) fn stream_batches(
        &self,
        selection: PageSelection,
        filter: Option<RoaringBitmap>,
        window_policy: WindowPolicy,
    ) -> BoxStream<'static, Result<PageBatch, PackError>> {
        let (batches, store) = (self.stream_stored_batches(selection, filter, window_policy), self.0.store.clone());
        // `buffered` keeps an error behind the pages before it, which `try_buffered` would not.
        let decoded = batches.map(move |batch| match batch {
            Ok(batch) if batch.pages.len() > MAX_INLINE_DECODE_PAGE_COUNT => store.start_computation(|| batch.decode()),
            _ => ready(batch.and_then(PageBatch::decode)).boxed(),
        });
        let until_error =
            stream::try_unfold(decoded.buffered(MAX_CONCURRENT_DECODES).boxed(), |mut decoded| async move {
                Ok(decoded.try_next().await?.map(|batch| (batch, decoded)))
            });
        until_error.fuse().boxed()
    }
}

fn flatten_batches<P: Send + 'static>(
    batches: BoxStream<'static, Result<PageBatch<P>, PackError>>,
) -> BoxStream<'static, Result<P, PackError>> {
    let flatten_batch = |PageBatch { pages, budget }| {
        stream::iter(pages).map(move |page| {
            let _budget = &budget;
            Ok(page)
        })
    };
    batches.map_ok(flatten_batch).try_flatten().boxed()
}
