//! One worker's stream: what it may run, and the runs and isolation locks that it holds for this process.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use quirelog_admission::{Permit, PoolExhausted};
use quirelog_api::worker::WorkerInfo;
use quirelog_engine::SkipBackoff;
use quirelog_workflow_protocol::worker::{LockId, RunId, ServerMessage};
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use super::mailbox::{Interruption, Mailbox};
use super::run_permits::{RunPermit, RunPermits};
use super::suspects::Probation;
use super::{MessageSink, WorkerPermissions};

const TYPICAL_MESSAGE_BYTES: usize = 512;
const PREEMPTION_INTERVAL: Duration = Duration::from_millis(250);

pub struct Worker {
    /// Its `workflows` are sorted. Its `run_count` and `is_draining` are not kept current.
    pub info: WorkerInfo,
    pub permissions: WorkerPermissions,
    /// They are closed once the worker drains or is lost.
    pub run_permits: Arc<RunPermits>,
    pub is_draining: AtomicBool,
    /// In the order of `info.workflows`.
    short_run_backoffs: Box<[SkipBackoff]>,
    pub sink: Box<dyn MessageSink>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    last_id: u64,
    mailboxes: FxHashMap<RunId, Arc<Mailbox>>,
    lock_requests: FxHashMap<LockId, oneshot::Sender<()>>,
}

/// A run's share of a worker. A draining worker is told so when its last one is dropped.
pub struct Assignment {
    pub worker: Arc<Worker>,
    pub run_id: RunId,
    pub mailbox: Arc<Mailbox>,
    pub probation: Option<Probation>,
}

/// A request for a worker's isolation lock, granted or not.
pub struct IsolationLock {
    worker: Arc<Worker>,
    lock_id: LockId,
}

struct ChargedMessage {
    json: Vec<u8>,
    _permit: Permit,
}

impl AsRef<[u8]> for ChargedMessage {
    fn as_ref(&self) -> &[u8] {
        &self.json
    }
}

fn encode_message(message: &ServerMessage<'_>) -> Vec<u8> {
    let mut json = Vec::with_capacity(TYPICAL_MESSAGE_BYTES);
    serde_json::to_writer(&mut json, message).expect("a message has only string keys");
    json
}

impl Worker {
    pub fn new(info: WorkerInfo, permissions: WorkerPermissions, sink: Box<dyn MessageSink>) -> Self {
        let run_permits = RunPermits::new(info.max_run_count as usize);
        let short_run_backoffs = info.workflows.iter().map(|_| SkipBackoff::default()).collect();
        let (is_draining, state) = Default::default();
        Self { info, permissions, run_permits, is_draining, short_run_backoffs, sink, state }
    }

    pub fn describe_worker(&self) -> WorkerInfo {
        let run_count = self.run_permits.get_run_count() as u32;
        WorkerInfo { run_count, is_draining: self.is_draining.load(Ordering::Relaxed), ..self.info.clone() }
    }

    pub fn is_accepting_runs(&self) -> bool {
        !self.run_permits.is_closed()
    }

    fn find_workflow_index(&self, name: &str) -> Option<usize> {
        self.info.workflows.binary_search_by(|workflow| workflow.as_str().cmp(name)).ok()
    }

    /// The worker must have the workflow `name`.
    pub fn get_short_run_backoff(&self, name: &str) -> &SkipBackoff {
        &self.short_run_backoffs
            [self.find_workflow_index(name).expect("a run is assigned only to a worker with its code")]
    }

    pub fn can_run(&self, session_id: &str, name: &str) -> bool {
        self.is_accepting_runs()
            && session_id.starts_with(&self.info.prefix)
            && self.find_workflow_index(name).is_some()
    }

    pub fn send_message(&self, message: &ServerMessage<'_>) {
        self.sink.push_message(encode_message(message).into());
    }

    /// Keeps the message within `permit`'s pool until it has been written, since the worker may not read.
    pub fn send_charged_message(&self, message: &ServerMessage<'_>, mut permit: Permit) -> Result<(), PoolExhausted> {
        let json = encode_message(message);
        permit.try_resize(json.capacity())?;
        self.sink.push_message(Bytes::from_owner(ChargedMessage { json, _permit: permit }));
        Ok(())
    }

    /// Returns `None` if the worker has stopped accepting runs.
    pub fn assign_run(self: &Arc<Self>, permit: RunPermit, memory: Permit) -> Option<Assignment> {
        let mut state = self.state.lock();
        self.is_accepting_runs().then(|| {
            state.last_id += 1;
            let (run_id, mailbox) = (state.last_id, Arc::new(Mailbox::new(memory, permit)));
            state.mailboxes.insert(run_id, mailbox.clone());
            Assignment { worker: self.clone(), run_id, mailbox, probation: None }
        })
    }

    /// Evicts the runs whose executors wait for something other than the worker, such as bulk storage, while other sessions
    /// are starved. It ends once the worker drains or is lost.
    pub async fn preempt_idle_runs(self: Arc<Self>) {
        while self.run_permits.wait_for_waiter().await {
            let (starvation, now) = (self.run_permits.find_starvation(), Instant::now());
            // A session gains nothing from its own runs.
            let is_preemptible = |session| starvation.sessions.iter().any(|&other| other != session);
            let preempt_run =
                |(&run_id, mailbox): (&RunId, &Arc<Mailbox>)| Some((run_id, mailbox.preempt_run(now, is_preemptible)?));
            let runs = Vec::from_iter(
                self.state.lock().mailboxes.iter().filter_map(preempt_run).take(starvation.waiter_count),
            );
            for (run_id, _permit) in runs {
                metrics::counter!("quirelog_worker_preempted_runs_total").increment(1);
                self.send_message(&ServerMessage::Evict { run_id, keeps_attempts: true });
            }
            sleep(PREEMPTION_INTERVAL).await;
        }
    }

    pub fn find_mailbox(&self, run_id: RunId) -> Option<Arc<Mailbox>> {
        self.state.lock().mailboxes.get(&run_id).cloned()
    }

    /// Returns `None` if the worker stops accepting runs first.
    pub async fn acquire_isolation(self: &Arc<Self>) -> Option<IsolationLock> {
        let (sender, receiver) = oneshot::channel();
        let lock_id = {
            let mut state = self.state.lock();
            state.last_id += 1;
            let lock_id = self.is_accepting_runs().then_some(state.last_id)?;
            state.lock_requests.insert(lock_id, sender);
            lock_id
        };
        let lock = IsolationLock { worker: self.clone(), lock_id };
        self.send_message(&ServerMessage::AcquireIsolation { lock_id });
        receiver.await.ok().map(|()| lock)
    }

    pub fn grant_isolation(&self, lock_id: LockId) {
        if let Some(sender) = self.state.lock().lock_requests.remove(&lock_id) {
            _ = sender.send(());
        }
    }

    pub fn start_drain(&self) {
        let mut state = self.state.lock();
        self.is_draining.store(true, Ordering::Relaxed);
        self.run_permits.close();
        state.lock_requests.clear();
        state.mailboxes.values().for_each(|mailbox| mailbox.wake_reader());
        if state.mailboxes.is_empty() {
            self.send_message(&ServerMessage::Drained);
        }
    }

    /// Returns the number of runs that the worker held.
    pub fn mark_lost(&self) -> usize {
        let mut state = self.state.lock();
        self.run_permits.close();
        state.mailboxes.values().for_each(|mailbox| mailbox.interrupt_run(Interruption::WorkerLost));
        state.lock_requests.clear();
        state.mailboxes.drain().count()
    }
}

impl Assignment {
    /// Resolves once the worker drains or is lost. Call it before the run begins, since it takes the mailbox's wake-ups.
    pub async fn wait_until_worker_leaves(&self) {
        while self.worker.is_accepting_runs() {
            self.mailbox.wait_for_change().await;
        }
    }
}

impl Drop for Assignment {
    fn drop(&mut self) {
        let mut state = self.worker.state.lock();
        if state.mailboxes.remove(&self.run_id).is_some()
            && state.mailboxes.is_empty()
            && !self.worker.is_accepting_runs()
        {
            self.worker.send_message(&ServerMessage::Drained);
        }
    }
}

impl Drop for IsolationLock {
    fn drop(&mut self) {
        self.worker.state.lock().lock_requests.remove(&self.lock_id);
        self.worker.send_message(&ServerMessage::ReleaseIsolation { lock_id: self.lock_id });
    }
}
