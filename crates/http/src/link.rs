//! The service's link to other serving processes. It uses the same routes as clients do.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody, to_bytes};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use http::{HeaderMap, HeaderName, HeaderValue, Request};
use metrics::{Counter, counter};
use quirelog_api::activity::ServerActivity;
use quirelog_api::workflow::NewWorkflow;
use quirelog_engine::Engine;
use quirelog_engine::error::{Error, Outcome, OverloadScope, Result};
use quirelog_protocol::shard::ShardSequence;
use quirelog_protocol::version::VersionRange;
use quirelog_service::{OwnerRequest, PeerLink, ProcessDescription, RequestContext};
use serde::de::{DeserializeOwned, IgnoredAny};
use tokio::time::{Instant, sleep, timeout};

use crate::cluster_identity::{ClusterTransport, IdentityHeader};
use crate::headers::{BOUND_SEQUENCE, OVERLOAD_SCOPE, write_forwarding_headers};
use crate::route::Route;
use crate::session_routes::{encode_body, encode_request};
use crate::transport::{Transport, TransportError};

/// The `VersionRange` of the process that forwards a request.
const PROTOCOL_VERSIONS: HeaderName = HeaderName::from_static("quirelog-protocol-versions");

/// A paused process's kernel still answers keepalive probes, so a request that waits this long checks its `/healthz`.
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const HEALTH_CHECK_TIMEOUT: Duration = Duration::from_secs(3);
/// Far above any reply that an owner builds.
const MAX_REPLY_BYTES: usize = 1 << 30;
/// The limits on a request about a process, as opposed to a session.
const PROCESS_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_PROCESS_REPLY_BYTES: usize = 4 << 20;

pub struct HttpLink {
    engine: Arc<Engine>,
    transport: ClusterTransport,
    request_counter: Counter,
    protocol_versions: HeaderValue,
}

/// Returns the protocol version in which the owner reads and answers a forwarded request. A sender that lacks
/// `cluster_version` is no member, and omits the headers that the checks of that version need.
pub fn negotiate_version(headers: &HeaderMap, cluster_version: u32) -> Result<u32> {
    let text = headers.get(PROTOCOL_VERSIONS).and_then(|value| value.to_str().ok()).unwrap_or_default();
    let remote = text.parse().map_err(|error| Error::invalid_request(format!("{PROTOCOL_VERSIONS}: {error}")))?;
    let refuse =
        |cause: String| Error::unavailable(format!("the session's owner refused a forwarded request: {cause}"));
    let version = VersionRange::get_supported().negotiate_version(remote).map_err(|error| refuse(error.to_string()))?;
    if remote.max < cluster_version {
        return Err(refuse(format!(
            "its sender supports protocol versions {remote}, but the cluster version is {cluster_version}; upgrade the sender"
        )));
    }
    Ok(version)
}

impl PeerLink for HttpLink {
    fn forward_request<'a>(
        &'a self,
        owner_url: &'a str,
        assignment_version: u64,
        context: &'a RequestContext,
        request: OwnerRequest<'a>,
    ) -> BoxFuture<'a, Result<Bytes>> {
        Box::pin(async move {
            tokio::select! {
                biased;
                result = self.send_to_owner(owner_url, assignment_version, context, request) => result,
                // Without the control group, the slot of a paused owner never moves.
                error = wait_until_unresponsive(&self.transport, owner_url) => Err(error),
            }
        })
    }

    fn describe_process<'a>(&'a self, url: &'a str) -> BoxFuture<'a, Result<ProcessDescription>> {
        self.call_process(url, Route::DescribeProcess, Body::empty()).boxed()
    }

    fn fetch_activity<'a>(&'a self, url: &'a str) -> BoxFuture<'a, Result<ServerActivity>> {
        self.call_process(url, Route::GetServerActivity, Body::empty()).boxed()
    }

    fn validate_start<'a>(&'a self, url: &'a str, workflow: &'a NewWorkflow<'a>) -> BoxFuture<'a, Result<()>> {
        self.call_process(url, Route::ValidateStart, encode_body(workflow)).boxed()
    }
}

impl HttpLink {
    pub fn new(engine: Arc<Engine>, transport: Arc<dyn Transport>) -> Arc<Self> {
        Arc::new(Self {
            transport: ClusterTransport { transport, identity: Arc::new(IdentityHeader::new(engine.clone())) },
            engine,
            request_counter: counter!("quirelog_forwarded_requests_total"),
            protocol_versions: VersionRange::get_supported().to_string().try_into().expect("digits are a header value"),
        })
    }

    async fn send_to_owner(
        &self,
        owner_url: &str,
        assignment_version: u64,
        context: &RequestContext,
        request: OwnerRequest<'_>,
    ) -> Result<Bytes> {
        self.request_counter.increment(1);
        let (route, path, body) = encode_request(&context.session, request)?;
        let forwarded = write_forwarding_headers(Request::builder(), context, assignment_version)
            .method(route.method())
            .uri(format!("{owner_url}{path}"))
            .header(PROTOCOL_VERSIONS, self.protocol_versions.clone())
            .body(body)
            .map_err(|error| Error::invalid_request(format!("cannot forward the request to {owner_url}: {error}")))?;
        let fail = |cause: &dyn std::error::Error, outcome| {
            Error::ownership_lost(format!("no reply from the session's owner at {owner_url}: {cause}"))
                .with_outcome(outcome)
        };
        let response = self.transport.send_request(forwarded).await.map_err(|error| match error {
            TransportError::NotSent(_) => fail(&error, Outcome::NotCommitted),
            TransportError::NoReply(_) => fail(&error, Outcome::Unknown),
        })?;
        // The whole reply is read first, so that an owner that dies while sending it causes a retry.
        let (parts, body) = response.into_parts();
        let reservation = context.reply_memory.wait_for_bytes(&self.engine, body.size_hint().lower() as usize).await;
        reservation.map_err(|error| error.with_outcome(Outcome::Unknown))?;
        let body = to_bytes(body, MAX_REPLY_BYTES).await.map_err(|error| fail(&error, Outcome::Unknown))?;
        if !parts.status.is_success() {
            let error = serde_json::from_slice(&body).unwrap_or_else(|error| fail(&error, Outcome::Unknown));
            let sequence = parts.headers.get(BOUND_SEQUENCE).and_then(|value| value.to_str().ok()?.parse().ok());
            let overload_scope =
                parts.headers.get(OVERLOAD_SCOPE).and_then(|name| OverloadScope::parse_name(name.as_bytes()));
            return Err(Error { current_sequence: sequence.map(ShardSequence), overload_scope, ..error });
        }
        // A proxy may answer by itself, or mark the end of a body only by closing the connection.
        if parts
            .headers
            .get(CONTENT_TYPE)
            .is_none_or(|content_type| !content_type.as_bytes().starts_with(b"application/json"))
            || !parts.headers.contains_key(CONTENT_LENGTH)
        {
            serde_json::from_slice::<IgnoredAny>(&body).map_err(|error| fail(&error, Outcome::Unknown))?;
        }
        Ok(body)
    }

    async fn call_process<T: DeserializeOwned>(&self, url: &str, route: Route, body: Body) -> Result<T> {
        let call = async {
            let request = Request::builder().method(route.method()).uri(format!("{url}{}", route.path()));
            let (parts, body) = self.transport.send_request(request.body(body)?).await?.into_parts();
            let body = to_bytes(body, MAX_PROCESS_REPLY_BYTES).await?;
            anyhow::Ok(match parts.status.is_success() {
                true => Ok(serde_json::from_slice(&body)?),
                false => Err(serde_json::from_slice(&body)?),
            })
        };
        let result = timeout(PROCESS_REQUEST_TIMEOUT, call).await.unwrap_or_else(|elapsed| Err(elapsed.into()));
        result.unwrap_or_else(|error| Err(Error::unavailable(format!("no reply from {url}: {error}"))))
    }
}

/// Resolves once the owner fails a health check. A request can take any time, so it has no timeout of its own.
async fn wait_until_unresponsive(transport: &impl Transport, owner_url: &str) -> Error {
    loop {
        sleep(HEALTH_CHECK_INTERVAL).await;
        let Ok(request) = Request::get(format!("{owner_url}/healthz")).body(Body::empty()) else { break };
        // The check's own DNS lookup takes about as long as this one, which is seconds if a nameserver is dead.
        let started_at = Instant::now();
        transport.resolve_host(request.uri()).await;
        // A process that is stopping refuses connections while it finishes its requests.
        if timeout(HEALTH_CHECK_TIMEOUT + started_at.elapsed(), transport.send_request(request)).await.is_err() {
            break;
        }
    }
    Error::unavailable(format!("the session's owner at {owner_url} did not respond for {HEALTH_CHECK_TIMEOUT:?}"))
        .with_outcome(Outcome::Unknown)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::response::Response;

    const LOOKUP_TIME: Duration = Duration::from_secs(5);

    /// A peer behind a dead first nameserver.
    struct SlowlyResolvedPeer {
        response_time: Duration,
    }

    impl Transport for SlowlyResolvedPeer {
        fn send_request(&self, _: Request<Body>) -> BoxFuture<'static, Result<Response, TransportError>> {
            sleep(LOOKUP_TIME + self.response_time).map(|()| Ok(Response::default())).boxed()
        }

        fn resolve_host(&self, _: &http::Uri) -> BoxFuture<'static, ()> {
            sleep(LOOKUP_TIME).boxed()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn health_check_does_not_count_the_dns_lookup() {
        for (response_time, is_unresponsive) in [(HEALTH_CHECK_TIMEOUT / 2, false), (HEALTH_CHECK_TIMEOUT * 2, true)] {
            let peer = SlowlyResolvedPeer { response_time };
            let verdict = timeout(Duration::from_secs(60), wait_until_unresponsive(&peer, "http://owner.invalid"));
            assert_eq!(verdict.await.is_ok(), is_unresponsive, "{response_time:?}");
        }
    }
}
