//! Benchmarks. Each one generates load open loop and checks every answer in the same run.

pub mod app;
pub mod bulk_router;
pub mod cluster;
pub mod cpu;
pub mod credentials;
mod disk;
pub mod fleet;
pub mod floor;
pub mod http;
pub mod interactive;
pub mod load;
pub mod operations;
pub mod overload;
pub mod post_invoice;
pub mod stages;
mod thread_time;
pub mod workflows;
