//! The pages that the commits after a manifest changed, as a persistent map: a clone is a snapshot, and an update
//! copies only the nodes that a snapshot still shares.

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdMap;
use quirelog_format::{
    Checksum, CommitRecord, DatabaseState, FormatError, Lsn, Page, PageDelta, PageNumber, SessionUid, apply_deltas,
    split_deltas,
};

use crate::read::PackStore;

/// A step on a database with a longer tail reads too small a share of it.
const MAX_PREFETCHED_PAGE_COUNT: usize = 16;

#[derive(Clone, Default)]
pub(crate) struct Tail {
    pages: OrdMap<PageNumber, TailPage>,
    /// The sum of the pages' `get_memory_bytes`, plus the deltas that lazy pages were loaded from.
    memory_bytes: u64,
}

#[derive(Clone)]
pub(crate) struct TailPage {
    pub version: PageVersion,
    /// The last commit that wrote the page.
    lsn: Lsn,
    pub write_count: u32,
}

#[derive(Clone)]
pub(crate) enum PageVersion {
    Ready(Page),
    Lazy(Arc<LazyPage>),
}

/// A page of a loaded tail. Its deltas are applied on use, since their base may be in bulk storage. The result is kept
/// in the page cache, so a loaded tail occupies no more than its records.
pub(crate) struct LazyPage {
    /// Not empty. Only the first can be independent of the version before it.
    deltas: Vec<PageDelta>,
    uid: SessionUid,
    store: PackStore,
}

impl LazyPage {
    fn get_hash(&self) -> Checksum {
        self.deltas[self.deltas.len() - 1].hash()
    }
}

impl Drop for LazyPage {
    fn drop(&mut self) {
        self.store.0.memory.remove_tail_page(self.uid, self.get_hash());
    }
}

impl PageVersion {
    /// Includes the entry in the map. The deltas of a lazy page are counted with their records.
    fn get_memory_bytes(&self) -> u64 {
        let page_bytes = if let Self::Ready(page) = self { page.get_memory_bytes() } else { 0 };
        page_bytes + 2 * size_of::<TailPage>() as u64
    }

    /// Returns the page, or `None` if that takes the manifest's version of it and `get_base` does not have that.
    pub fn resolve_page(&self, get_base: impl FnOnce() -> Option<Page>) -> Result<Option<Page>, FormatError> {
        let deltas = match self {
            Self::Ready(page) => return Ok(Some(page.clone())),
            Self::Lazy(lazy) => &lazy.deltas,
        };
        let needs_base = deltas[0].needs_base();
        let base = needs_base.then(get_base).flatten();
        (!needs_base || base.is_some()).then(|| apply_deltas(base.as_ref(), deltas)).transpose()
    }

    /// As `resolve_page`, through the page cache.
    pub fn resolve_cached_page(&self, get_base: impl FnOnce() -> Option<Page>) -> Result<Option<Page>, FormatError> {
        let Self::Lazy(lazy) = self else { return self.resolve_page(get_base) };
        let cache = &lazy.store.0.memory;
        if let Some(page) = cache.get_tail_page(lazy.uid, lazy.get_hash()) {
            return Ok(Some(page));
        }
        Ok(self.resolve_page(get_base)?.inspect(|page| cache.insert_tail_page(lazy.uid, page.clone())))
    }
}

impl Tail {
    pub fn from_records(records: &[CommitRecord], uid: SessionUid, store: &PackStore) -> Result<Self, FormatError> {
        let mut chains: BTreeMap<PageNumber, (Vec<PageDelta>, Lsn)> = BTreeMap::new();
        let mut delta_bytes = 0;
        for record in records {
            let deltas = split_deltas(&record.deltas, record.state.page_size)?;
            delta_bytes += (record.deltas.len() + size_of_val(&deltas[..])) as u64;
            for delta in deltas {
                let (chain, lsn) = chains.entry(delta.number()).or_default();
                if !delta.needs_base() {
                    chain.clear();
                }
                chain.push(delta);
                *lsn = record.state.lsn;
            }
            while let Some(entry) = chains.last_entry().filter(|entry| entry.key().0 > record.state.page_count) {
                entry.remove();
            }
        }
        let pages = chains.into_iter().map(|(number, (deltas, lsn))| {
            let write_count = deltas.len() as u32;
            let version = PageVersion::Lazy(Arc::new(LazyPage { deltas, uid, store: store.clone() }));
            (number, TailPage { version, lsn, write_count })
        });
        Ok(Self::from_pages(pages.collect(), delta_bytes))
    }

    fn from_pages(pages: OrdMap<PageNumber, TailPage>, delta_bytes: u64) -> Self {
        let page_bytes: u64 = pages.values().map(|page| page.version.get_memory_bytes()).sum();
        Self { pages, memory_bytes: page_bytes + delta_bytes }
    }

    pub fn get_version(&self, number: PageNumber) -> Option<&PageVersion> {
        self.pages.get(&number).map(|page| &page.version)
    }

    /// Overlaps the CPU cache misses that a step on a small database would take one after another.
    pub fn prefetch_pages(&self) {
        if self.pages.len() <= MAX_PREFETCHED_PAGE_COUNT {
            for page in self.pages.values() {
                if let PageVersion::Ready(page) = &page.version {
                    page.prefetch();
                }
            }
        }
    }

    /// In ascending page order.
    pub fn iterate_pages(&self) -> impl Iterator<Item = (PageNumber, &TailPage)> {
        self.pages.iter().map(|(number, page)| (*number, page))
    }

    pub fn page_count(&self) -> u64 {
        self.pages.len() as u64
    }

    pub fn count_lazy_pages(&self) -> u64 {
        self.pages.values().filter(|page| matches!(page.version, PageVersion::Lazy(_))).count() as u64
    }

    pub fn memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    /// Records the commit that wrote `pages` and produced `state`.
    pub fn apply_commit(&mut self, state: &DatabaseState, pages: impl Iterator<Item = Page>) {
        for page in pages {
            let (number, version) = (page.number(), PageVersion::Ready(page));
            self.memory_bytes += version.get_memory_bytes();
            if let Some(entry) = self.pages.get_mut(&number) {
                self.memory_bytes -= entry.version.get_memory_bytes();
                *entry = TailPage { version, lsn: state.lsn, write_count: entry.write_count.saturating_add(1) };
            } else {
                self.pages.insert(number, TailPage { version, lsn: state.lsn, write_count: 1 });
            }
        }
        while let Some(&(number, _)) = self.pages.get_max().filter(|(number, _)| number.0 > state.page_count) {
            self.memory_bytes -= self.pages.remove(&number).map_or(0, |page| page.version.get_memory_bytes());
        }
    }

    /// Returns a tail without the other pages.
    pub fn retain_page(&self, number: PageNumber) -> Self {
        Self::from_pages(self.pages.get(&number).map(|page| (number, page.clone())).into_iter().collect(), 0)
    }

    /// Returns the tail that remains after a checkpoint at `lsn`. A checkpoint covers every record that was loaded,
    /// so no lazy page outlives the manifest that holds its base.
    pub fn retain_pages_after(&self, lsn: Lsn) -> Self {
        let pages = self.pages.iter().filter(|(_, page)| page.lsn > lsn);
        let pages = pages.map(|(number, page)| (*number, TailPage { write_count: 1, ..page.clone() }));
        Self::from_pages(pages.collect(), 0)
    }
}
