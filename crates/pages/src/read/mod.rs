//! Reads the pages of a manifest from the caches, the hot tier and bulk storage, and writes bulk packs.
//!
//! A page is returned only from a block whose hash the manifest vouches for, or from `PackStore::cache_pages`.

mod bulk_pack_writer;
mod cold;
mod config;
mod download;
mod fill;
mod fill_rate;
mod local_copy;
mod merged_reads;
mod pack;
mod pack_set;
mod pack_store;
mod page_stream;
mod read_ahead;
mod read_ahead_budget;
mod recent_blocks;
mod scan_reader;
mod wake_plan;
mod whole_reads;

pub use bulk_pack_writer::BulkPackWriter;
pub use config::ReadConfig;
pub use fill::FillRequest;
pub use pack::count_decompressed_bulk_pages;
pub use pack_set::PackSet;
pub use pack_store::PackStore;
pub(crate) use page_stream::BatchRead;
pub use page_stream::PageSelection;
pub(crate) use read_ahead::PageBatch;
pub(crate) use recent_blocks::RecentBlocks;
pub use scan_reader::ScanReader;

pub use crate::bulk::PackError;
pub use crate::cache::DiskCacheConfig;
