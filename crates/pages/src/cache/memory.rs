//! The memory cache: pages ready for SQLite, and the compressed blocks that they came from, in one byte budget.

use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use quirelog_format::{Block, Checksum, ChunkedBlock, PackIndex, Page, PageNumber, SessionUid};
use rustc_hash::FxBuildHasher;

use super::PackKey;

/// The cache's own slot and hash table entry, and the reference count of the bytes.
const ENTRY_OVERHEAD_BYTES: u64 = 160;
const TYPICAL_ENTRY_BYTES: u64 = 4096;
/// Blocks are kept in the size class of pages. The allocator cannot give one class the memory that random eviction
/// frees in another, so a mix of sizes occupied the sum of each size's peak. See journal/serving-memory.md.
const CHUNK_BYTES: usize = 4096;
/// The shard count follows the capacity, not the core count, so that a simulation evicts alike on every machine.
const MIN_SHARD_BYTES: u64 = 4 << 20;
const MAX_SHARD_COUNT: u64 = 256;
/// Share of entries that were read again. The rest is where a new entry waits for its first reuse.
const FREQUENT_SHARE: f64 = 0.75;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Key {
    Page(PackKey, PageNumber),
    Block(PackKey, u32),
    /// The result of the deltas of a loaded tail, by its hash.
    TailPage(SessionUid, Checksum),
}

#[derive(Clone)]
enum Entry {
    Page(Page),
    Block(ChunkedBlock),
}

#[derive(Clone)]
struct ByteWeighter;

impl Weighter<Key, Entry> for ByteWeighter {
    fn weight(&self, _: &Key, entry: &Entry) -> u64 {
        let size_bytes = match entry {
            Entry::Page(page) => page.get_memory_bytes(),
            Entry::Block(block) => block.size_bytes() as u64,
        };
        size_bytes + ENTRY_OVERHEAD_BYTES
    }
}

pub(crate) struct MemoryCache(Cache<Key, Entry, ByteWeighter, FxBuildHasher>);

impl MemoryCache {
    pub fn new(capacity_bytes: u64) -> Self {
        let options = OptionsBuilder::new()
            .weight_capacity(capacity_bytes)
            .estimated_items_capacity((capacity_bytes / TYPICAL_ENTRY_BYTES).max(1) as usize)
            .shards((capacity_bytes / MIN_SHARD_BYTES).clamp(1, MAX_SHARD_COUNT) as usize)
            .hot_allocation(FREQUENT_SHARE)
            .build()
            .expect("both capacities are set");
        Self(Cache::with_options(options, ByteWeighter, FxBuildHasher, DefaultLifecycle::default()))
    }

    pub fn size_bytes(&self) -> u64 {
        self.0.weight()
    }

    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.0.set_capacity(capacity_bytes);
    }

    pub fn get_tail_page(&self, uid: SessionUid, hash: Checksum) -> Option<Page> {
        let Entry::Page(page) = self.0.get(&Key::TailPage(uid, hash))? else { return None };
        Some(page)
    }

    pub fn insert_tail_page(&self, uid: SessionUid, page: Page) {
        self.0.insert(Key::TailPage(uid, page.hash()), Entry::Page(page));
    }

    pub fn remove_tail_page(&self, uid: SessionUid, hash: Checksum) {
        self.0.remove(&Key::TailPage(uid, hash));
    }

    pub fn get_page(&self, pack: PackKey, number: PageNumber) -> Option<Page> {
        let Entry::Page(page) = self.0.get(&Key::Page(pack, number))? else { return None };
        Some(page)
    }

    pub fn insert_page(&self, pack: PackKey, page: Page) {
        self.0.insert(Key::Page(pack, page.number()), Entry::Page(page));
    }

    pub fn get_block(&self, pack: PackKey, block_index: u32) -> Option<Block> {
        let Entry::Block(block) = self.0.get(&Key::Block(pack, block_index))? else { return None };
        Some(block.to_block())
    }

    /// Inserts copies of consecutive `blocks`: a slice of a larger buffer would hold more memory than it is charged.
    pub fn insert_blocks(&self, pack: PackKey, first_block_index: u32, blocks: &[Block]) {
        for (block_index, block) in (first_block_index..).zip(blocks) {
            self.0.insert(Key::Block(pack, block_index), Entry::Block(block.copy_to_chunks(CHUNK_BYTES)));
        }
    }

    pub fn remove_pack(&self, pack: PackKey, index: &PackIndex) {
        let pages = index.pages().iter().map(|number| Key::Page(pack, PageNumber(number)));
        for key in pages.chain((0..index.block_count()).map(|block_index| Key::Block(pack, block_index))) {
            self.0.remove(&key);
        }
    }
}
