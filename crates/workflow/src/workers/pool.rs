//! Chooses the worker of a run.
//!
//! Rendezvous hashing on the workflow spreads even one session's runs over all workers, and makes a session's next owner
//! choose the worker that still has the workflow's attempts.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::FutureExt;
use futures::future::select_all;
use parking_lot::RwLock;
use quirelog_api::worker::WorkerInfo;
use quirelog_engine::session::Session;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::suspects::{Admission, Suspects};
use super::worker::{Assignment, Worker};

#[derive(Default)]
pub struct WorkerPool {
    workers: RwLock<Vec<Arc<Worker>>>,
    arrival: Notify,
    /// Grows whenever a worker brings code that no other one has.
    code_generation: watch::Sender<u64>,
    pub(super) suspects: Suspects,
}

#[derive(Clone, Copy)]
pub struct RunRequest<'a> {
    pub session: &'a Session,
    pub workflow_id: &'a str,
    pub name: &'a str,
    /// The builds whose code has paused the workflow.
    pub excluded_builds: &'a [String],
}

pub enum Placement {
    Assigned(Assignment),
    NoWorker,
    /// The workflow has ended too many workers. It holds the reason of its pause.
    Blamed(String),
}

impl WorkerPool {
    /// `send_welcome` runs when starts are already accepted, and before any run is assigned.
    pub(super) fn add_worker(&self, worker: &Arc<Worker>, send_welcome: impl FnOnce()) {
        let mut workers = self.workers.write();
        let has_same_code = |other: &Arc<Worker>| {
            let (info, other_info) = (&worker.info, &other.info);
            other.is_accepting_runs()
                && (&info.build_id, &info.prefix, &info.workflows)
                    == (&other_info.build_id, &other_info.prefix, &other_info.workflows)
        };
        let has_new_code = !workers.iter().any(has_same_code);
        workers.push(worker.clone());
        send_welcome();
        drop(workers);
        tokio::spawn(worker.clone().preempt_idle_runs());
        metrics::gauge!("quirelog_workers").increment(1);
        if has_new_code {
            self.advance_code_generation();
        }
        self.arrival.notify_waiters();
        self.suspects.remove_expired();
    }

    pub(super) fn remove_worker(&self, worker: &Arc<Worker>) {
        self.workers.write().retain(|other| !Arc::ptr_eq(other, worker));
        metrics::gauge!("quirelog_workers").decrement(1);
    }

    pub fn list_workers(&self) -> Vec<WorkerInfo> {
        self.workers.read().iter().map(|worker| worker.describe_worker()).collect()
    }

    /// Each name that a connected worker runs, with the prefix of its sessions, by the prefix of its token.
    pub fn list_workflows(&self) -> BTreeMap<String, BTreeSet<(String, String)>> {
        let mut workflows_by_token = BTreeMap::<_, BTreeSet<_>>::new();
        for worker in self.workers.read().iter() {
            let workflows = worker.info.workflows.iter().map(|name| (name.clone(), worker.info.prefix.clone()));
            workflows_by_token.entry(worker.permissions.prefix.clone()).or_default().extend(workflows);
        }
        workflows_by_token
    }

    /// Makes the paused workflows be checked again, as the arrival of new code does.
    pub(crate) fn advance_code_generation(&self) {
        self.code_generation.send_modify(|generation| *generation += 1);
    }

    pub fn watch_code_generation(&self) -> watch::Receiver<u64> {
        self.code_generation.subscribe()
    }

    /// Whether no worker accepts runs.
    pub fn is_empty(&self) -> bool {
        !self.workers.read().iter().any(|worker| worker.is_accepting_runs())
    }

    /// Resolves once any worker accepts runs.
    pub async fn wait_for_worker(&self) {
        loop {
            let arrival = self.arrival.notified();
            if !self.is_empty() {
                return;
            }
            arrival.await;
        }
    }

    pub fn has_worker(&self, session_id: &str, name: &str, excluded_builds: &[String]) -> bool {
        let workers = self.workers.read();
        workers
            .iter()
            .any(|worker| worker.can_run(session_id, name) && !excluded_builds.contains(&worker.info.build_id))
    }

    /// Returns `None` if `place_run` would wait.
    pub(crate) fn try_place_run(&self, request: RunRequest<'_>) -> Option<Placement> {
        if self.suspects.contains(request.session.id(), request.workflow_id) {
            return None;
        }
        let candidates = self.list_candidates(request);
        if candidates.is_empty() {
            return Some(Placement::NoWorker);
        }
        try_assign_run(&candidates, request.session).map(Placement::Assigned)
    }

    /// Waits while all workers with the code are full, and for the turn of a workflow that is suspected of ending them.
    pub(crate) async fn place_run(&self, request: RunRequest<'_>) -> Placement {
        let mut turn = match self.suspects.admit_workflow(request.session.id(), request.workflow_id).await {
            Admission::Unsuspected => None,
            Admission::Suspected(turn) => Some(turn),
            Admission::Blamed(reason) => return Placement::Blamed(reason),
        };
        loop {
            let avoided_worker = turn.as_ref().and_then(|turn| turn.get_avoided_worker());
            let Some(mut assignment) = self.wait_for_assignment(request, avoided_worker).await else {
                return Placement::NoWorker;
            };
            let mut isolation_lock = None;
            if turn.as_ref().is_some_and(|turn| turn.needs_isolation()) {
                isolation_lock = assignment.worker.acquire_isolation().await;
                if isolation_lock.is_none() {
                    continue;
                }
            }
            if let Some(turn) = &mut turn
                && let Some(period) = turn.get_control_period()
                && timeout(period, assignment.wait_until_worker_leaves()).await.is_ok()
            {
                if !assignment.worker.is_draining.load(Ordering::Relaxed) {
                    self.suspects.record_control_loss(request.session.id(), request.workflow_id, turn);
                }
                continue;
            }
            assignment.probation = turn.take().map(|turn| turn.start_probation(isolation_lock));
            return Placement::Assigned(assignment);
        }
    }

    async fn wait_for_assignment(&self, request: RunRequest<'_>, avoided_worker: Option<&str>) -> Option<Assignment> {
        loop {
            let arrival = self.arrival.notified();
            let mut candidates = self.list_candidates(request);
            candidates.sort_by_key(|worker| Some(&*worker.info.id) == avoided_worker);
            if candidates.is_empty() {
                return None;
            }
            let acquisitions =
                candidates.iter().map(|worker| worker.run_permits.acquire(request.session.get_key()).boxed());
            let (permit, index) = tokio::select! {
                biased;
                (permit, index, _) = select_all(acquisitions) => (permit, index),
                () = arrival => continue,
            };
            let memory = request.session.get_admission().work_memory.create_permit(request.session.get_key());
            if let Some(assignment) = permit.and_then(|permit| candidates[index].assign_run(permit, memory)) {
                return Some(assignment);
            }
        }
    }

    /// The preferred one first.
    fn list_candidates(&self, request: RunRequest<'_>) -> Vec<Arc<Worker>> {
        let session_id = request.session.id().as_str();
        let is_candidate = |worker: &&Arc<Worker>| {
            worker.can_run(session_id, request.name) && !request.excluded_builds.contains(&worker.info.build_id)
        };
        let mut candidates = Vec::from_iter(self.workers.read().iter().filter(is_candidate).cloned());
        let seed = xxh3_64_with_seed(request.workflow_id.as_bytes(), xxh3_64(session_id.as_bytes()));
        candidates.sort_by_cached_key(|worker| Reverse(xxh3_64_with_seed(worker.info.id.as_bytes(), seed)));
        candidates
    }
}

fn try_assign_run(candidates: &[Arc<Worker>], session: &Session) -> Option<Assignment> {
    candidates.iter().find_map(|worker| {
        let permit = worker.run_permits.try_acquire(session.get_key())?;
        worker.assign_run(permit, session.get_admission().work_memory.create_permit(session.get_key()))
    })
}
