//! The indexes of cold packs, without which their blocks in the disk cache cannot be read. They have a budget of their own,
//! because one that is fetched ahead of a timer must outlast minutes of page traffic.

use bytes::Bytes;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use quirelog_format::{PackIndex, PackInfo};
use rustc_hash::FxBuildHasher;

use super::PackKey;

/// The budget is the memory cache's, divided by this.
const CAPACITY_DIVISOR: u64 = 8;
const ENTRY_OVERHEAD_BYTES: u64 = 128;
const TYPICAL_ENTRY_BYTES: u64 = 1024;

#[derive(Clone)]
struct ByteWeighter;

impl Weighter<PackKey, Bytes> for ByteWeighter {
    fn weight(&self, _: &PackKey, index: &Bytes) -> u64 {
        index.len() as u64 + ENTRY_OVERHEAD_BYTES
    }
}

pub(crate) struct ColdIndexCache(Cache<PackKey, Bytes, ByteWeighter, FxBuildHasher>);

impl ColdIndexCache {
    pub fn new(memory_cache_bytes: u64) -> Self {
        let capacity_bytes = memory_cache_bytes / CAPACITY_DIVISOR;
        let options = OptionsBuilder::new()
            .weight_capacity(capacity_bytes)
            .estimated_items_capacity((capacity_bytes / TYPICAL_ENTRY_BYTES).max(1) as usize)
            .shards(1)
            // Most entries are read once, long after their insertion.
            .hot_allocation(0.25)
            .build()
            .expect("both capacities are set");
        Self(Cache::with_options(options, ByteWeighter, FxBuildHasher, DefaultLifecycle::default()))
    }

    pub fn get_index(&self, info: &PackInfo) -> Option<PackIndex> {
        PackIndex::decode(info, &self.0.get(&PackKey::from(info))?).ok()
    }

    /// `bytes` end with the index of the pack.
    pub fn insert_index(&self, info: &PackInfo, bytes: &[u8]) {
        let index = &bytes[bytes.len().saturating_sub(info.index_size_bytes as usize)..];
        self.0.insert(info.into(), Bytes::copy_from_slice(index));
    }
}
