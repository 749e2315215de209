//! Tests of a session's owner, on the production state machines and on bulk storage in memory.

mod backlog;
mod backup_backpressure;
mod backup_images;
mod budget;
mod caching;
mod cold_reads;
mod commit;
mod faulty_store;
mod fencing;
mod fixture;
mod local_copy;
mod maintenance;
mod memory;
mod memory_limits;
#[allow(dead_code)]
#[path = "../reads/mock_bulk.rs"]
mod mock_bulk;
mod model;
mod offload;
mod open_rate;
mod pacing;
mod past_views;
mod random_history;
mod staged;
mod tiering;
