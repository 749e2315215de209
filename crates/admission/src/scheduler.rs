//! Shares the workers' CPU time among sessions, and refuses requests once their queue shows lasting overload.
//!
//! Excess work would wait in the runtime's queues, where nothing can count or order it, and where it delays the replies
//! of steps that have already run. So only a fixed amount of each class may start in a *round*, which ends when a
//! dispatcher task has passed through those queues. The rest waits here, and sessions take turns. Rounds are short on
//! an idle process, so the amounts are shares of a saturated CPU and no rate limit. See journal/admission.md.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::oneshot;
use tokio::task::{spawn_blocking, yield_now};
use tokio::time::Instant;

use crate::SessionKey;
use crate::work_queue::{Decision, WorkQueue};

/// About the CPU time of a simple step, and the least that any work is charged.
const UNIT: Duration = Duration::from_micros(100);
/// Arriving work starts the next round after this long, in case a task blocks the dispatcher's worker.
const MAX_ROUND_DURATION: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    Request,
    /// A transaction of a workflow, which was accepted earlier and is never refused.
    Workflow,
    /// The reply to a refused request. While it waits, an HTTP/1.1 connection is not read.
    Refusal,
    /// The same on a stream, where it costs much less, and where a client's throttle needs it promptly.
    StreamRefusal,
    /// A new connection while refusals are backlogged.
    Connection,
}

impl Class {
    const ALL: [Self; 5] = [Self::Request, Self::Workflow, Self::Refusal, Self::StreamRefusal, Self::Connection];

    /// The units that each worker may start in a round.
    fn get_share_units(self) -> usize {
        match self {
            Self::Request => 64,
            Self::Workflow => 32,
            // A prompt refusal brings the next request or a retry, which would leave no time for steps.
            Self::Refusal => 8,
            Self::StreamRefusal => 64,
            // A new connection costs about as much as a step, and would only be refused.
            Self::Connection => 4,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    ProcessBusy,
    SessionBusy,
}

pub struct Scheduler {
    state: Arc<Mutex<State>>,
    /// False on a current-thread runtime, where the order of work must not depend on real time.
    is_timed: bool,
}

struct State {
    /// By `Class`.
    queues: [WorkQueue; Class::ALL.len()],
    /// `Some` while the dispatcher runs.
    round_started_at: Option<Instant>,
}

impl Scheduler {
    /// For the workers of `runtime`.
    pub fn new(runtime: &Handle) -> Self {
        let worker_count = runtime.metrics().num_workers();
        let queues = Class::ALL.map(|class| WorkQueue::new(class.get_share_units() * worker_count));
        let state = Arc::new(Mutex::new(State { queues, round_started_at: None }));
        Self { state, is_timed: runtime.runtime_flavor() == RuntimeFlavor::MultiThread }
    }

    pub async fn admit_request(&self, session: SessionKey) -> Result<(), Refusal> {
        let Some(receiver) = self.start_or_enqueue(Class::Request, session)? else { return Ok(()) };
        receiver.await.unwrap_or(Err(Refusal::ProcessBusy))
    }

    /// For every class but `Class::Request`. Each round starts some work of each class, so the wait ends.
    pub async fn wait_for_turn(&self, class: Class, session: SessionKey) {
        if let Ok(Some(receiver)) = self.start_or_enqueue(class, session) {
            _ = receiver.await;
        }
    }

    /// Runs `work`, and charges `session` for each poll that takes long.
    pub fn measure_work<F: Future>(
        &self,
        class: Class,
        session: SessionKey,
        mut work: Pin<&mut F>,
    ) -> impl Future<Output = F::Output> {
        poll_fn(move |context| {
            let started_at = std::time::Instant::now();
            let poll = work.as_mut().poll(context);
            self.charge_time(class, session, started_at.elapsed());
            poll
        })
    }

    /// Delays the later work of `session` in proportion to `cpu_time`, which admitted work has taken.
    pub fn charge_time(&self, class: Class, session: SessionKey, cpu_time: Duration) {
        if self.is_timed && cpu_time >= 2 * UNIT {
            let mut state = self.state.lock();
            state.queues[class as usize].charge_units(session, cpu_time.div_duration_f32(UNIT) as usize);
            self.ensure_dispatcher(state, class);
        }
    }

    /// Returns `None` if the work may start at once.
    fn start_or_enqueue(
        &self,
        class: Class,
        session: SessionKey,
    ) -> Result<Option<oneshot::Receiver<Decision>>, Refusal> {
        let mut state = self.state.lock();
        if class == Class::Connection && !state.is_refusal_backlogged(Instant::now()) {
            return Ok(None);
        }
        let queue = &mut state.queues[class as usize];
        let result = if queue.try_start(session) {
            Ok(None)
        } else {
            let now = Instant::now();
            let result = match class {
                Class::Request => queue.check_wait(session, now).map(|()| Some(queue.enqueue(session, now))),
                // The streams of HTTP/2 connections could make these take any amount of memory.
                Class::Refusal | Class::StreamRefusal if queue.is_full() => Ok(None),
                _ => Ok(Some(queue.enqueue(session, now))),
            };
            if state.round_started_at.is_some_and(|started_at| now - started_at > MAX_ROUND_DURATION) {
                state.start_round(now);
            }
            result
        };
        self.ensure_dispatcher(state, class);
        result
    }

    fn ensure_dispatcher(&self, mut state: MutexGuard<'_, State>, class: Class) {
        if state.round_started_at.is_none() && state.queues[class as usize].needs_round() {
            state.round_started_at = Some(Instant::now());
            drop(state);
            tokio::spawn(dispatch_rounds(self.state.clone(), self.is_timed));
        }
    }
}

async fn dispatch_rounds(state: Arc<Mutex<State>>, is_multi_threaded: bool) {
    let metrics = Handle::current().metrics();
    loop {
        // A task that yields joins its worker's queue, and one that another thread wakes joins the shared queue.
        yield_now().await;
        if is_multi_threaded && metrics.global_queue_depth() > 0 {
            _ = spawn_blocking(|| ()).await;
        }
        let mut state = state.lock();
        state.start_round(Instant::now());
        if !state.queues.iter().any(WorkQueue::needs_round) {
            state.round_started_at = None;
            return;
        }
    }
}

impl State {
    /// The refusals of a few flooded sessions do not count, since other sessions' clients still need connections.
    fn is_refusal_backlogged(&self, now: Instant) -> bool {
        self.queues[Class::Request as usize].is_congested(now) && self.queues[Class::Refusal as usize].has_waiters()
    }

    fn start_round(&mut self, now: Instant) {
        self.round_started_at = Some(now);
        let is_shared = self.queues.iter().any(WorkQueue::is_shared);
        for (class, queue) in Class::ALL.into_iter().zip(&mut self.queues) {
            queue.start_round(now, class, is_shared);
        }
    }
}
