//! Writes ascending pages as packs of one tier, starting a new pack at that tier's size limit.
//!
//! The writers decode every block and index that they encode and compare it with the input, so a finished pack has
//! been checked against the pages that went in. A page that is copied as stored is compared in that form.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use quirelog_format::{PackId, PackInfo, PackOptions, PackWriter, Page, StoredPage, Tier};

use super::plan::TailStatus;
use super::reserve_pack;
use crate::pack_references::PackReference;
use crate::read::BulkPackWriter;
use crate::session::PageSession;
use crate::task::{TaskHandle, spawn_cancellable};
use crate::{Error, Result};

/// Bytes compressed between two yields to the runtime, which is under 0.2 ms of CPU.
const HOT_SLICE_BYTES: u32 = 64 << 10;
/// Other threads compress a bulk pack. Each yield waits for a busy worker's whole queue, so it yields less often.
const BULK_SLICE_BYTES: u32 = 512 << 10;
/// Upper bounds on the index bytes of a pack, and on the index bytes and compression overhead of one page.
const PACK_OVERHEAD_BYTES: u64 = 128;
const PAGE_OVERHEAD_BYTES: u64 = 32;
const MAX_FINISHING_PACK_COUNT: usize = 3;

/// A pack that no manifest names yet. Dropping it gives up its reservation.
pub(crate) struct BuiltPack {
    pub info: PackInfo,
    /// The hot blob.
    pub blob: Bytes,
    /// `None` for a hot pack that may travel in the edit.
    pub hold: Option<Arc<PackReference>>,
    pub is_staged: bool,
    /// Pages to cache once the pack has its id.
    pub cached_pages: Vec<Page>,
}

impl BuiltPack {
    pub fn new(info: PackInfo, blob: Bytes, hold: Option<Arc<PackReference>>) -> Self {
        Self { info, blob, hold, is_staged: false, cached_pages: Vec::new() }
    }
}

enum Writer {
    Hot { writer: PackWriter, cached_pages: Vec<Page> },
    Bulk { writer: Box<BulkPackWriter>, hold: Arc<PackReference> },
}

pub(crate) struct PackBuilder<'a> {
    session: &'a PageSession,
    tier: Tier,
    page_size: u32,
    hot_options: PackOptions,
    writer: Option<Writer>,
    /// The previous bulk packs, whose uploads complete while the next one is compressed.
    finishing_packs: VecDeque<TaskHandle<BuiltPack, Error>>,
    packs: Vec<BuiltPack>,
    page_count: u32,
    is_background: bool,
}

impl<'a> PackBuilder<'a> {
    pub fn new(session: &'a PageSession, tier: Tier, page_size: u32) -> Self {
        Self {
            session,
            tier,
            page_size,
            hot_options: PackOptions::HOT,
            writer: None,
            finishing_packs: VecDeque::new(),
            packs: Vec::new(),
            page_count: 0,
            is_background: false,
        }
    }

    pub fn with_hot_options(self, hot_options: PackOptions) -> Self {
        Self { hot_options, ..self }
    }

    /// For packs that no request waits for. They get few threads, unless steps would soon wait for a shorter tail.
    pub fn into_background(self) -> Self {
        Self { is_background: true, ..self }
    }

    pub async fn add_page(&mut self, page: Page, should_cache: bool) -> Result<()> {
        match self.open_writer().await? {
            Writer::Hot { writer, cached_pages } => {
                writer.add_page(&page)?;
                cached_pages.extend(should_cache.then_some(page));
            }
            Writer::Bulk { writer, .. } => {
                if should_cache {
                    writer.cache_page(page.clone());
                }
                writer.add_page(page).await?;
            }
        }
        self.finish_page().await
    }

    /// As `add_page`, but a bulk pack copies the compressed bytes. `cached_page` is the same page, if it is in use.
    pub async fn add_stored_page(&mut self, page: StoredPage, cached_page: Option<Page>) -> Result<()> {
        let Writer::Bulk { writer, .. } = self.open_writer().await? else {
            return self.add_page(page.decode()?, cached_page.is_some()).await;
        };
        cached_page.into_iter().for_each(|page| writer.cache_page(page));
        writer.add_stored_page(page).await?;
        self.finish_page().await
    }

    async fn open_writer(&mut self) -> Result<&mut Writer> {
        Ok(match &mut self.writer {
            Some(writer) => writer,
            empty => empty.insert(create_writer(self.session, self.tier, self.page_size, self.hot_options).await?),
        })
    }

    async fn finish_page(&mut self) -> Result<()> {
        let services = &self.session.services;
        let page_size = u64::from(self.page_size);
        let is_full = self.writer.as_ref().is_some_and(|writer| match writer {
            Writer::Hot { writer, .. } => {
                let overhead_bytes = PACK_OVERHEAD_BYTES + u64::from(writer.page_count() + 1) * PAGE_OVERHEAD_BYTES;
                writer.size_bytes() + page_size + page_size / 8 + overhead_bytes
                    > services.config.get_max_hot_pack_bytes() as u64
            }
            Writer::Bulk { writer, .. } => {
                u64::from(writer.page_count() + 1) * page_size > services.config.max_bulk_pack_bytes
            }
        });
        if is_full {
            self.finish_pack().await?;
        }
        self.page_count += 1;
        let slice_bytes = if self.tier == Tier::Hot { HOT_SLICE_BYTES } else { BULK_SLICE_BYTES };
        if self.page_count.is_multiple_of((slice_bytes / self.page_size).max(1)) {
            let tail_status = {
                let state = self.session.state.lock();
                state.check_not_lost()?;
                state.maintenance.tail_status
            };
            if let Some(Writer::Bulk { writer, .. }) = &mut self.writer {
                writer.set_background(self.is_background && tail_status < TailStatus::Overdue);
            }
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Packs `pages`, which are in ascending order and in use, so they enter the cache.
    pub async fn pack_pages(mut self, pages: Vec<Page>) -> Result<Vec<BuiltPack>> {
        for page in pages {
            self.add_page(page, true).await?;
        }
        self.finish().await
    }

    pub async fn finish(mut self) -> Result<Vec<BuiltPack>> {
        self.finish_pack().await?;
        self.wait_for_uploads(0).await?;
        let packed_count: u32 = self.packs.iter().map(|pack| pack.info.page_count).sum();
        if packed_count != self.page_count {
            return Err(Error::Internal(format!("packs hold {packed_count} pages, expected {}", self.page_count)));
        }
        Ok(self.packs)
    }

    async fn finish_pack(&mut self) -> Result<()> {
        match self.writer.take() {
            None => {}
            Some(Writer::Hot { writer, cached_pages }) => {
                let pack = writer.finish(PackId::default(), Tier::Hot)?;
                self.add_pack(BuiltPack { cached_pages, ..BuiltPack::new(pack.info, pack.bytes, None) }, "hot");
            }
            Some(Writer::Bulk { writer, hold }) => {
                self.wait_for_uploads(MAX_FINISHING_PACK_COUNT - 1).await?;
                let (tier, pack_store) = (self.tier, self.session.services.pack_store.clone());
                self.finishing_packs.push_back(spawn_cancellable(async move {
                    let (info, mut blob) = writer.finish().await?;
                    if tier == Tier::Cold {
                        pack_store.0.cold_indexes.insert_index(&info, &std::mem::take(&mut blob));
                    }
                    Ok(BuiltPack::new(PackInfo { tier, ..info }, blob, Some(hold)))
                }));
            }
        }
        Ok(())
    }

    async fn wait_for_uploads(&mut self, max_remaining: usize) -> Result<()> {
        while self.finishing_packs.len() > max_remaining
            && let Some(pack) = self.finishing_packs.pop_front()
        {
            self.add_pack(pack.await?, "bulk");
        }
        Ok(())
    }

    fn add_pack(&mut self, pack: BuiltPack, tier_label: &'static str) {
        metrics::counter!("quirelog_pack_bytes_written_total", "tier" => tier_label).increment(pack.info.size_bytes);
        self.packs.push(pack);
    }
}

async fn create_writer(session: &PageSession, tier: Tier, page_size: u32, hot_options: PackOptions) -> Result<Writer> {
    Ok(match tier {
        Tier::Hot => Writer::Hot { writer: PackWriter::new(page_size, hot_options), cached_pages: Vec::new() },
        Tier::Bulk | Tier::Cold => {
            let hold = reserve_pack(session).await?;
            quirelog_faults::reach("upload.reserved");
            let writer = session.services.pack_store.create_bulk_pack(session.ownership.uid, hold.id, page_size);
            let packs = session.state.lock().snapshot.as_ref().map(|snapshot| snapshot.packs.clone());
            // An idle session takes only free room in the disk cache.
            let packs = packs.filter(|_| tier == Tier::Bulk);
            Writer::Bulk { writer: Box::new(writer.inherit_use_counts(packs)), hold }
        }
    })
}
