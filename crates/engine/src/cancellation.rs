//! Cancels a query whose client has left.
//!
//! A transaction on a blocking thread suspends its task, which therefore cannot notice a closed connection. So a request
//! starts in its connection's task, where a short query ends, and moves to a task of its own before it blocks.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::Poll;

use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

tokio::task_local! {
    /// Set once the request has asked for its own task.
    static CANCELLATION: Arc<OnceLock<CancellationToken>>;
}

/// Runs `request`. Dropping the returned future interrupts its queries, also on a blocking thread.
pub async fn run_cancellable<F>(request: Pin<Box<F>>) -> F::Output
where
    F: Future<Output: Send> + Send + 'static,
{
    let cancellation = Arc::new(OnceLock::new());
    let mut request = Box::pin(CANCELLATION.scope(cancellation.clone(), request));
    let run_inline = poll_fn(|context| match (request.as_mut().poll(context), cancellation.get()) {
        (Poll::Ready(output), _) => Poll::Ready(Ok(output)),
        (Poll::Pending, Some(token)) => Poll::Ready(Err(token.clone())),
        (Poll::Pending, None) => Poll::Pending,
    });
    let _cancel_on_drop = match run_inline.await {
        Ok(output) => return output,
        Err(token) => token.drop_guard(),
    };
    match AbortOnDropHandle::new(tokio::spawn(request)).await.map_err(|error| error.try_into_panic()) {
        Ok(output) => output,
        Err(Ok(payload)) => std::panic::resume_unwind(payload),
        // The runtime is shutting down, and drops this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}

/// Moves the request of an enclosing `run_cancellable` to its own task, and returns the token that cancels it.
pub(crate) async fn prepare_cancellation() -> Option<CancellationToken> {
    let token = CANCELLATION.try_with(|token| token.get_or_init(CancellationToken::new).clone()).ok()?;
    tokio::task::yield_now().await;
    Some(token)
}
