//! The background tasks of an open session: one dispatcher, one executor for each workflow in memory, and one sender
//! for each outbox target.
//!
//! Tasks hold no state that the tables lack, apart from journal entries that nobody has seen yet. A task exists only
//! while it has work and ends with the session's epoch, so a session whose workflows all sleep has none. A lost
//! wake-up costs one poll of the shard, which lists the session for as long as any row is due.

mod binding;
mod crashes;
mod delivery;
mod dispatcher;
mod dry_run;
mod executor;
mod hang;
mod import_pause;
mod inbox_index;
mod indexer;
mod loader;
mod recorder;
mod resumption;
mod retry;
mod short_run;
mod worker_transaction;
mod worker_waits;
mod writer;

use std::panic::AssertUnwindSafe;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

pub use binding::fetch_binding;
use dispatcher::DispatchState;
use futures::FutureExt;
use futures::future::BoxFuture;
pub use hang::HangGuard;
use hang::HungWorkflows;
use parking_lot::Mutex;
use quirelog_admission::Class;
use quirelog_engine::error::{Error, Result};
use quirelog_engine::session::Session;
use quirelog_engine::{Engine, SessionWaker};
use quirelog_format::SessionId;
use quirelog_random::Backoff;
use rustc_hash::FxHashMap;
use short_run::ShortRunBackoffs;
pub use short_run::try_short_run;
use tokio::sync::futures::OwnedNotified;
use tokio::sync::{Notify, Semaphore};

use crate::{MessageBatch, Registry, WorkerPool};

/// The limit on a session's executors, and separately on its senders. Further work stays due until a task ends.
const MAX_TASK_COUNT: u32 = 2_048;
/// The tasks' share of a session's queue of transactions, so that a client's step waits for few of theirs.
const MAX_QUEUED_TRANSACTION_COUNT: usize = 16;
/// After an infrastructure error. Retries end only with the session's epoch.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(5));
/// A congested shard's refusal comes before any SQL runs, so a retry costs little. Clients retry it after a second, and a task
/// that waited longer than they do would starve for as long as the overload lasts.
const CONGESTION_RETRY_DELAY: Duration = Duration::from_millis(200);

/// Carries messages to the owner of their target, in this process or in another.
pub trait Peer: Send + Sync {
    /// Returns once that owner's `Runtime::receive_messages` has succeeded.
    fn send_messages<'a>(&'a self, target: &'a SessionId, batch: &'a MessageBatch) -> BoxFuture<'a, Result<()>>;
}

/// Runs the workflows of one engine's sessions.
pub struct Runtime {
    pub(crate) engine: Arc<Engine>,
    pub(crate) registry: Arc<Registry>,
    pub workers: WorkerPool,
    peer: Weak<dyn Peer>,
    hung_workflows: HungWorkflows,
    short_run_backoffs: ShortRunBackoffs,
}

impl Runtime {
    pub fn new(engine: Arc<Engine>, registry: Arc<Registry>, peer: Weak<dyn Peer>) -> Self {
        let (workers, hung_workflows) = Default::default();
        Self { short_run_backoffs: ShortRunBackoffs::new(&registry), engine, registry, workers, peer, hung_workflows }
    }

    /// Starts the background work that concerns no single session. It ends when the engine stops.
    pub fn spawn_tasks(self: &Arc<Self>) {
        self.engine
            .spawn_task(&tokio::runtime::Handle::current(), |_| resumption::resume_matching_workflows(self.clone()));
        self.engine.spawn_task(&tokio::runtime::Handle::current(), indexer::index_idle_sessions);
    }

    /// Whether a worker runs the workflow `name` for `session`, or has done so recently.
    pub fn is_worker_workflow(&self, session: &SessionId, name: &str) -> bool {
        let (recorded, session_id) = (&self.engine.membership.get_routes().map.worker_workflows, session.as_str());
        self.workers.has_worker(session_id, name, &[])
            || self.is_expecting_worker()
            || recorded.contains(name, session_id, self.engine.clock.now_ms())
    }

    /// See `Registry::expects_worker`.
    fn is_expecting_worker(&self) -> bool {
        self.registry.expects_worker && self.workers.is_empty()
    }

    pub(crate) fn get_peer(&self) -> Result<Arc<dyn Peer>> {
        self.peer.upgrade().ok_or_else(|| Error::unavailable("this process has stopped"))
    }

    fn describe_missing_code(&self, name: &str) -> String {
        format!("workflow {name:?} is not registered in serving process {}", self.engine.config.name)
    }

    /// Returns once `batch` is durable in `target`, which this process must own.
    pub async fn receive_messages(self: &Arc<Self>, target: &SessionId, batch: &MessageBatch) -> Result<()> {
        delivery::receive_messages(self, target, batch).await
    }
}

impl SessionWaker for Runtime {
    fn wake_session(self: Arc<Self>, session: &Arc<Session>) {
        wake_session(&self, session);
    }
}

pub trait WorkflowSession {
    fn workflows(&self) -> &SessionState;

    /// Runs a task's `transaction` in the session's turn. This keeps a burst of due workflows out of the runtime's
    /// queues, where requests and the store's replies would wait behind all of it.
    fn run_workflow_transaction<F: Future + Send>(&self, transaction: F) -> impl Future<Output = F::Output> + Send;
}

impl WorkflowSession for Session {
    fn workflows(&self) -> &SessionState {
        self.get_extension()
    }

    async fn run_workflow_transaction<F: Future + Send>(&self, transaction: F) -> F::Output {
        let _permit = self.workflows().transaction_permits.acquire().await;
        let (cpu, key) = (&self.get_admission().cpu, self.get_key());
        cpu.wait_for_turn(Class::Workflow, key).await;
        cpu.measure_work(Class::Workflow, key, pin!(transaction)).await
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Task {
    Dispatch,
    /// Run the workflow with this key.
    Execute(i64),
    /// Send the outbox's messages for this session, and check the calls to it that are due.
    Deliver(SessionId),
}

/// The workflow runtime's state for one open session.
pub struct SessionState {
    transaction_permits: Semaphore,
    /// The running tasks by kind. A stored permit means that the task must read the tables again before it ends.
    tasks: Mutex<[FxHashMap<Task, Arc<Notify>>; 3]>,
    /// Held from the planning of a retry to its commit.
    pub(crate) retry_lock: tokio::sync::Mutex<()>,
    pub(crate) retry_failure: quirelog_engine::session::QueueFailure,
    /// The hashes of the requests that were refused before the session existed, once they have been read from the shard.
    pub(crate) refusals: std::sync::OnceLock<Vec<u64>>,
    /// Whether a short run has committed in this epoch, after which `tables::ensure_tables` has nothing to do.
    has_current_tables: AtomicBool,
    /// Whether a task was refused for lack of room.
    has_backlog: AtomicBool,
    dispatch_state: DispatchState,
    /// By workflow key, with the number of watchers. Unlike a `watch` channel, `Notify` wakes them in a fixed order.
    watchers: Mutex<FxHashMap<i64, (Arc<Notify>, usize)>>,
}

/// Waits for a workflow to finish or pause.
pub struct Watcher<'a> {
    state: &'a SessionState,
    key: i64,
    notify: Arc<Notify>,
    /// Created before the watcher reads the workflow, so that it misses no later change.
    change: Pin<Box<OwnedNotified>>,
}

impl Task {
    fn get_kind_index(&self) -> usize {
        match self {
            Self::Dispatch => 0,
            Self::Execute(_) => 1,
            Self::Deliver(_) => 2,
        }
    }
}

impl Default for SessionState {
    fn default() -> Self {
        Self {
            transaction_permits: Semaphore::new(MAX_QUEUED_TRANSACTION_COUNT),
            tasks: Mutex::default(),
            retry_lock: Default::default(),
            retry_failure: Default::default(),
            refusals: Default::default(),
            has_current_tables: AtomicBool::new(false),
            has_backlog: AtomicBool::new(false),
            dispatch_state: DispatchState::default(),
            watchers: Mutex::default(),
        }
    }
}

impl SessionState {
    pub(super) fn watch(&self, key: i64) -> Watcher<'_> {
        let mut watchers = self.watchers.lock();
        let (notify, watcher_count) = watchers.entry(key).or_default();
        *watcher_count += 1;
        Watcher { state: self, key, notify: notify.clone(), change: Box::pin(notify.clone().notified_owned()) }
    }

    pub(super) fn notify_watchers(&self, key: i64) {
        if let Some((notify, _)) = self.watchers.lock().get(&key) {
            notify.notify_waiters();
        }
    }

    fn is_running(&self, task: &Task) -> bool {
        self.tasks.lock()[task.get_kind_index()].contains_key(task)
    }
}

impl Watcher<'_> {
    pub async fn wait(&mut self) {
        self.change.as_mut().await;
        self.change.set(self.notify.clone().notified_owned());
    }
}

impl Drop for Watcher<'_> {
    fn drop(&mut self) {
        let mut watchers = self.state.watchers.lock();
        if let Some((_, watcher_count @ 2..)) = watchers.get_mut(&self.key) {
            *watcher_count -= 1;
        } else {
            watchers.remove(&self.key);
        }
    }
}

/// Runs the session's due work. The engine calls it whenever the session's wake time has passed. It does not block,
/// and a repeated call is harmless.
pub fn wake_session(runtime: &Arc<Runtime>, session: &Arc<Session>) {
    if !session.workflows().dispatch_state.is_current(session.pages().get_state().lsn, runtime.engine.clock.now_ms()) {
        wake_task(runtime, session, Task::Dispatch);
    }
}

/// Starts `task`, or makes it read the tables again if it is running. Call it after the write that gave it work.
pub fn wake_task(runtime: &Arc<Runtime>, session: &Arc<Session>, task: Task) {
    if session.summary().is_held() || !runtime.engine.may_run_workflows(session) {
        return;
    }
    let mut tasks = session.workflows().tasks.lock();
    let tasks = &mut tasks[task.get_kind_index()];
    if let Some(notify) = tasks.get(&task) {
        notify.notify_one();
    } else if tasks.len() >= MAX_TASK_COUNT as usize {
        session.workflows().has_backlog.store(true, Ordering::Relaxed);
    } else if !session.is_closed() {
        let notify = Arc::new(Notify::new());
        tasks.insert(task.clone(), notify.clone());
        tokio::spawn(supervise_task(runtime.clone(), session.clone(), task, notify));
    }
}

/// Holds the tasks that a request's write gives work. A staged commit outlives a request that is dropped, and the
/// dispatcher wakes no running task, so the guard then notifies those. They read their events under the session lock,
/// which the commit holds until it ends.
pub struct WakeGuard<'a> {
    session: &'a Arc<Session>,
    pub tasks: Vec<Task>,
}

impl<'a> WakeGuard<'a> {
    pub fn new(session: &'a Arc<Session>) -> Self {
        Self { session, tasks: Vec::new() }
    }

    /// Call it once the write has committed.
    pub fn wake_tasks(mut self, runtime: &Arc<Runtime>) {
        self.tasks.drain(..).for_each(|task| wake_task(runtime, self.session, task));
    }
}

impl Drop for WakeGuard<'_> {
    fn drop(&mut self) {
        for task in &self.tasks {
            if let Some(notify) = self.session.workflows().tasks.lock()[task.get_kind_index()].get(task) {
                notify.notify_one();
            }
        }
    }
}

async fn supervise_task(runtime: Arc<Runtime>, session: Arc<Session>, task: Task, notify: Arc<Notify>) {
    let resident_gauge = metrics::gauge!("quirelog_workflow_tasks");
    resident_gauge.increment(1);
    let repeat_task = async {
        let mut backoff = RETRY_BACKOFF;
        loop {
            // Application code can panic outside of a poll, in a destructor.
            let result = AssertUnwindSafe(run_task(&runtime, &session, &task, &notify)).catch_unwind().await;
            if let Err(error) = result.unwrap_or_else(|_| Err(Error::unavailable("the task panicked"))) {
                wait_for_retry(&mut backoff, &session, &error).await;
                continue;
            }
            let mut tasks = session.workflows().tasks.lock();
            if !take_notification(&notify) {
                tasks[task.get_kind_index()].remove(&task);
                return tasks.iter().all(FxHashMap::is_empty);
            }
        }
    };
    let was_last_task = tokio::select! {
        biased;
        () = session.wait_until_closed() => false,
        was_last_task = repeat_task => was_last_task,
    };
    resident_gauge.decrement(1);
    if task != Task::Dispatch {
        session.workflows().dispatch_state.invalidate();
        if session.workflows().has_backlog.load(Ordering::Relaxed) {
            wake_session(&runtime, &session);
        }
    }
    if was_last_task {
        indexer::index_woken_session(&runtime.engine, &session).await;
    }
}

async fn run_task(runtime: &Arc<Runtime>, session: &Arc<Session>, task: &Task, notify: &Notify) -> Result<()> {
    match task {
        Task::Dispatch => dispatcher::dispatch_due_work(runtime, session).await,
        Task::Execute(key) => {
            let execution = || executor::execute_workflow(runtime, session, *key, notify);
            crashes::run_monitored(runtime, session, *key, execution).await.map(drop)
        }
        Task::Deliver(target) => delivery::deliver_messages(runtime, session, target).await,
    }
}

fn take_notification(notify: &Notify) -> bool {
    pin!(notify.notified()).enable()
}

async fn wait_for_retry(backoff: &mut Backoff, session: &Session, error: &Error) {
    metrics::counter!("quirelog_workflow_retries_total").increment(1);
    if error.is_shard_congested || (error.is_retryable() && !backoff.is_at_maximum()) {
        tracing::debug!(session = %session.id(), %error, "retrying a workflow task");
    } else {
        tracing::warn!(session = %session.id(), %error, "retrying a workflow task");
    }
    tokio::time::sleep(draw_retry_delay(backoff, error)).await;
}

fn draw_retry_delay(backoff: &mut Backoff, error: &Error) -> Duration {
    match error.is_shard_congested {
        true => Backoff::new(CONGESTION_RETRY_DELAY, CONGESTION_RETRY_DELAY).draw_delay(),
        false => backoff.draw_delay(),
    }
}

#[cfg(test)]
mod tests {
    use quirelog_engine::error::ErrorCode;

    use super::*;

    #[test]
    fn only_refusals_for_a_congested_shard_are_retried_without_a_growing_delay() {
        let draw_tenth_delay = |is_shard_congested| {
            let mut backoff = RETRY_BACKOFF;
            let error = Error { is_shard_congested, ..Error::new(ErrorCode::Overloaded, "refused") };
            [(); 10].map(|()| draw_retry_delay(&mut backoff, &error))[9]
        };
        assert!(draw_tenth_delay(true) <= CONGESTION_RETRY_DELAY);
        assert!(draw_tenth_delay(false) > Duration::from_secs(2));
    }
}
