//! Timeouts and hedging of the requests for the cluster's metadata.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use object_store::path::Path;
use tokio::time::timeout;

use super::BucketError;

pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) fn allow_absence<T>(result: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match result {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        result => result.map(Some),
    }
}

/// Calls `send` again after each `interval` without a result, and returns the first result of any call.
pub(super) async fn send_hedged<F: Future>(interval: Duration, send: impl Fn() -> F) -> F::Output {
    let mut attempts = FuturesUnordered::new();
    loop {
        attempts.push(send());
        if let Ok(Some(result)) = timeout(interval, attempts.next()).await {
            return result;
        }
    }
}

pub(super) async fn send_request<T>(
    path: &Path,
    request: impl Future<Output = object_store::Result<T>>,
) -> Result<T, BucketError> {
    match timeout(REQUEST_TIMEOUT, request).await {
        Ok(result) => result.map_err(|error| BucketError::Unavailable(error.to_string())),
        Err(_) => Err(BucketError::Unavailable(format!("no response for {path} within {REQUEST_TIMEOUT:?}"))),
    }
}
