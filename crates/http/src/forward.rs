//! Sends one attempt of a request to the session's owner.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody, to_bytes};
use http::header::{CONNECTION, CONTENT_LENGTH, CONTENT_TYPE, TRANSFER_ENCODING};
use http::{HeaderMap, HeaderName, HeaderValue, Request};
use metrics::{Counter, counter};
use quirelog_engine::Engine;
use quirelog_engine::error::{Error, Outcome, Result};
use quirelog_engine::idempotency_key::encode_forwarded_key;
use quirelog_protocol::version::VersionRange;
use serde::de::IgnoredAny;
use tokio::time::{Instant, sleep, timeout};

use super::cluster_identity::CLUSTER_IDENTITY;
use super::{Response, SessionRequest, Transport, TransportError};

pub const IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");
/// Marks a forwarded request, and names the only assignment of the slot under which it may run.
pub const ASSIGNMENT_VERSION: HeaderName = HeaderName::from_static("quirelog-assignment-version");
/// The `BoundSequence` of a forwarded request.
pub const BOUND_SEQUENCE: HeaderName = HeaderName::from_static("quirelog-bound-sequence");

/// Marks a forwarded request whose client sent a key but no sequence.
const UNBOUND_KEY: HeaderName = HeaderName::from_static("quirelog-unbound-key");

/// The `VersionRange` of the process that forwards a request.
const PROTOCOL_VERSIONS: HeaderName = HeaderName::from_static("quirelog-protocol-versions");

/// A paused process's kernel still answers keepalive probes, so a request that waits this long checks its `/healthz`.
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const HEALTH_CHECK_TIMEOUT: Duration = Duration::from_secs(3);
/// Far above any reply that an owner builds.
const MAX_REPLY_BYTES: usize = 1 << 30;

pub struct Forwarder {
    transport: Arc<dyn Transport>,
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

pub fn has_unbound_key(headers: &HeaderMap) -> bool {
    headers.contains_key(UNBOUND_KEY)
        || (headers.contains_key(IDEMPOTENCY_KEY) && !headers.contains_key(BOUND_SEQUENCE))
}

impl Forwarder {
    pub fn new(transport: Arc<dyn Transport>) -> Self {
        let protocol_versions =
            VersionRange::get_supported().to_string().try_into().expect("digits are a header value");
        Self { transport, request_counter: counter!("quirelog_forwarded_requests_total"), protocol_versions }
    }

    /// Resolves once the owner fails a health check. A request can take any time, so it has no timeout of its own.
    pub async fn wait_until_unresponsive(&self, owner_url: &str) -> Error {
        loop {
            sleep(HEALTH_CHECK_INTERVAL).await;
            let Ok(request) = Request::get(format!("{owner_url}/healthz")).body(Body::empty()) else { break };
            // The check's own DNS lookup takes about as long as this one, which is seconds if a nameserver is dead.
            let started_at = Instant::now();
            self.transport.resolve_host(request.uri()).await;
            // A process that is stopping refuses connections while it finishes its requests.
            if timeout(HEALTH_CHECK_TIMEOUT + started_at.elapsed(), self.transport.send_request(request)).await.is_err()
            {
                break;
            }
        }
        Error::unavailable(format!("the session's owner at {owner_url} did not respond for {HEALTH_CHECK_TIMEOUT:?}"))
            .with_outcome(Outcome::Unknown)
    }

    pub async fn forward(
        &self,
        engine: &Engine,
        request: &SessionRequest,
        owner_url: &str,
        assignment_version: u64,
    ) -> Result<Response> {
        self.request_counter.increment(1);
        let path = request.uri.path_and_query().map_or("", |path| path.as_str());
        let builder = request.id.iter().fold(Request::builder(), |builder, id| builder.header(&id.name, &id.value));
        let forwarded = if request.has_unbound_key { builder.header(UNBOUND_KEY, 1) } else { builder }
            .method(request.route.method())
            .uri(format!("{owner_url}{path}"))
            .header(IDEMPOTENCY_KEY, encode_forwarded_key(&request.idempotency_key))
            .header(ASSIGNMENT_VERSION, assignment_version)
            .header(PROTOCOL_VERSIONS, self.protocol_versions.clone())
            .header(BOUND_SEQUENCE, request.bound_sequence.get().0)
            .body(request.take_upload().unwrap_or_else(|| request.body.clone().into()))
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
        let (mut parts, body) = response.into_parts();
        let reservation = request.reply_memory.wait_for_bytes(engine, body.size_hint().lower() as usize).await;
        reservation.map_err(|error| error.with_outcome(Outcome::Unknown))?;
        let body = to_bytes(body, MAX_REPLY_BYTES).await.map_err(|error| fail(&error, Outcome::Unknown))?;
        if !parts.status.is_success() {
            return Err(serde_json::from_slice(&body).unwrap_or_else(|error| fail(&error, Outcome::Unknown)));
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
        for name in [CONNECTION, TRANSFER_ENCODING, CLUSTER_IDENTITY] {
            parts.headers.remove(name);
        }
        Ok(Response::from_parts(parts, body.into()))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::BoxFuture;

    use super::*;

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
            let forwarder = Forwarder::new(Arc::new(SlowlyResolvedPeer { response_time }));
            let verdict = timeout(Duration::from_secs(60), forwarder.wait_until_unresponsive("http://owner.invalid"));
            assert_eq!(verdict.await.is_ok(), is_unresponsive, "{response_time:?}");
        }
    }
}
