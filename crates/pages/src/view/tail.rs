//! The pages that the commits after a manifest changed, as a persistent map: a clone is a snapshot, and an update
//! copies only the nodes that a snapshot still shares.
//!
//! A session's next step mostly uses the pages of its last one, long after they have left the CPU's caches. So those are in
//! flat arrays in front of the map and of the packs, from where they can all be prefetched at once.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdMap;
use quirelog_format::{
    Checksum, CommitRecord, DatabaseState, FormatError, Lsn, Page, PageDelta, PageNumber, SessionUid, apply_deltas,
    split_deltas,
};

use super::page_slots::PageSlots;
use crate::read::PackStore;

/// What a page's entry in a map occupies.
const ENTRY_BYTES: u64 = 2 * size_of::<TailPage>() as u64;

#[derive(Clone, Default)]
pub(crate) struct Tail {
    /// The pages that were written last.
    recent_pages: PageSlots<TailPage>,
    /// The others.
    older_pages: OrdMap<PageNumber, TailPage>,
    /// A cache of upper pages at their current version, each with the LSN at which it was added. None is in `recent_pages`.
    upper_pages: PageSlots<(Page, Lsn)>,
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
        page_bytes + ENTRY_BYTES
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
        Self { older_pages: pages, memory_bytes: page_bytes + delta_bytes, ..Self::default() }
    }

    pub fn get_version(&self, number: PageNumber) -> Option<&PageVersion> {
        self.find_page(number).map(|page| &page.version)
    }

    fn find_page(&self, number: PageNumber) -> Option<&TailPage> {
        self.recent_pages.get_value(number).or_else(|| self.older_pages.get(&number))
    }

    /// The page need not be one that the tail has changed.
    pub fn get_upper_page(&self, number: PageNumber) -> Option<&Page> {
        self.upper_pages.get_value(number).map(|(page, _)| page)
    }

    /// Returns the current version of a page if that needs neither the packs nor a delta.
    pub fn borrow_page(&self, number: PageNumber) -> Option<&Page> {
        self.get_upper_page(number).or_else(|| match self.get_version(number)? {
            PageVersion::Ready(page) => Some(page),
            PageVersion::Lazy(_) => None,
        })
    }

    /// Overlaps the CPU cache misses that the step after the one at `lsn` would take one after another.
    pub fn prefetch_pages(&self, lsn: Lsn) {
        self.upper_pages.iterate_entries().for_each(|(_, (page, _))| page.prefetch());
        for (_, entry) in self.recent_pages.iterate_entries() {
            // Page 1 and the interior pages are read more often than they are written.
            if let PageVersion::Ready(page) = &entry.version {
                if entry.lsn == lsn { page.prefetch() } else { page.prefetch_header() }
            }
        }
    }

    /// In ascending page order.
    pub fn iterate_pages(&self) -> impl Iterator<Item = (PageNumber, &TailPage)> {
        let mut recent_pages: Vec<_> = self.recent_pages.iterate_entries().collect();
        recent_pages.sort_unstable_by_key(|(number, _)| Reverse(*number));
        let mut older_pages = self.older_pages.iter().map(|(number, page)| (*number, page)).peekable();
        std::iter::from_fn(move || {
            let is_next =
                |(number, _): &mut (PageNumber, _)| older_pages.peek().is_none_or(|(other, _)| *number < *other);
            recent_pages.pop_if(is_next).or_else(|| older_pages.next())
        })
    }

    pub fn page_count(&self) -> u64 {
        (self.recent_pages.iterate_entries().len() + self.older_pages.len()) as u64
    }

    pub fn count_lazy_pages(&self) -> u64 {
        self.older_pages.values().filter(|page| matches!(page.version, PageVersion::Lazy(_))).count() as u64
    }

    pub fn memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    /// `pages` are the versions at `lsn`, which is that of the tail's last commit.
    pub fn add_upper_pages(&mut self, pages: Vec<Page>, lsn: Lsn) {
        for page in pages {
            let number = page.number();
            if self.recent_pages.get_value(number).is_none() && self.get_upper_page(number).is_none() {
                self.memory_bytes += page.get_memory_bytes() + ENTRY_BYTES;
                if let Some((_, (evicted, _))) = self.upper_pages.insert_value(number, (page, lsn), |(_, lsn)| lsn.0) {
                    self.memory_bytes -= evicted.get_memory_bytes() + ENTRY_BYTES;
                }
            }
        }
    }

    /// Records the commit that wrote `pages` and produced `state`.
    pub fn apply_commit(&mut self, state: &DatabaseState, pages: impl Iterator<Item = Page>) {
        for page in pages {
            let (number, version) = (page.number(), PageVersion::Ready(page));
            self.memory_bytes += version.get_memory_bytes();
            if let Some(entry) = self.recent_pages.get_value_mut(number) {
                self.memory_bytes -= entry.version.get_memory_bytes();
                *entry = TailPage { version, lsn: state.lsn, write_count: entry.write_count.saturating_add(1) };
                continue;
            }
            let write_count = self.remove_page(number).map_or(0, |page| page.write_count).saturating_add(1);
            let page = TailPage { version, lsn: state.lsn, write_count };
            self.older_pages.extend(self.recent_pages.insert_value(number, page, |page| page.lsn.0));
        }
        while let Some(number) = Some(self.find_max_number()).filter(|number| number.0 > state.page_count) {
            self.remove_page(number);
        }
    }

    fn find_max_number(&self) -> PageNumber {
        let number = self.recent_pages.find_max_number().max(self.upper_pages.find_max_number());
        self.older_pages.get_max().map_or(number, |(other, _)| number.max(*other))
    }

    fn remove_page(&mut self, number: PageNumber) -> Option<TailPage> {
        if let Some((page, _)) = self.upper_pages.remove_value(number) {
            self.memory_bytes -= page.get_memory_bytes() + ENTRY_BYTES;
        }
        let page = self.recent_pages.remove_value(number).or_else(|| self.older_pages.remove(&number))?;
        self.memory_bytes -= page.version.get_memory_bytes();
        Some(page)
    }

    /// Returns a tail without the other pages.
    pub fn retain_page(&self, number: PageNumber) -> Self {
        Self::from_pages(self.find_page(number).map(|page| (number, page.clone())).into_iter().collect(), 0)
    }

    /// Returns the tail that remains after a checkpoint or a staged commit at `lsn`. A checkpoint covers every record that was
    /// loaded, so no lazy page outlives the manifest that holds its base. A staged commit may have changed any upper page.
    pub fn retain_pages_after(&self, lsn: Lsn) -> Self {
        let pages = self.iterate_pages().filter(|(_, page)| page.lsn > lsn);
        let pages = pages.map(|(number, page)| (number, TailPage { write_count: 1, ..page.clone() }));
        Self::from_pages(pages.collect(), 0)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn tail_has_the_current_version_of_each_page_through_writes_truncations_and_checkpoints() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        // Each page with the LSN of its last write.
        let (mut tail, mut database, mut checkpoint_lsn) =
            (Tail::default(), BTreeMap::<PageNumber, (Page, u64)>::new(), 0);
        let mut cached_read_count = 0;
        for lsn in 1..5_000_u64 {
            let read_pages = database.values().filter(|_| random.random_bool(0.1)).map(|(page, _)| page.clone());
            tail.add_upper_pages(read_pages.collect(), Lsn(lsn - 1));
            let page_count =
                if random.random_bool(0.1) { random.random_range(1..60) } else { database.len().max(1) as u32 };
            database.retain(|number, _| number.0 <= page_count);
            let numbers = (1..=page_count).map(PageNumber);
            let pages: Vec<_> = numbers
                .filter(|number| !database.contains_key(number) || random.random_bool(0.1))
                .map(|number| Page::copy_from_slice(number, &lsn.to_le_bytes().repeat(64)))
                .collect();
            database.extend(pages.iter().map(|page| (page.number(), (page.clone(), lsn))));
            tail.apply_commit(&DatabaseState { lsn: Lsn(lsn), page_count, ..Default::default() }, pages.into_iter());
            if random.random_bool(0.02) {
                checkpoint_lsn = random.random_range(checkpoint_lsn..=lsn);
                tail = tail.retain_pages_after(Lsn(checkpoint_lsn));
            }

            let changed_pages = database.iter().filter(|(_, (_, lsn))| *lsn > checkpoint_lsn);
            let expected_numbers: Vec<_> = changed_pages.map(|(number, _)| *number).collect();
            assert_eq!(Vec::from_iter(tail.iterate_pages().map(|(number, _)| number)), expected_numbers);
            assert_eq!(tail.page_count(), expected_numbers.len() as u64);
            for number in (1..60).map(PageNumber) {
                let is_changed = expected_numbers.contains(&number);
                assert_eq!(tail.get_version(number).is_some(), is_changed);
                if is_changed || tail.borrow_page(number).is_some() {
                    assert_eq!(tail.borrow_page(number), database.get(&number).map(|(page, _)| page));
                    cached_read_count += usize::from(!is_changed);
                }
            }
            let entry_count = tail.page_count() + tail.upper_pages.iterate_entries().len() as u64;
            assert_eq!(tail.memory_bytes(), entry_count * (512 + ENTRY_BYTES));
        }
        assert!(cached_read_count > 1_000, "{cached_read_count} reads found an unchanged page");
    }
}
