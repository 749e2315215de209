//! Work that must not stop halfway when the request that started it is dropped.

use crate::error::{Error, Outcome, Result};

/// Runs `future` in its own task, which continues if the caller is dropped.
pub async fn run_to_completion<T: Send + 'static>(future: impl Future<Output = T> + Send + 'static) -> Result<T> {
    let result = tokio::spawn(future).await;
    result.map_err(|error| Error::unavailable(format!("operation aborted: {error}")).with_outcome(Outcome::Unknown))
}
