//! The API's own headers, and the `RequestOptions` that they carry.

use http::{HeaderMap, HeaderName, HeaderValue, request};
use percent_encoding::percent_decode;
use quirelog_engine::error::{Error, Result};
use quirelog_engine::idempotency_key::{encode_forwarded_key, parse_key_header};
use quirelog_service::{Forwarding, RequestContext, RequestId, RequestOptions};

use crate::route::encode_segment;

/// Marks a forwarded request. See `Forwarding`.
pub const ASSIGNMENT_VERSION: HeaderName = HeaderName::from_static("quirelog-assignment-version");
pub const BOUND_SEQUENCE: HeaderName = HeaderName::from_static("quirelog-bound-sequence");
/// The `OverloadScope` of a refusal.
pub const OVERLOAD_SCOPE: HeaderName = HeaderName::from_static("quirelog-overload-scope");
pub const CHANGE_SEQUENCE: HeaderName = HeaderName::from_static("quirelog-change-sequence");
pub const CLUSTER_IDENTITY: HeaderName = HeaderName::from_static("quirelog-cluster-identity");
const IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");
/// These four carry the fields of `Forwarding`.
const UNBOUND: HeaderName = HeaderName::from_static("quirelog-unbound");
const CLIENT_KEY: HeaderName = HeaderName::from_static("quirelog-client-key");
const TOKEN_ID: HeaderName = HeaderName::from_static("quirelog-token-id");
const TOKEN_NAME: HeaderName = HeaderName::from_static("quirelog-token-name");
const REQUEST_ID: HeaderName = HeaderName::from_static("quirelog-request-id");
const COPY_OF: HeaderName = HeaderName::from_static("quirelog-copy-of");

pub fn read_request_id(headers: &HeaderMap) -> Option<RequestId> {
    let read_header = |name, is_copy| {
        Some(RequestId { text: String::from_utf8_lossy(headers.get(name)?.as_bytes()).into(), is_copy })
    };
    read_header(COPY_OF, true).or_else(|| read_header(REQUEST_ID, false))
}

pub fn read_request_options(headers: &HeaderMap, request_id: Option<RequestId>) -> Result<RequestOptions> {
    let token_id = read_integer_header(headers, TOKEN_ID)?.unwrap_or_default();
    let forwarding = read_integer_header(headers, ASSIGNMENT_VERSION)?.map(|assignment_version| Forwarding {
        assignment_version,
        is_unbound: headers.contains_key(UNBOUND),
        has_client_key: headers.contains_key(CLIENT_KEY),
        token_id,
        token_name: headers.get(TOKEN_NAME).map(|name| percent_decode(name.as_bytes()).decode_utf8_lossy().into()),
    });
    let keys = headers.get_all(IDEMPOTENCY_KEY).iter().map(HeaderValue::as_bytes);
    Ok(RequestOptions {
        idempotency_key: parse_key_header(keys, forwarding.is_some())?,
        bound_sequence: read_integer_header(headers, BOUND_SEQUENCE)?,
        request_id,
        forwarding,
    })
}

/// The inverse of `read_request_options`.
pub fn write_forwarding_headers(
    mut builder: request::Builder,
    context: &RequestContext,
    assignment_version: u64,
) -> request::Builder {
    if let Some(RequestId { text, is_copy }) = &context.request_id {
        builder = builder.header(if *is_copy { COPY_OF } else { REQUEST_ID }, text.as_bytes());
    }
    if context.is_unbound {
        builder = builder.header(UNBOUND, 1);
    }
    if context.has_client_key {
        builder = builder.header(CLIENT_KEY, 1);
    }
    if context.token_id != 0 {
        builder = builder.header(TOKEN_ID, context.token_id);
    }
    if let Some(token_name) = &context.token_name {
        builder = builder.header(TOKEN_NAME, encode_segment(token_name));
    }
    builder
        .header(IDEMPOTENCY_KEY, encode_forwarded_key(&context.idempotency_key))
        .header(ASSIGNMENT_VERSION, assignment_version)
        .header(BOUND_SEQUENCE, context.get_bound_sequence().0)
}

pub fn read_integer_header(headers: &HeaderMap, name: HeaderName) -> Result<Option<u64>> {
    let parse_value = |value: &HeaderValue| {
        let integer = value.to_str().ok().and_then(|text| text.parse().ok());
        integer.ok_or_else(|| Error::invalid_request(format!("{name} must be an integer")))
    };
    headers.get(&name).map(parse_value).transpose()
}
