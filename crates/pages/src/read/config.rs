//! Sizes of the caches and of reads. journal/bulk-scheduler.md has the measurements behind the defaults.

use std::time::Duration;

use super::DiskCacheConfig;
use crate::bulk::BulkConfig;

#[derive(Clone, Debug)]
pub struct ReadConfig {
    pub memory_cache_bytes: u64,
    /// Without a disk cache there is no filling either.
    pub disk_cache: Option<DiskCacheConfig>,
    /// Whether streams compress and decompress on blocking threads. A deterministic simulation turns it off.
    pub use_blocking_threads: bool,
    /// Uncompressed size of a block in new bulk packs.
    pub bulk_block_bytes: u32,
    /// Uncompressed bytes that a miss on a hot pack reads, since the round trip costs more than the transfer.
    pub hot_read_bytes: u32,
    /// A cold pack up to this size is fetched whole, with one request.
    pub cold_request_bytes: u64,
    /// The first read of an offloaded session fetches its newest packs whole, up to this size in all, while the link and
    /// the memory for read-ahead have room. Of the others it fetches only the indexes. journal/idle-tiering.md has the measurements.
    pub wake_read_bytes: u64,
    /// Limit on one request of a scan, a merge or the filler. Also the uncompressed size of a unit of read-ahead.
    pub scan_request_bytes: u32,
    /// Limit on the stored bytes that one scan has requested and not yet consumed.
    pub scan_read_ahead_bytes: u64,
    /// Memory for the read-ahead of all scans together, stored or decompressed. Once it is used up, each scan continues
    /// with about three times `scan_request_bytes`.
    pub total_read_ahead_bytes: u64,
    /// A session's local copy is filled once it has missed this many pages in bulk storage.
    pub fill_min_miss_count: u64,
    /// Limit on the rate at which all processes together fill their local copies. 0 turns filling off.
    pub fill_cluster_bytes_per_s: u64,
    /// Time between two searches of the disk cache for packs that died without this process's knowledge.
    pub disk_cache_sweep_interval: Duration,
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
            cold_request_bytes: 5 << 20,
            wake_read_bytes: 32 << 20,
            scan_request_bytes: 1 << 20,
            scan_read_ahead_bytes: 96 << 20,
            total_read_ahead_bytes: 192 << 20,
            fill_min_miss_count: 16,
            fill_cluster_bytes_per_s: 512 << 20,
            disk_cache_sweep_interval: Duration::from_secs(60),
            bulk: BulkConfig::default(),
        }
    }
}
