//! All of a process's requests for packs in bulk storage.

mod admission;
mod config;
mod error;
mod gate;
mod hedge;
mod location;
mod options;
mod rate_limit;
mod retry;
mod scheduler;
mod upload;

pub use admission::Priority;
pub use config::BulkConfig;
pub use error::PackError;
pub use gate::BulkGate;
pub use location::BulkLocation;
pub use options::BulkOptions;
pub(crate) use scheduler::BulkScheduler;
pub(crate) use upload::Upload;

use object_store::ObjectStore;
use object_store::multipart::MultipartStore;

/// An object store whose multipart uploads take explicit part numbers, which retrying a single part requires.
pub trait BulkStore: ObjectStore + MultipartStore {}

impl<T: ObjectStore + MultipartStore> BulkStore for T {}
