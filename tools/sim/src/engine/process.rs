//! Connects a production serving process to the simulated network, store, bulk storage and clock.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use futures::FutureExt;
use futures::future::BoxFuture;
use http::{Request, Response};
use quirelog::security::Security;
use quirelog::server::{Clock, EngineConfig, Listener, Server, Transport, TransportError};
use quirelog_protocol::net::Stream;
use tokio::sync::{mpsc, oneshot};

use super::workflow::create_app;
use crate::checker::ObservedStore;
use crate::environment::{BulkClient, Host, HostTransport, HttpError, World, format_server_url};
use crate::scenario::Scenario;

/// The wall-clock time at which a simulation starts: 2030-01-01T00:00:00Z.
pub const START_TIME_MS: u64 = 1_893_456_000_000;

/// Stops gracefully after `stop_signal`.
pub async fn run_engine(scenario: Arc<Scenario>, host: Host, stop_signal: oneshot::Receiver<()>) {
    let config = generate_config(&scenario, host);
    let listener = SimulatedListener(scenario.network.bind_listener(host));
    let mut server = Server::listen(listener, &config.limits, Security::default()).expect("the address is loopback");
    server.set_transport(scenario.create_transport(host));
    let serve = async {
        let store = ObservedStore::connect(scenario.clone(), host).await;
        let bulk = Arc::new(BulkClient { bucket: scenario.bucket.clone(), host });
        let clock = Arc::new(SimulatedClock(scenario.world.clone()));
        match server.join_cluster(create_app(scenario.clone()), store, bulk, clock, config).await {
            Ok(_) => {}
            Err(error) if scenario.suite.can_lose_data() => tracing::info!(%error, "the process refused to join"),
            Err(error) => panic!("{host:?} cannot join the cluster: {error:#}"),
        }
        std::future::pending::<()>().await
    };
    tokio::select! {
        biased;
        Ok(()) = stop_signal => {}
        () = serve => {}
    }
    server.stop().await;
    scenario.world.count_event("fault.graceful_stops");
    scenario.request_exit(host, async {}.boxed());
}

fn generate_config(scenario: &Scenario, host: Host) -> EngineConfig {
    let world = &scenario.world;
    let mut config = EngineConfig {
        name: format!("{host:?}"),
        url: format_server_url(host),
        pages: scenario.generate_pages_config(),
        failover_timeout: Duration::from_millis(world.draw_item(&[1_000, 10_000, 10_000])),
        garbage_collection_interval: Duration::from_millis(world.draw_item(&[200, 2_000])),
        sweep_interval: Duration::from_secs(2),
        ..EngineConfig::default()
    };
    if scenario.suite == crate::Suite::Backup {
        config.backup_interval = Duration::from_millis(world.draw_item(&[30, 100, 400]));
    }
    // No thread may block here, so all pages of a transaction must fit in the cache together.
    config.pages.read.memory_cache_bytes = 4 << 20;
    config.pool.page_size = world.draw_item(&[512, 1_024]);
    // A larger pool has several shards, and picks one by the identity of the thread.
    config.pool.max_idle_connections = world.draw_item(&[1, 16]);
    config
}

struct SimulatedListener(mpsc::UnboundedReceiver<Stream>);

impl Listener for SimulatedListener {
    type Stream = Stream;

    fn get_address(&self) -> io::Result<SocketAddr> {
        Ok(([127, 0, 0, 1], 0).into())
    }

    async fn accept_connection(&mut self) -> io::Result<Stream> {
        self.0.recv().await.ok_or(io::ErrorKind::ConnectionAborted.into())
    }
}

impl Transport for HostTransport {
    fn send_request(&self, request: Request<Body>) -> BoxFuture<'static, Result<Response<Body>, TransportError>> {
        self.network.world.count_event("requests.between_servers");
        let convert_error = |error| match error {
            HttpError::Refused => TransportError::NotSent("connection refused".to_owned()),
            HttpError::NoReply => TransportError::NoReply("connection closed".to_owned()),
        };
        self.send_http_request(request).map(move |result| result.map_err(convert_error)).boxed()
    }
}

struct SimulatedClock(Arc<World>);

impl Clock for SimulatedClock {
    fn now_ms(&self) -> u64 {
        START_TIME_MS + self.0.get_time_ms()
    }

    fn sleep_until(&self, time_ms: u64) -> BoxFuture<'static, ()> {
        let clock = Self(self.0.clone());
        Box::pin(async move {
            while let remaining_ms @ 1.. = time_ms.saturating_sub(clock.now_ms()) {
                tokio::time::sleep(Duration::from_millis(remaining_ms.min(1_000))).await;
            }
        })
    }
}
