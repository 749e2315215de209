//! The transport between serving processes: pooled HTTP connections, unless the embedder supplies another.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use futures::future::BoxFuture;
use http::{Request, Uri};
use hyper_rustls::{FixedServerNameResolver, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::{Connect, HttpConnector};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use quirelog_protocol::net::get_node_server_name;
use rustls::ClientConfig;

use super::Response;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// Keepalive probes detect an owner that this process cannot reach although the control group can.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
const KEEPALIVE_PROBE_COUNT: u32 = 3;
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
    /// No connection was established, so the other process did not receive the request.
    #[error("{0}")]
    NotSent(String),
    #[error("{0}")]
    NoReply(String),
}

impl<C: Connect + Clone + Send + Sync + 'static> Transport for Client<C, Body> {
    fn send_request(&self, request: Request<Body>) -> BoxFuture<'static, Result<Response, TransportError>> {
        let response = self.request(request);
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
    let mut builder = Client::builder(TokioExecutor::new());
    builder
        .pool_timer(TokioTimer::new())
        .pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
        .pool_max_idle_per_host(MAX_IDLE_CONNECTIONS_PER_OWNER);
    let Some(config) = tls_config else { return Arc::new(builder.build(connector)) };
    connector.enforce_http(false);
    let tls_builder = HttpsConnectorBuilder::new().with_tls_config(config).https_only();
    let resolver = FixedServerNameResolver::new(get_node_server_name());
    Arc::new(builder.build(tls_builder.with_server_name_resolver(resolver).enable_http1().wrap_connector(connector)))
}
