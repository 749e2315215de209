//! What replaces the operating system and bulk storage.

mod bulk;
mod disk;
mod http;
mod network;
mod process;
mod world;

pub use bulk::{Bucket, BulkClient, BulkCondition};
pub use disk::SimulatedDisk;
pub use http::{HttpError, format_server_url};
pub use network::{HostTransport, Network};
pub use process::Process;
pub use world::{Host, World};
