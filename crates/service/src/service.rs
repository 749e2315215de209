//! The service's state. Each group of operations adds its methods in a module of its own.

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};

use futures::future::Either;
use quirelog_admission::{Class, SessionKey};
use quirelog_api::cluster::ReadinessReply;
use quirelog_engine::Engine;
use quirelog_engine::error::{Error, Result};
use quirelog_format::SessionId;
use quirelog_workflow::{Registry, Runtime};

use crate::admission::RequestAdmission;
use crate::authorization::Grant;
use crate::context::{RequestContext, RequestOptions};
use crate::export_pin::ExportPins;
use crate::interactive::TransactionTable;
use crate::link::PeerLink;
use crate::peers::Peers;
use crate::routing::Router;
use crate::running_requests::{Registration, RequestId, RunningRequests};
use crate::workers::record_worker_workflows;

/// An engine and its workflow runtime, as a member of the cluster.
pub struct SessionService {
    pub engine: Arc<Engine>,
    pub(crate) workflows: Arc<Runtime>,
    pub(crate) registry: Arc<Registry>,
    pub(crate) peers: Arc<Peers>,
    pub(crate) router: Router,
    pub(crate) transactions: TransactionTable,
    pub(crate) export_pins: ExportPins,
    /// The last revision of the registered migrations that every serving process is known to have.
    pub(crate) propagated_migration_revision: AtomicU64,
    running_requests: RunningRequests,
}

impl SessionService {
    /// Starts `engine`, and returns once the process has joined the cluster. Workflows run while the result exists.
    pub async fn start(engine: Arc<Engine>, registry: Arc<Registry>, link: Arc<dyn PeerLink>) -> Arc<Self> {
        let service = Arc::new_cyclic(|service: &Weak<Self>| {
            let workflows = Arc::new(Runtime::new(engine.clone(), registry.clone(), service.clone()));
            Self {
                peers: Peers::new(engine.clone(), registry.clone(), workflows.clone(), link.clone()),
                workflows,
                router: Router::new(engine.clone(), link),
                propagated_migration_revision: AtomicU64::new(0),
                transactions: TransactionTable::default(),
                export_pins: ExportPins::new(engine.config.limits.work_memory_bytes),
                running_requests: RunningRequests::default(),
                registry,
                engine,
            }
        });
        service.engine.start(Arc::<Runtime>::downgrade(&service.workflows)).await;
        service.workflows.spawn_tasks();
        service.engine.spawn_task(&tokio::runtime::Handle::current(), |_| service.peers.clone().watch_members());
        service.engine.spawn_task(&tokio::runtime::Handle::current(), |engine| {
            record_worker_workflows(service.workflows.clone(), engine)
        });
        service
    }

    /// A process that can serve some shards is ready, because a load balancer would otherwise stop those too.
    pub fn check_readiness(&self) -> Result<ReadinessReply> {
        self.engine.rollback_detector.check_readiness()?;
        self.engine.membership.check_readiness().map_err(Error::unavailable)?;
        let reply = self.describe_availability();
        if reply.unavailable_shards.len() == self.engine.list_shards().count() {
            return Err(Error::unavailable(
                "no shard answers: they have no quorum or await the bucket after a power loss, or this process is cut off",
            ));
        }
        Ok(reply)
    }

    /// Also sets the gauges of unavailable and underreplicated groups.
    pub fn describe_availability(&self) -> ReadinessReply {
        let unavailable_shards =
            Vec::from_iter(self.engine.rollback_detector.list_unavailable_shards().iter().map(|shard| shard.0));
        let is_control_group_available = self.engine.membership.is_control_group_available();
        let group_count = unavailable_shards.len() + usize::from(!is_control_group_available);
        metrics::gauge!("quirelog_unavailable_groups").set(group_count as f64);
        let map = self.engine.membership.get_routes().map.clone();
        let shard_count = map.shard_replicas.iter().filter(|nodes| nodes.len() < map.replica_count.get()).count();
        metrics::gauge!("quirelog_underreplicated_shards").set(shard_count as f64);
        let status = if group_count == 0 { "ready" } else { "degraded" }.to_owned();
        ReadinessReply { status, unavailable_shards, is_control_group_available }
    }

    /// Fails for a copy of a request that is still in progress.
    pub fn register_request(&self, id: &RequestId) -> Result<Registration<'_>> {
        self.running_requests.register_request(id)
    }

    /// While refusals wait, a new connection would only add to them, so it waits too.
    pub async fn wait_for_connection_turn(&self) {
        self.engine.resources.admission.cpu.wait_for_turn(Class::Connection, SessionKey::PROCESS).await;
    }

    pub fn create_admission(&self, session: &SessionId) -> RequestAdmission<'_> {
        RequestAdmission { admission: &self.engine.resources.admission, session: session.into() }
    }

    /// A context serves one request, since it holds that request's idempotency key.
    pub fn create_context(&self, session: SessionId, grant: Grant, options: RequestOptions) -> RequestContext {
        RequestContext::new(&self.engine, session, grant, options)
    }

    /// Runs `work` on the session's owner. If `keep_open` is false, it leaves no session open that was closed.
    pub(crate) fn run_with_residency<F: Future>(
        &self,
        context: &RequestContext,
        keep_open: Option<bool>,
        work: impl FnOnce() -> F,
    ) -> impl Future<Output = F::Output> {
        match keep_open {
            Some(false) => Either::Left(Box::pin(self.engine.visit_session(&context.session, work))),
            _ => Either::Right(work()),
        }
    }

    /// For a request that this process makes itself.
    pub(crate) fn create_internal_context(&self, session: SessionId) -> RequestContext {
        self.create_context(session, Grant::Peer, RequestOptions::default())
    }
}
