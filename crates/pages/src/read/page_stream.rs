//! An ordered stream of pages, for merges, export and verification. By default it fills no cache.

use std::ops::RangeInclusive;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use quirelog_format::{PackId, Page};
use roaring::RoaringBitmap;

use super::read_ahead::{ReadAhead, StoredPage};
use super::{PackError, PackSet};
use crate::bulk::Priority;

const MAX_CONCURRENT_DECODES: usize = 4;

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

impl PackSet {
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

    fn build_stream(
        &self,
        selection: PageSelection,
        filter: Option<RoaringBitmap>,
    ) -> BoxStream<'static, Result<Page, PackError>> {
        self.stream_segments(selection, filter).map_ok(|pages| stream::iter(pages).map(Ok)).try_flatten().boxed()
    }

    /// Yields the same pages in segments, which are decompressed in parallel ahead of the consumer.
    pub(super) fn stream_segments(
        &self,
        selection: PageSelection,
        filter: Option<RoaringBitmap>,
    ) -> BoxStream<'static, Result<Vec<Page>, PackError>> {
        let (set, store) = (self.clone(), self.0.store.clone());
        let segments = async move {
            let read_ahead = ReadAhead::start(&set, &selection, filter).await?;
            Ok::<_, PackError>(stream::try_unfold(read_ahead, |mut read_ahead| async move {
                Ok(read_ahead.read_next_segment().await?.map(|segment| (segment, read_ahead)))
            }))
        };
        // `buffered` keeps an error behind the pages before it, which `try_buffered` would not.
        let decoded = segments.try_flatten_stream().map(move |segment| {
            store.start_computation(move || segment?.iter().map(StoredPage::decode).collect::<Result<Vec<_>, _>>())
        });
        let until_error =
            stream::try_unfold(decoded.buffered(MAX_CONCURRENT_DECODES).boxed(), |mut decoded| async move {
                Ok(decoded.try_next().await?.map(|pages| (pages, decoded)))
            });
        until_error.fuse().boxed()
    }
}
