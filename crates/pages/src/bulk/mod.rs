//! All of a process's requests for packs in bulk storage, and the S3 client, timeouts and retries that the backup shares.

mod admission;
mod config;
mod credentials;
mod demand_limit;
mod download;
mod error;
mod fair_queue;
mod gate;
mod hedge;
mod location;
mod options;
mod progress;
mod rate_limit;
mod response;
mod retry;
mod s3_store;
mod scheduler;
mod step_waits;
mod transport;
mod upload;
mod upload_probe;

pub use admission::Priority;
pub use config::BulkConfig;
pub(crate) use demand_limit::MAX_SAMPLED_READ_BYTES;
pub use error::PackError;
pub use gate::BulkGate;
pub(crate) use hedge::Hedging;
pub use location::BulkLocation;
pub use options::BulkOptions;
pub use response::{is_object_missing, is_range_missing};
pub use retry::RequestRunner;
pub use s3_store::list_uploads;
pub(crate) use scheduler::{BulkScheduler, DeleteError};
pub(crate) use upload::Upload;

use std::any::Any;

use object_store::ObjectStore;
use object_store::multipart::MultipartStore;

/// An object store whose multipart uploads take explicit part numbers, which retrying a single part requires.
pub trait BulkStore: ObjectStore + MultipartStore + Any {}

impl<T: ObjectStore + MultipartStore> BulkStore for T {}
