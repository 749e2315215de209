//! A serving process inside the caller's runtime, over any store, bulk storage and clock.

use std::sync::Arc;

use quirelog_engine::Engine;
pub use quirelog_engine::clock::{Clock, ClockReading, SystemClock};
pub use quirelog_engine::{EngineConfig, Limits};
use quirelog_http::security::Security;
use quirelog_http::{Handler, HttpLink, create_tcp_transport, serve_connections};
pub use quirelog_http::{Listener, Transport, TransportError};
use quirelog_pages::bulk::BulkStore;
use quirelog_protocol::Store;
use quirelog_protocol::control::ServerId;
use quirelog_service::SessionService;
use tokio::task::JoinHandle;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::App;

/// The HTTP listener and the engine behind it. Dropping it stops both without a handover.
pub struct Server {
    handler: Arc<Handler>,
    listener_task: JoinHandle<()>,
    listener_guard: Option<DropGuard>,
    transport: Option<Arc<dyn Transport>>,
}

impl Server {
    /// Answers health checks at once. Other requests get `unavailable` until `join_cluster` returns.
    pub fn listen(listener: impl Listener, limits: &Limits, security: Security) -> anyhow::Result<Self> {
        security.check_listen_address(listener.get_address()?)?;
        let handler = Arc::new(Handler::new(limits, security));
        let shutdown = CancellationToken::new();
        let listener_task =
            tokio::spawn(serve_connections(listener, handler.clone(), shutdown.clone().cancelled_owned()));
        Ok(Self { handler, listener_task, listener_guard: Some(shutdown.drop_guard()), transport: None })
    }

    /// Replaces TCP, and with it `EngineConfig::peer_tls`, on the way to other serving processes. It takes effect in
    /// `join_cluster`.
    pub fn set_transport(&mut self, transport: Arc<dyn Transport>) {
        self.transport = Some(transport);
    }

    /// Starts the engine, and returns its identity once the control group has registered it.
    pub async fn join_cluster(
        &mut self,
        app: App,
        store: Arc<dyn Store>,
        bulk: Arc<dyn BulkStore>,
        clock: Arc<dyn Clock>,
        mut config: EngineConfig,
    ) -> anyhow::Result<ServerId> {
        anyhow::ensure!(self.handler.get_service().is_none(), "this server has already joined a cluster");
        let transport = self.transport.clone().unwrap_or_else(|| create_tcp_transport(config.peer_tls.clone()));
        config.code_hash = app.registry.compute_code_hash();
        let engine = Engine::connect(store, bulk, clock, config).await?;
        let (server, link) = (engine.membership.server, HttpLink::new(engine.clone(), transport));
        self.handler.set_service(SessionService::start(engine, Arc::new(app.registry), link).await);
        Ok(server)
    }

    /// Hands the sessions over, finishes the requests in progress, and leaves the cluster.
    pub async fn stop(mut self) {
        let Some(SessionService { engine, .. }) = self.handler.get_service() else { return };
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
        if let Some(SessionService { engine, .. }) = self.handler.get_service() {
            engine.abort();
        }
    }
}
