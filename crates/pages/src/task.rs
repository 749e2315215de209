//! Tasks whose result is awaited elsewhere.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use tokio_util::task::AbortOnDropHandle;

use crate::read::PackError;

/// Dropping it cancels the task. It resolves to `PackError::Interrupted` if the runtime drops the task at shutdown,
/// which a blocking thread outlives.
pub(crate) struct TaskHandle<T, E = PackError>(AbortOnDropHandle<Result<T, E>>);

pub(crate) fn spawn_cancellable<T: Send + 'static, E: Send + 'static>(
    future: impl Future<Output = Result<T, E>> + Send + 'static,
) -> TaskHandle<T, E> {
    TaskHandle(AbortOnDropHandle::new(tokio::spawn(future)))
}

impl<T, E> TaskHandle<T, E> {
    pub fn is_finished(&self) -> bool {
        self.0.is_finished()
    }
}

impl<T, E: From<PackError>> Future for TaskHandle<T, E> {
    type Output = Result<T, E>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Poll::Ready(ready!(self.0.poll_unpin(context)).unwrap_or_else(|error| match error.try_into_panic() {
            Ok(payload) => std::panic::resume_unwind(payload),
            Err(_) => Err(PackError::Interrupted.into()),
        }))
    }
}
