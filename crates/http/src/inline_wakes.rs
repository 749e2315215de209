//! Polls a future again at once if it wakes itself while it is polled.
//!
//! hyper passes each request body through a channel whose two ends are in the connection's task. tokio treats that
//! wake-up as a yield: it queues the task and wakes another worker to steal it.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use futures::task::AtomicWaker;

/// A future that keeps waking itself is yielding on purpose, so after this many polls the task yields.
const MAX_POLL_COUNT: usize = 2;

const POLLING: u8 = 1;
const WOKEN: u8 = 2;

#[derive(Default)]
struct InlineWaker {
    state: AtomicU8,
    task: AtomicWaker,
}

impl Wake for InlineWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        // In any other state, a poll that starts after this call is already certain.
        if self.state.fetch_or(WOKEN, Ordering::AcqRel) == 0 {
            self.task.wake();
        }
    }
}

pub async fn run_with_inline_wakes<T>(future: impl Future<Output = T>) -> T {
    let mut future = pin!(future);
    let shared = Arc::new(InlineWaker::default());
    let waker = Waker::from(shared.clone());
    poll_fn(|context| {
        shared.task.register(context.waker());
        for _ in 0..MAX_POLL_COUNT {
            shared.state.swap(POLLING, Ordering::AcqRel);
            let poll = future.as_mut().poll(&mut Context::from_waker(&waker));
            if poll.is_ready() || shared.state.fetch_and(!POLLING, Ordering::AcqRel) == POLLING {
                return poll;
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}
