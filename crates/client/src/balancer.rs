//! A long-running attempt through a URL that may be a load balancer's, which answers health checks even if it has sent
//! the attempt to a silent process.
//!
//! The client sends copies that name the original. A process that is serving the original refuses them, so a slow
//! request runs once.

use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use crate::Outcome;
use crate::client::Failure;

pub(crate) const REQUEST_ID: &str = "quirelog-request-id";
const COPY_OF: &str = "quirelog-copy-of";
/// The attempt fails after this many consecutive copies with a retryable error, although the original has not.
const MAX_FAILED_COPY_COUNT: u32 = 3;

/// `send_request` sends the call's id in the given header. A copy is due after `interval` for each request that is pending, and is sent
/// if `try_start_copy` returns true.
pub(crate) async fn send_with_copies<T, F: Future<Output = Result<T, Failure>>>(
    send_request: impl Fn(&'static str) -> F,
    interval: Duration,
    try_start_copy: impl Fn() -> bool,
) -> Result<T, Failure> {
    let start_request =
        |is_copy| send_request(if is_copy { COPY_OF } else { REQUEST_ID }).map(move |result| (is_copy, result));
    let mut pending = FuturesUnordered::from_iter([start_request(false)]);
    let (mut final_failure, mut failed_copy_count, mut may_have_committed) = (None, 0, false);
    loop {
        match tokio::time::timeout(interval.saturating_mul(pending.len() as u32), pending.next()).await {
            Ok(Some((_, Ok(value)))) => return Ok(value),
            Ok(Some((is_copy, Err(failure)))) => {
                may_have_committed |= failure.error.outcome() == Outcome::Unknown;
                failed_copy_count = if failure.error.code() == Some("in_progress") { 0 } else { failed_copy_count + 1 };
                if !is_copy || !failure.error.is_retryable() || failed_copy_count >= MAX_FAILED_COPY_COUNT {
                    // The other requests get one more timeout, so that the outcome can be definite.
                    final_failure.get_or_insert(failure);
                }
            }
            Ok(None) | Err(_) => match final_failure {
                Some(failure) if may_have_committed || !pending.is_empty() => {
                    return Err(Failure { error: failure.error.with_outcome(Outcome::Unknown), ..failure });
                }
                Some(failure) => return Err(failure),
                None if try_start_copy() => pending.push(start_request(true)),
                None => {}
            },
        }
    }
}
