//! Work that runs apart from the task that started it.

use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::task::JoinError;

use crate::error::{Error, Outcome, Result};

/// False on a current-thread runtime, where the engine keeps its work on that thread so that the order repeats.
pub fn can_block() -> bool {
    Handle::current().runtime_flavor() == RuntimeFlavor::MultiThread
}

/// Runs `future` in its own task, which continues if the caller is dropped.
pub async fn run_to_completion<T: Send + 'static>(future: impl Future<Output = T> + Send + 'static) -> Result<T> {
    tokio::spawn(future).await.map_err(convert_join_error)
}

/// For a task that may have committed before it panicked or was aborted.
pub fn convert_join_error(error: JoinError) -> Error {
    Error::unavailable(format!("operation aborted: {error}")).with_outcome(Outcome::Unknown)
}

pub fn describe_panic(payload: Box<dyn std::any::Any + Send>) -> String {
    let message = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
    format!("panicked: {}", message.unwrap_or("the payload is not a string"))
}
