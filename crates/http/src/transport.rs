//! The transport between serving processes: pooled HTTP connections, unless the embedder supplies another.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use futures::future::BoxFuture;
use http::{Request, Uri};
use hyper_rustls::{FixedServerNameResolver, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::{Connect, HttpConnector};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use quirelog_protocol::net::get_node_server_name;
use rustls::ClientConfig;

use crate::response::Response;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// Keepalive probes detect an owner that this process cannot reach although the control group can.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
const KEEPALIVE_PROBE_COUNT: u32 = 3;
/// Keepalive probes are not sent while data is unacknowledged, so a shared connection needs pings too.
const PING_TIMEOUT: Duration = Duration::from_secs(6);
/// A larger body could exhaust the flow control window of a shared connection while its request waits for admission.
const MAX_SHARED_BODY_BYTES: u64 = 16 << 10;
/// A reply that waits for memory holds its stream's window, so thousands of those must fit in that of the connection.
const REPLY_WINDOW_BYTES: u32 = 256 << 10;
const CONNECTION_WINDOW_BYTES: u32 = i32::MAX as u32;
const MAX_IDLE_CONNECTIONS_PER_OWNER: usize = 512;
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(20);

/// Carries forwarded requests, messages and health checks to other serving processes.
pub trait Transport: Send + Sync + 'static {
    /// Sends `request`, at most once, to the process that its URI names.
    fn send_request(&self, request: Request<Body>) -> BoxFuture<'static, Result<Response, TransportError>>;

    /// Looks up the host of `uri`, as a new connection does, and discards the result.
    fn resolve_host(&self, _uri: &Uri) -> BoxFuture<'static, ()> {
        Box::pin(std::future::ready(()))
    }
}

#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    /// No connection was established, or the process belongs to another cluster, so the request has no effect.
    #[error("{0}")]
    NotSent(String),
    #[error("{0}")]
    NoReply(String),
}

struct Pools<C> {
    /// One HTTP/2 connection to each process. A failover forwards hundreds of requests at once, and a TLS handshake for
    /// each would take the CPU time that the opens need. See journal/client-failover.md.
    shared: Client<C, Body>,
    /// One HTTP/1.1 connection for each request in progress.
    exclusive: Client<C, Body>,
}

impl<C: Connect + Clone> Pools<C> {
    fn new(shared_connector: C, exclusive_connector: C) -> Self {
        let mut builder = Client::builder(TokioExecutor::new());
        builder
            .timer(TokioTimer::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
            .pool_max_idle_per_host(MAX_IDLE_CONNECTIONS_PER_OWNER);
        let exclusive = builder.build(exclusive_connector);
        builder.http2_only(true).http2_keep_alive_interval(KEEPALIVE_INTERVAL).http2_keep_alive_timeout(PING_TIMEOUT);
        builder.http2_initial_stream_window_size(REPLY_WINDOW_BYTES);
        builder.http2_initial_connection_window_size(CONNECTION_WINDOW_BYTES);
        Self { shared: builder.build(shared_connector), exclusive }
    }
}

impl<C: Connect + Clone + Send + Sync + 'static> Transport for Pools<C> {
    fn send_request(&self, request: Request<Body>) -> BoxFuture<'static, Result<Response, TransportError>> {
        let is_small = request.body().size_hint().upper().is_some_and(|size_bytes| size_bytes <= MAX_SHARED_BODY_BYTES);
        let response = if is_small { &self.shared } else { &self.exclusive }.request(request);
        Box::pin(async move {
            match response.await {
                Ok(response) => Ok(response.map(Body::new)),
                Err(error) if error.is_connect() => Err(TransportError::NotSent(error.to_string())),
                Err(error) => Err(TransportError::NoReply(error.to_string())),
            }
        })
    }

    fn resolve_host(&self, uri: &Uri) -> BoxFuture<'static, ()> {
        let host = uri.host().unwrap_or_default().trim_matches(['[', ']']).to_owned();
        Box::pin(async move { _ = tokio::net::lookup_host((host, 0)).await })
    }
}

pub fn create_tcp_transport(tls_config: Option<ClientConfig>) -> Arc<dyn Transport> {
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
    connector.set_keepalive(Some(KEEPALIVE_INTERVAL));
    connector.set_keepalive_interval(Some(KEEPALIVE_INTERVAL));
    connector.set_keepalive_retries(Some(KEEPALIVE_PROBE_COUNT));
    let Some(config) = tls_config else { return Arc::new(Pools::new(connector.clone(), connector)) };
    connector.enforce_http(false);
    let create_builder = || {
        let builder = HttpsConnectorBuilder::new().with_tls_config(config.clone()).https_only();
        builder.with_server_name_resolver(FixedServerNameResolver::new(get_node_server_name()))
    };
    let shared_connector = create_builder().enable_http2().wrap_connector(connector.clone());
    Arc::new(Pools::new(shared_connector, create_builder().enable_http1().wrap_connector(connector)))
}
