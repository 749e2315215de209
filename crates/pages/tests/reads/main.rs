//! Tests of pack reads, the bulk scheduler, the caches and garbage collection, below the level of sessions.

mod disk_cache;
mod fill;
mod fixture;
mod garbage;
mod gateway;
mod mock_bulk;
mod pack_set;
mod reused_ids;
mod s3_refusals;
mod scheduler;
mod slow_bucket;
mod wakes;
