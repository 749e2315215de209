//! All of a process's traffic to bulk storage. Nothing else calls `object_store`.

mod admission;
mod config;
mod error;
mod hedge;
mod options;
mod retry;
mod scheduler;
mod upload;

pub use admission::Priority;
pub use config::BulkConfig;
pub use error::PackError;
pub use options::BulkOptions;
pub(crate) use scheduler::BulkScheduler;
pub(crate) use upload::Upload;

use futures::FutureExt;
use futures::future::RemoteHandle;
use object_store::ObjectStore;
use object_store::multipart::MultipartStore;

/// An object store whose multipart uploads take explicit part numbers, which retrying a single part requires.
pub trait BulkStore: ObjectStore + MultipartStore {}

impl<T: ObjectStore + MultipartStore> BulkStore for T {}

/// Runs `future` as a task that is cancelled when the handle is dropped.
pub(crate) fn spawn_cancellable<T: Send + 'static>(
    future: impl Future<Output = T> + Send + 'static,
) -> RemoteHandle<T> {
    let (task, handle) = future.remote_handle();
    tokio::spawn(task);
    handle
}
