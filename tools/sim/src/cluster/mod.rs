//! Runs the processes through the three phases of a simulation: faults, recovery under load, and the audit.

mod faults;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::FutureExt;
use tokio::sync::oneshot;

use crate::checker::ReplicaChecker;
use crate::environment::{Host, Process, World};
use crate::fault_plan::generate_faults;
use crate::scenario::{FAULT_PHASE_MS, Scenario};
use crate::store_node::StoreNode;
use crate::{Check, Suite, checker, engine, operator, server};

const PROGRESS_TIMEOUT_MS: u64 = 120_000;
/// How often a store node refreshes its status.
const STATUS_INTERVAL_MS: u64 = 100;

pub struct Cluster {
    world: Arc<World>,
    scenario: Arc<Scenario>,
    stores: BTreeMap<Host, StoreNode>,
    processes: BTreeMap<Host, Process>,
    start_times_ms: BTreeMap<Host, u64>,
    stop_signals: BTreeMap<Host, oneshot::Sender<()>>,
    replica_checker: ReplicaChecker,
}

fn is_finished(completion: &mut oneshot::Receiver<()>) -> bool {
    completion.try_recv().is_ok()
}

impl Cluster {
    pub fn new(world: Arc<World>, suite: Suite) -> Self {
        let scenario = Arc::new(Scenario::generate(world.clone(), suite));
        let stores = (1..=scenario.store_count).map(|node| (Host::Store(node), StoreNode::format(&scenario, node)));
        let start_times_ms = scenario.list_hosts().into_iter().map(|host| (host, 0)).collect();
        let (processes, stop_signals, replica_checker) = Default::default();
        Self { world, stores: stores.collect(), scenario, processes, start_times_ms, stop_signals, replica_checker }
    }

    pub fn run(mut self) {
        let mut faults = generate_faults(&self.scenario);
        let mut workload = (self.scenario.suite != Suite::Pages)
            .then(|| self.start_task(Host::Client, engine::run_workload(self.scenario.clone())));
        if self.scenario.suite == Suite::Backup {
            self.start_task(Host::Auditor, engine::run_drills(self.scenario.clone()));
        }
        if self.scenario.changes_replica_count {
            self.start_task(Host::Auditor, operator::change_replica_counts(self.scenario.clone()));
        }
        while self.world.get_time_ms() < FAULT_PHASE_MS && !self.world.has_violation() {
            while let Some(planned) = faults.pop_front_if(|planned| planned.start_ms <= self.world.get_time_ms()) {
                self.inject_fault(planned);
            }
            self.run_millisecond();
        }

        if self.scenario.suite == Suite::Pages {
            self.run_until("a new commit in every session", |cluster| {
                let Scenario { sessions, history, .. } = &*cluster.scenario;
                sessions.iter().all(|session| history.has_acknowledged_step_since(session, FAULT_PHASE_MS))
            });
        } else {
            self.run_until("the clients' last operations", |_| workload.as_mut().is_some_and(is_finished));
            if self.scenario.suite.can_lose_data() {
                self.run_to_end(Host::Client, "the last reads", engine::read_sessions(self.scenario.clone()));
                return self.check_forced_recovery();
            }
            self.run_to_end(Host::Client, "the workflows", engine::wait_for_recovery(self.scenario.clone()));
            // New processes have empty caches.
            self.scenario.list_servers().into_iter().for_each(|host| self.crash_process(host, 0));
            self.run_to_end(Host::Client, "the last reads", engine::read_sessions(self.scenario.clone()));
        }
        if self.scenario.suite == Suite::Backup {
            self.run_to_end(Host::Auditor, "the deletion of the backup", engine::delete_backup(self.scenario.clone()));
        }

        for host in self.scenario.list_servers() {
            self.crash_process(host, u64::MAX);
        }
        self.run_to_end(Host::Auditor, "the end of the audit", checker::run_audit(self.scenario.clone()));
        self.run_until("ready store nodes", |cluster| cluster.stores.values().all(|store| store.get_status().is_ready));
    }

    /// The survivor lacks the newest commits, but every page of the state that it has must still be readable.
    fn check_forced_recovery(&mut self) {
        // Of four nodes, the survivor may have no replica of a group.
        if self.scenario.suite != Suite::LostDisks || self.scenario.store_count != 3 {
            return;
        }
        self.scenario.list_hosts().into_iter().for_each(|host| self.crash_process(host, u64::MAX));
        let survivor = Host::Store(self.scenario.surviving_node);
        self.stores.entry(survivor).and_modify(|store| store.force_recovery(&self.scenario));
        self.start_times_ms.insert(survivor, 0);
        let audit = checker::verify_sessions(self.scenario.clone()).map(drop);
        self.run_to_end(Host::Auditor, "the sessions after a forced recovery", audit);
        self.world.count_event("fault.forced_recoveries");
    }

    /// Replaces the process of `host`. The result tells when `main` has returned.
    fn start_task(&mut self, host: Host, main: impl Future<Output = ()> + Send + 'static) -> oneshot::Receiver<()> {
        self.kill_process(host);
        let (sender, receiver) = oneshot::channel();
        let process = Process::start(self.world.get_time_ms(), main.map(|()| _ = sender.send(())));
        self.processes.insert(host, process);
        receiver
    }

    fn run_to_end(&mut self, host: Host, description: &str, main: impl Future<Output = ()> + Send + 'static) {
        let mut completion = self.start_task(host, main);
        self.run_until(description, |_| is_finished(&mut completion));
    }

    fn run_until(&mut self, description: &str, mut condition: impl FnMut(&Self) -> bool) {
        let deadline_ms = self.world.get_time_ms() + PROGRESS_TIMEOUT_MS;
        while !self.world.has_violation() && !condition(self) {
            self.run_millisecond();
            if self.world.get_time_ms() == deadline_ms {
                let statuses: Vec<_> = self.stores.values().map(StoreNode::get_status).collect();
                let detail = format!("timed out waiting for {description}; store nodes: {statuses:?}");
                self.world.record_violation(Check::Progress, detail);
            }
        }
    }

    fn run_millisecond(&mut self) {
        self.world.advance_time();
        let time_ms = self.world.get_time_ms();
        for (host, _) in self.start_times_ms.extract_if(.., |_, start_ms| *start_ms <= time_ms) {
            let process = match self.stores.get_mut(&host) {
                Some(store) => store.start_process(&self.scenario),
                None if self.scenario.suite == Suite::Pages => {
                    Process::start(time_ms, server::run_server(self.scenario.clone(), host))
                }
                None => {
                    let (sender, stop_signal) = oneshot::channel();
                    self.stop_signals.insert(host, sender);
                    Process::start(time_ms, engine::run_engine(self.scenario.clone(), host, stop_signal))
                }
            };
            self.processes.insert(host, process);
        }
        let notified_hosts = self.world.take_notified_hosts();
        for (host, process) in &mut self.processes {
            let _span = tracing::info_span!("process", ?host, time_ms).entered();
            process.run_until(time_ms, notified_hosts.contains(host));
        }
        let exits = std::mem::take(&mut *self.scenario.exits.lock());
        for (host, blocking_work) in exits {
            self.scenario.network.close_host(host);
            self.processes.remove(&host).expect("the process has just run").exit(blocking_work);
            self.start_times_ms.insert(host, time_ms + self.world.draw_number(1..500));
        }
        self.scenario.network.close_dropped_sockets();
        for (&host, store) in self.stores.iter().filter(|(host, _)| notified_hosts.contains(host)) {
            self.replica_checker.check_disk(&self.world, host, &store.disk.image.lock());
        }
        if time_ms.is_multiple_of(STATUS_INTERVAL_MS) {
            let statuses: Vec<_> = self.stores.values().map(StoreNode::get_status).collect();
            self.scenario.has_unready_store.store(statuses.iter().any(|status| !status.is_ready), Ordering::Relaxed);
            statuses.into_iter().for_each(|status| self.replica_checker.check_status(&self.world, status));
        }
    }

    fn kill_process(&mut self, host: Host) {
        self.scenario.network.close_host(host);
        self.stores.get_mut(&host).into_iter().for_each(StoreNode::stop_disk_tasks);
        self.processes.remove(&host);
    }

    fn crash_process(&mut self, host: Host, restart_time_ms: u64) {
        self.kill_process(host);
        self.start_times_ms.insert(host, restart_time_ms);
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        while let Some(&host) = self.processes.keys().next() {
            self.kill_process(host);
        }
    }
}
