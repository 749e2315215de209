//! Keeps a request within its cluster, although an address can lead to a process of another one.
//!
//! Every reply names the cluster in a header. A client or a peer repeats that value in its requests, and a process of
//! another cluster refuses them.

use std::sync::{Arc, OnceLock};

use axum::body::Body;
use futures::FutureExt;
use futures::future::BoxFuture;
use http::{HeaderValue, Request, Uri};
use quirelog_engine::Engine;

use crate::headers::CLUSTER_IDENTITY;
use crate::response::Response;
use crate::transport::{Transport, TransportError};

/// The cluster id, which is equal for clusters with the same member addresses, and the random identity once there is one.
pub struct IdentityHeader {
    engine: Arc<Engine>,
    complete_value: OnceLock<HeaderValue>,
}

impl IdentityHeader {
    pub fn new(engine: Arc<Engine>) -> Self {
        Self { engine, complete_value: OnceLock::new() }
    }

    pub fn get_value(&self) -> HeaderValue {
        if let Some(value) = self.complete_value.get() {
            return value.clone();
        }
        let cluster_id = self.engine.membership.get_routes().map.settings.cluster_id.0;
        let convert = |text: String| HeaderValue::try_from(text).expect("hexadecimal digits are a header value");
        match self.engine.bucket_verifier.get_identity() {
            Some(identity) => {
                self.complete_value.get_or_init(|| convert(format!("{cluster_id:016x}-{:016x}", identity.0))).clone()
            }
            None => convert(format!("{cluster_id:016x}")),
        }
    }

    /// Compares the parts that both values have.
    pub fn matches(&self, other: &HeaderValue) -> bool {
        let own = self.get_value();
        let is_separator = |byte: &u8| *byte == b'-';
        own.as_bytes().split(is_separator).zip(other.as_bytes().split(is_separator)).all(|(own, other)| own == other)
    }

    fn check_reply(&self, response: Response) -> Result<Response, TransportError> {
        let is_success = response.status().is_success();
        match response.headers().get(CLUSTER_IDENTITY) {
            Some(value) if !self.matches(value) => {
                let detail = format!("the URL leads to another cluster, {value:?}");
                Err(if is_success { TransportError::NoReply(detail) } else { TransportError::NotSent(detail) })
            }
            None if is_success => {
                Err(TransportError::NoReply(format!("the reply lacks the header {CLUSTER_IDENTITY}")))
            }
            _ => Ok(response),
        }
    }
}

/// Reaches only the processes of one cluster.
pub struct ClusterTransport {
    pub transport: Arc<dyn Transport>,
    pub identity: Arc<IdentityHeader>,
}

impl Transport for ClusterTransport {
    fn send_request(&self, mut request: Request<Body>) -> BoxFuture<'static, Result<Response, TransportError>> {
        let identity = self.identity.clone();
        request.headers_mut().insert(CLUSTER_IDENTITY, identity.get_value());
        self.transport.send_request(request).map(move |response| identity.check_reply(response?)).boxed()
    }

    fn resolve_host(&self, uri: &Uri) -> BoxFuture<'static, ()> {
        self.transport.resolve_host(uri)
    }
}
