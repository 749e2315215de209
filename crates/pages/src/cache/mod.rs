//! Caches of pack contents. Keys start with a pack id, which is never reused and whose bytes never change, so no
//! entry can become stale and nothing needs invalidating.

mod disk;
mod memory;

pub(crate) use disk::DiskCache;
pub use disk::DiskCacheConfig;
pub(crate) use memory::MemoryCache;
