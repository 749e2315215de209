//! Connects and lists workers, and records their workflows' names in the cluster map.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use quirelog_api::worker::{WorkerInfo, WorkerList};
use quirelog_engine::Engine;
use quirelog_engine::error::Result;
use quirelog_protocol::control::ControlCommand;
use quirelog_workflow::{MessageSink, Runtime, WorkerConnection};
use tokio::time::{sleep, timeout};

use crate::authorization::Grant;
use crate::change_sequence::change_cluster;
use crate::service::SessionService;

const LISTING_TIMEOUT: Duration = Duration::from_secs(2);
const RENEWAL_CHECK_INTERVAL: Duration = Duration::from_secs(3_600);
/// Also after a success, which bounds the changes of the map that workers can cause.
const RENEWAL_DELAY: Duration = Duration::from_millis(500);

impl SessionService {
    /// `sink` queues a message for the worker. Dropping the result disconnects it.
    pub fn connect_worker(&self, grant: &Grant, sink: Box<dyn MessageSink>) -> Result<WorkerConnection> {
        Ok(WorkerConnection::new(self.workflows.clone(), grant.get_worker_permissions()?, sink))
    }

    /// Returns once a worker is connected, and the workflows that waited for it are due. A serving process needs no call: it
    /// is for a test server, which must know when that has happened.
    pub async fn wait_for_worker(&self) -> Result<()> {
        self.workflows.workers.wait_for_worker().await;
        self.workflows.scan_stopped_workflows().await
    }

    /// Lists the workers that share a session with the grant's prefix.
    pub async fn list_workers(&self, grant: &Grant) -> WorkerList {
        let map = self.engine.membership.get_routes().map.clone();
        let fetches = map.servers.iter().map(|(&id, info)| async move {
            (&info.name, timeout(LISTING_TIMEOUT, self.peers.fetch_description(id, &info.url)).await)
        });
        let (mut workers_by_id, mut unavailable_servers) = (BTreeMap::new(), Vec::new());
        for (server_name, description) in join_all(fetches).await {
            let Ok(Ok(description)) = description else {
                unavailable_servers.push(server_name.clone());
                continue;
            };
            for worker in
                description.workers.into_iter().filter(|worker| grant.restrict_listing(&worker.prefix).is_ok())
            {
                match workers_by_id.entry((worker.id.clone(), worker.prefix.clone())) {
                    Entry::Vacant(entry) => _ = entry.insert(worker),
                    Entry::Occupied(mut entry) => merge_stream(entry.get_mut(), worker),
                }
            }
        }
        WorkerList { workers: workers_by_id.into_values().collect(), unavailable_servers }
    }
}

fn merge_stream(worker: &mut WorkerInfo, other_stream: WorkerInfo) {
    worker.connected_at = worker.connected_at.min(other_stream.connected_at);
    worker.servers.extend(other_stream.servers);
    worker.servers.sort();
    worker.run_count += other_stream.run_count;
    worker.max_run_count = worker.max_run_count.saturating_add(other_stream.max_run_count);
    worker.is_draining |= other_stream.is_draining;
}

/// Runs until the engine stops.
pub async fn record_worker_workflows(runtime: Arc<Runtime>, engine: Arc<Engine>) {
    let mut code_generation = runtime.workers.watch_code_generation();
    loop {
        code_generation.mark_unchanged();
        let (recorded, now_ms) = (engine.membership.get_routes().map.worker_workflows.clone(), engine.clock.now_ms());
        let workflows = recorded.select_renewals(runtime.workers.list_workflows(), now_ms);
        if !workflows.is_empty() {
            let command = ControlCommand::RenewWorkerWorkflows { workflows, now_ms };
            let result = change_cluster(&engine, command).await;
            sleep(RENEWAL_DELAY).await;
            if let Err(error) = result {
                tracing::debug!(%error, "cannot record the names of the workers' workflows");
            }
            continue;
        }
        _ = timeout(RENEWAL_CHECK_INTERVAL, code_generation.changed()).await;
    }
}
