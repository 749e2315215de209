//! Starts the steps of a busy session one after another, in one task.
//!
//! Handing the write lock from task to task keeps it held while each task waits for a worker, and moves the session's
//! pages and connection between CPUs. So a step that finds the lock taken lends its future to this queue. The queue polls
//! it once, with the waker of the step's own task, and gives it back. In the common case that poll commits and ends at
//! the output gate. Any other wait, such as for a page, continues in the step's own task and delays no other step.
//! journal/one-busy-ledger.md has the measurements.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, resume_unwind};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use futures::FutureExt;
use futures::future::{BoxFuture, MaybeDone, maybe_done};
use parking_lot::Mutex;
use quirelog_admission::Class;
use tokio::task::{unconstrained, yield_now};

use super::Session;

/// The steps after which the queue's task lets its worker run other tasks.
const STEPS_PER_YIELD: usize = 32;

/// `Some` while the queue's task runs.
#[derive(Default)]
pub(super) struct StepQueue(Mutex<Option<VecDeque<Arc<dyn QueuedStep>>>>);

trait QueuedStep: Send + Sync {
    fn poll_once(&self);
}

struct QueuedFuture<T>(Mutex<QueuedFutureState<T>>);

struct QueuedFutureState<T> {
    /// `None` while the queue polls it, and after the step's own task has taken it.
    future: Option<MaybeDone<BoxFuture<'static, T>>>,
    is_returned: bool,
    waker: Waker,
    /// Whether the step's own task was polled during the queue's poll, and so may have consumed a wake-up.
    has_missed_wake: bool,
}

impl<T: Send> QueuedStep for QueuedFuture<T> {
    fn poll_once(&self) {
        let mut state = self.0.lock();
        let (Some(mut future), waker) = (state.future.take(), state.waker.clone()) else { return };
        state.has_missed_wake = false;
        drop(state);
        let is_ready = unconstrained(&mut future).poll_unpin(&mut Context::from_waker(&waker)).is_ready();
        let mut state = self.0.lock();
        (state.future, state.is_returned) = (Some(future), true);
        if is_ready || state.has_missed_wake {
            state.waker.wake_by_ref();
        }
    }
}

impl Session {
    /// Whether a step would wait for others, and so should go through `run_in_queue`.
    pub fn is_busy(&self) -> bool {
        self.step_queue.0.lock().is_some() || self.write_lock.try_lock().is_err()
    }

    /// Runs `step`, a future that writes to this session, after the steps that were queued before it have started.
    /// Dropping the result before then cancels it.
    pub async fn run_in_queue<T: Send + 'static>(
        self: &Arc<Self>,
        step: impl Future<Output = T> + Send + 'static,
    ) -> T {
        // A panic belongs to the step's own task.
        let step = AssertUnwindSafe(step).catch_unwind();
        let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        let future = Some(maybe_done(step.boxed()));
        let queued_future = Arc::new(QueuedFuture(Mutex::new(QueuedFutureState {
            future,
            is_returned: false,
            waker,
            has_missed_wake: false,
        })));
        self.enqueue_step(queued_future.clone());
        let take_future = |context: &mut Context<'_>| {
            let mut state = queued_future.0.lock();
            if state.is_returned {
                return Poll::Ready(state.future.take().expect("a returned future is taken once"));
            }
            state.waker.clone_from(context.waker());
            state.has_missed_wake = true;
            Poll::Pending
        };
        let mut future = poll_fn(take_future).await;
        (&mut future).await;
        let result = Pin::new(&mut future).take_output().expect("the future is complete");
        result.unwrap_or_else(|payload| resume_unwind(payload))
    }

    fn enqueue_step(self: &Arc<Self>, step: Arc<dyn QueuedStep>) {
        let mut queue = self.step_queue.0.lock();
        let is_idle = queue.is_none();
        queue.get_or_insert_default().push_back(step);
        drop(queue);
        if is_idle {
            tokio::spawn(self.clone().start_queued_steps());
        }
    }

    async fn start_queued_steps(self: Arc<Self>) {
        for step_count in 1_usize.. {
            if self.write_lock.try_lock().is_err() {
                // After the end of the epoch, each step fails by itself.
                drop(self.wait_for_write_lock().await);
            }
            let Some(step) = self.take_queued_step() else { return };
            // The step's own task holds the other reference until it is cancelled.
            if Arc::strong_count(&step) > 1 {
                let started_at = Instant::now();
                step.poll_once();
                self.get_admission().cpu.charge_time(Class::Request, self.get_key(), started_at.elapsed());
            }
            if step_count % STEPS_PER_YIELD == 0 {
                yield_now().await;
            }
        }
    }

    fn take_queued_step(&self) -> Option<Arc<dyn QueuedStep>> {
        let mut queue = self.step_queue.0.lock();
        let step = queue.as_mut()?.pop_front();
        queue.take_if(|_| step.is_none());
        step
    }
}
