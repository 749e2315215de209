//! A request for a route under `/v1/sessions/{session}`, in a form that can be forwarded and served again.

use std::borrow::Cow;

use axum::body::Body;
use bytes::Bytes;
use http::{Method, Uri};
use parking_lot::Mutex;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use quirelog_engine::error::{Error, Result};
use quirelog_format::SessionId;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::incarnation::BoundSequence;
use super::reply::ReplyMemory;
use super::route::{Route, SESSIONS_PREFIX};
use super::running_requests::RequestId;

const ENCODED_BYTES: &AsciiSet = &NON_ALPHANUMERIC.remove(b'_').remove(b'-');

/// The body or query of a route that takes no fields.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NoFields {}

pub struct SessionRequest {
    pub session: SessionId,
    pub route: Route,
    pub uri: Uri,
    /// The client's `Idempotency-Key`, or the one that the first process to receive the request generated.
    pub idempotency_key: String,
    pub body: Bytes,
    /// The streamed body of an import. The attempt that takes it is the last.
    pub upload: Mutex<Option<Body>>,
    pub(super) bound_sequence: BoundSequence,
    /// Whether the client chose the key but no sequence, so that only the key shows a retry from before a delete.
    pub(super) has_unbound_key: bool,
    /// Whether this process generated the key, so that the sender's other attempts have other keys.
    pub(super) is_key_generated: bool,
    pub(super) change_sequence: Option<u64>,
    pub(super) id: Option<Box<RequestId>>,
    pub(super) reply_memory: ReplyMemory,
}

impl SessionRequest {
    /// Builds an internal request for `/v1/sessions/{session}/{segments}`.
    pub fn new(session: SessionId, method: Method, segments: &[&str], key: String, body: Bytes) -> Result<Self> {
        let segments: Vec<_> =
            [session.as_str()].into_iter().chain(segments.iter().copied()).map(encode_segment).collect();
        let uri = Uri::try_from(format!("{SESSIONS_PREFIX}{}", segments.join("/")))
            .map_err(|error| Error::invalid_request(format!("invalid path: {error}")))?;
        let route = Route::resolve(&method, uri.path())?;
        Ok(Self {
            reply_memory: ReplyMemory::new((&session).into()),
            session,
            route,
            uri,
            idempotency_key: key,
            body,
            upload: Mutex::default(),
            bound_sequence: BoundSequence::default(),
            has_unbound_key: false,
            is_key_generated: false,
            change_sequence: None,
            id: None,
        })
    }

    /// The copy has reserved no memory for its reply.
    pub(super) fn copy_without_upload(&self) -> Self {
        Self {
            session: self.session.clone(),
            route: self.route,
            uri: self.uri.clone(),
            idempotency_key: self.idempotency_key.clone(),
            body: self.body.clone(),
            upload: Mutex::default(),
            bound_sequence: BoundSequence::from_header(Some(self.bound_sequence.get().0)),
            has_unbound_key: self.has_unbound_key,
            is_key_generated: self.is_key_generated,
            change_sequence: self.change_sequence,
            id: self.id.clone(),
            reply_memory: ReplyMemory::new((&self.session).into()),
        }
    }

    pub fn decode_parameter(&self, placeholder: &str) -> Result<Cow<'_, str>> {
        self.route.decode_parameter(self.uri.path(), placeholder)
    }

    pub fn take_upload(&self) -> Option<Body> {
        self.upload.lock().take()
    }

    /// Like `parse_body`, with the default value for an empty body.
    pub fn parse_optional_body<T: DeserializeOwned + Default>(&self) -> Result<T> {
        if self.body.trim_ascii().is_empty() { Ok(T::default()) } else { self.parse_body() }
    }

    pub fn parse_body<'a, T: Deserialize<'a>>(&'a self) -> Result<T> {
        parse_body(&self.body)
    }

    pub fn parse_query<T: DeserializeOwned>(&self) -> Result<T> {
        parse_query(&self.uri)
    }
}

pub fn parse_body<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T> {
    // One pass over the whole body is faster than the parser's validation of each string.
    let text = str::from_utf8(body).map_err(|error| Error::invalid_request(format!("invalid JSON body: {error}")))?;
    serde_json::from_str(text).map_err(|error| Error::invalid_request(format!("invalid JSON body: {error}")))
}

pub fn parse_query<T: DeserializeOwned>(uri: &Uri) -> Result<T> {
    let query = axum::extract::Query::try_from_uri(uri).map_err(|error| Error::invalid_request(error.body_text()))?;
    Ok(query.0)
}

/// Percent-encodes `text` for a path segment or a query value.
pub fn encode_segment(text: &str) -> String {
    utf8_percent_encode(text, ENCODED_BYTES).to_string()
}

pub fn parse_session_id(id: &str) -> Result<SessionId> {
    SessionId::new(id).map_err(|error| Error::invalid_request(error.to_string()))
}
