//! The manifest: the ordered packs that add up to one checkpointed state of a session.

use serde::{Deserialize, Serialize};

use crate::{DatabaseState, PackId, PageNumber};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tier {
    /// The shard's hot blob for the pack is the whole pack.
    Hot,
    /// The pack is a bulk object. The shard's hot blob for the pack is a copy of its index.
    Bulk,
}

/// Everything needed to locate and verify a pack. A pack is its blocks followed by its index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackInfo {
    pub id: PackId,
    pub tier: Tier,
    /// Marks a hot pack that holds the warm set: copies of pages that bulk packs also hold.
    pub is_warm_set: bool,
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
    /// The hot packs without the warm set.
    pub fn iterate_unpromoted_packs(&self) -> impl Iterator<Item = &PackInfo> {
        self.packs.iter().filter(|pack| pack.tier == Tier::Hot && !pack.is_warm_set)
    }

    /// The bytes of superseded pages in the hot packs, as far as page counts prove them, at the mean size of a page.
    pub fn estimate_hot_garbage_bytes(&self) -> u64 {
        let size_bytes: u64 = self.iterate_unpromoted_packs().map(|pack| pack.size_bytes).sum();
        let page_count: u64 = self.iterate_unpromoted_packs().map(|pack| u64::from(pack.page_count)).sum();
        size_bytes / page_count.max(1) * page_count.saturating_sub(self.state.page_count.into())
    }
}
