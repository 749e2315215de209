//! Caches of pack contents. Every key holds a hash of the content that it names, so no entry can become stale and
//! nothing needs invalidating, even if a shard that was restored from a backup allocates an id again.

mod cold_indexes;
mod disk;
mod memory;

pub(crate) use cold_indexes::ColdIndexCache;
pub use disk::DiskCacheConfig;
pub(crate) use disk::{CachedPack, DiskCache, DraftPack};
pub(crate) use memory::MemoryCache;
use quirelog_format::{PackId, PackInfo};

/// Names the bytes of one pack. The index hash covers the page numbers and the hash of every block. It is not
/// cryptographic, so the id keeps apart packs whose hashes a user has made collide.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct PackKey {
    id: PackId,
    index_hash: u64,
}

impl From<&PackInfo> for PackKey {
    fn from(info: &PackInfo) -> Self {
        Self { id: info.id, index_hash: info.index_hash }
    }
}
