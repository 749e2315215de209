//! A serving process inside the caller's runtime, over any store, bulk storage and clock.

use std::sync::Arc;

use quirelog_pages::bulk::BulkStore;
use quirelog_protocol::Store;
use quirelog_protocol::control::ServerId;
use tokio::task::JoinHandle;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::App;
pub use crate::clock::{Clock, ClockReading, SystemClock};
use crate::engine::Engine;
pub use crate::engine::{EngineConfig, Limits};
pub use crate::http::{Listener, Peer, PeerError};
use crate::http::{Service, serve_connections};
use crate::security::Security;

/// The HTTP listener and the engine behind it. Dropping it stops both without a handover.
pub struct Server {
    service: Arc<Service>,
    listener_task: JoinHandle<()>,
    listener_guard: Option<DropGuard>,
}

impl Server {
    /// Answers health checks at once. Other requests get `unavailable` until `join_cluster` returns.
    pub fn listen(listener: impl Listener, limits: &Limits, security: Security) -> anyhow::Result<Self> {
        security.check_listen_address(listener.get_address()?)?;
        let service = Arc::new(Service::new(limits, security));
        let shutdown = CancellationToken::new();
        let listener_task =
            tokio::spawn(serve_connections(listener, service.clone(), shutdown.clone().cancelled_owned()));
        Ok(Self { service, listener_task, listener_guard: Some(shutdown.drop_guard()) })
    }

    /// Starts the engine, and returns its identity once the control group has registered it.
    pub async fn join_cluster(
        &mut self,
        app: App,
        store: Arc<dyn Store>,
        bulk: Arc<dyn BulkStore>,
        clock: Arc<dyn Clock>,
        config: EngineConfig,
    ) -> anyhow::Result<ServerId> {
        anyhow::ensure!(self.service.engine.get().is_none(), "this server has already joined a cluster");
        let engine = Engine::start(store, bulk, clock, Arc::new(app.registry), config).await?;
        Ok(self.service.engine.get_or_init(|| engine).membership.server)
    }

    /// Hands the sessions over, finishes the requests in progress, and leaves the cluster.
    pub async fn stop(mut self) {
        let Some(engine) = self.service.engine.get() else { return };
        engine.drain().await;
        self.listener_guard = None;
        if let Err(error) = (&mut self.listener_task).await {
            tracing::error!(%error, "the listener failed");
        }
        engine.stop().await;
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Some(engine) = self.service.engine.get() {
            engine.abort();
        }
    }
}
