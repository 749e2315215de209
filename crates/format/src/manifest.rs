//! The manifest: the ordered packs that add up to one checkpointed state of a session.

use serde::{Deserialize, Serialize};

use crate::{Compression, DatabaseState, PackId, PageNumber};

/// The size of a ledger's pages under Zstandard, relative to LZ4.
const ZSTD_PERCENT_OF_LZ4: u64 = 70;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tier {
    /// The shard's hot blob for the pack is the whole pack.
    Hot,
    /// The pack is a bulk object. The shard's hot blob for the pack is a copy of its index.
    Bulk,
    /// The pack is a bulk object of an offloaded session. Its hot blob is empty, so its index is read from the object.
    Cold,
}

impl Tier {
    pub fn has_object(self) -> bool {
        match self {
            Self::Hot => false,
            Self::Bulk | Self::Cold => true,
        }
    }
}

/// Everything needed to locate and verify a pack. A pack is its blocks followed by its index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackInfo {
    pub id: PackId,
    pub tier: Tier,
    /// Marks a hot or cold pack that holds the warm set: copies of pages that other objects also hold.
    pub is_warm_set: bool,
    /// Repeats the index, so that a shard can tell which hot packs a rewrite would shrink.
    pub compression: Compression,
    /// Size of the blocks and the index together.
    pub size_bytes: u64,
    pub index_size_bytes: u32,
    /// Hash of the index, which in turn holds the hash of each block.
    pub index_hash: u64,
    pub first_page: PageNumber,
    pub last_page: PageNumber,
    pub page_count: u32,
}

impl PackInfo {
    /// Size of the blob that the shard stores for this pack.
    pub fn hot_size_bytes(&self) -> u64 {
        match self.tier {
            Tier::Hot => self.size_bytes,
            Tier::Bulk => u64::from(self.index_size_bytes),
            Tier::Cold => 0,
        }
    }
}

/// At `state`, a page's content is its version in the last pack of `packs` that holds it. Every page in
/// `1..=state.page_count` is in some pack; pages above that count are garbage.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// Number of edits applied to this session.
    pub version: u64,
    pub state: DatabaseState,
    /// Oldest first.
    pub packs: Vec<PackInfo>,
}

impl Manifest {
    pub fn has_cold_packs(&self) -> bool {
        self.packs.iter().any(|pack| pack.tier == Tier::Cold)
    }

    /// The hot packs without the warm set.
    pub fn iterate_unpromoted_packs(&self) -> impl Iterator<Item = &PackInfo> {
        self.packs.iter().filter(|pack| pack.tier == Tier::Hot && !pack.is_warm_set)
    }

    /// What rewriting the hot packs with `PackOptions::DENSE` would free: the superseded pages that page counts prove,
    /// at the mean size of a page, and the gain over LZ4.
    pub fn estimate_rewrite_gain_bytes(&self) -> u64 {
        let (mut size_bytes, mut dense_bytes, mut page_count) = (0, 0, 0);
        for pack in self.iterate_unpromoted_packs() {
            size_bytes += pack.size_bytes;
            dense_bytes += match pack.compression {
                Compression::Lz4 => pack.size_bytes * ZSTD_PERCENT_OF_LZ4 / 100,
                Compression::Zstd => pack.size_bytes,
            };
            page_count += u64::from(pack.page_count);
        }
        let garbage_page_count = page_count.saturating_sub(self.state.page_count.into());
        size_bytes - dense_bytes + dense_bytes / page_count.max(1) * garbage_page_count
    }
}
