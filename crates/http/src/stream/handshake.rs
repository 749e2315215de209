//! The WebSocket handshake of RFC 6455, after the request has passed authorization.

use http::header::{
    AUTHORIZATION, CONNECTION, SEC_WEBSOCKET_ACCEPT, SEC_WEBSOCKET_KEY, SEC_WEBSOCKET_VERSION, UPGRADE,
};
use http::request::Parts;
use http::{HeaderName, HeaderValue, StatusCode};
use hyper::upgrade::OnUpgrade;
use quirelog_engine::error::{Error, Result};
use quirelog_service::Grant;
use quirelog_stream::handshake::derive_accept_key;

use crate::response::Response;

/// An accepted handshake.
#[derive(Clone)]
pub struct Upgrade {
    /// Resolves once the reply has been written.
    pub(super) connection: OnUpgrade,
    pub(super) authorization: Option<HeaderValue>,
    pub(super) grant: Grant,
}

pub fn accept_handshake(parts: &Parts, grant: Grant) -> Result<(Response, Upgrade)> {
    let has_header = |name: HeaderName, expected: &str| {
        parts.headers.get(name).is_some_and(|value| value.as_bytes().eq_ignore_ascii_case(expected.as_bytes()))
    };
    let is_handshake = parts.method == http::Method::GET
        && has_header(UPGRADE, "websocket")
        && has_header(SEC_WEBSOCKET_VERSION, "13");
    let (true, Some(key), Some(connection)) =
        (is_handshake, parts.headers.get(SEC_WEBSOCKET_KEY), parts.extensions.get::<OnUpgrade>())
    else {
        return Err(Error::invalid_request(
            "a stream needs GET over HTTP/1.1 with `Upgrade: websocket`, `Sec-WebSocket-Version: 13` and \
             `Sec-WebSocket-Key`; a proxy may have removed them",
        ));
    };
    let mut response = Response::default();
    *response.status_mut() = StatusCode::SWITCHING_PROTOCOLS;
    response.headers_mut().extend([
        (CONNECTION, HeaderValue::from_static("upgrade")),
        (UPGRADE, HeaderValue::from_static("websocket")),
        (SEC_WEBSOCKET_ACCEPT, derive_accept_key(key.as_bytes()).try_into().expect("Base64 is a header value")),
    ]);
    let authorization = parts.headers.get(AUTHORIZATION).cloned();
    Ok((response, Upgrade { connection: connection.clone(), authorization, grant }))
}
