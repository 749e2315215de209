//! Caches of pack contents. A key has a page's hash or a pack id, which is never reused and whose bytes never change,
//! so no entry can become stale and nothing needs invalidating.

mod disk;
mod memory;

pub(crate) use disk::DiskCache;
pub use disk::DiskCacheConfig;
pub(crate) use memory::MemoryCache;
