//! Sizes of the caches and of reads. journal/bulk-scheduler.md has the measurements behind the defaults.

use super::DiskCacheConfig;
use crate::bulk::BulkConfig;

#[derive(Clone, Debug)]
pub struct ReadConfig {
    pub memory_cache_bytes: u64,
    /// Without a disk cache there is no prefetch either.
    pub disk_cache: Option<DiskCacheConfig>,
    /// Whether streams compress and decompress on blocking threads. A deterministic simulation turns it off.
    pub use_blocking_threads: bool,
    /// Uncompressed size of a block in new bulk packs.
    pub bulk_block_bytes: u32,
    /// Uncompressed bytes that a miss on a hot pack reads, since the round trip costs more than the transfer.
    pub hot_read_bytes: u32,
    /// Limit on one request of a scan, a merge or a prefetch. Also the uncompressed size of a unit of read-ahead.
    pub scan_request_bytes: u32,
    /// Limit on the stored bytes that one scan has requested and not yet consumed.
    pub scan_read_ahead_bytes: u64,
    /// The same limit for all scans together. It excludes the first two units of each scan, and the few that
    /// are decompressed for its consumer.
    pub total_read_ahead_bytes: u64,
    /// Limit on the bytes of one session's packs that are prefetched. All sessions together get half the disk cache.
    pub prefetch_session_bytes: u64,
    /// A pack is prefetched once this share of its bytes has been read from bulk storage on demand.
    pub prefetch_demand_share: f64,
    /// Limit on the prefetch rate of the process.
    pub prefetch_bytes_per_s: u64,
    pub bulk: BulkConfig,
}

impl Default for ReadConfig {
    fn default() -> Self {
        Self {
            memory_cache_bytes: 192 << 20,
            disk_cache: None,
            use_blocking_threads: true,
            bulk_block_bytes: quirelog_format::PackOptions::BULK.block_size_bytes,
            hot_read_bytes: 128 << 10,
            scan_request_bytes: 1 << 20,
            scan_read_ahead_bytes: 96 << 20,
            total_read_ahead_bytes: 192 << 20,
            prefetch_session_bytes: 256 << 20,
            prefetch_demand_share: 0.125,
            prefetch_bytes_per_s: 4 << 20,
            bulk: BulkConfig::default(),
        }
    }
}
