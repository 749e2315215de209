//! Reply bodies: JSON for a success, RFC 9457 problem details for an error.

use axum::body::Body;
use bytes::Bytes;
use http::header::{CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use http::{HeaderValue, StatusCode};
use metrics::{Counter, counter};
use quirelog_api::error::{ErrorCode, Problem};
use quirelog_engine::error::Error;
use serde::Serialize;
use serde_json::json;

use crate::headers::{BOUND_SEQUENCE, OVERLOAD_SCOPE};

pub type Response = http::Response<Body>;

/// The extension of a response with `RequestContext::is_reply_urgent`.
#[derive(Clone, Copy)]
pub struct UrgentReply;

pub fn build_json_response(value: &impl Serialize) -> Response {
    build_raw_json_response(serde_json::to_vec(value).expect("reply types serialize to JSON").into())
}

pub fn build_raw_json_response(json: Bytes) -> Response {
    let mut response = Response::new(Body::from(json));
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}

/// The problem details of RFC 9457.
#[derive(Serialize, schemars::JsonSchema)]
#[schemars(rename = "Problem")]
pub struct ProblemDetails {
    title: &'static str,
    #[serde(flatten)]
    problem: Problem,
    /// Only for a process that has forwarded the request.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schemars(skip)]
    is_ownership_lost: bool,
    /// Only with `is_ownership_lost`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schemars(skip)]
    is_awaiting_restore: bool,
}

pub fn get_error_counter(code: ErrorCode) -> Counter {
    counter!("quirelog_request_errors_total", "code" => json!(code).as_str().unwrap_or("").to_owned())
}

pub fn build_problem_response(error: &Error, is_write: bool) -> Response {
    build_encoded_problem_response(error, encode_problem(error, is_write))
}

pub fn build_search_problem_response(error: Error, next_cursor: &str) -> Response {
    get_error_counter(error.code).increment(1);
    let error = Error { is_ownership_lost: false, ..error };
    build_encoded_problem_response(&error, encode_problem_with_cursor(&error, false, Some(next_cursor)))
}

pub fn encode_problem(error: &Error, is_write: bool) -> Bytes {
    encode_problem_with_cursor(error, is_write, None)
}

fn encode_problem_with_cursor(error: &Error, is_write: bool, next_cursor: Option<&str>) -> Bytes {
    let status = get_status(error.code);
    let problem = Problem { next_cursor: next_cursor.map(Box::from), ..error.to_problem(is_write) };
    let title = status.canonical_reason().unwrap_or_default();
    let is_ownership_lost = error.is_ownership_lost;
    let is_awaiting_restore = is_ownership_lost && error.is_awaiting_restore;
    serde_json::to_vec(&ProblemDetails { title, problem, is_ownership_lost, is_awaiting_restore })
        .expect("a problem serializes to JSON")
        .into()
}

/// `body` is the result of `encode_problem` for `error`.
pub fn build_encoded_problem_response(error: &Error, body: Bytes) -> Response {
    let mut response = Response::new(Body::from(body));
    *response.status_mut() = get_status(error.code);
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/problem+json"));
    if error.code == ErrorCode::Unauthenticated {
        response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
    }
    if let Some(sequence) = error.current_sequence {
        response.headers_mut().insert(BOUND_SEQUENCE, sequence.0.into());
    }
    if let Some(scope) = error.overload_scope {
        response.headers_mut().insert(OVERLOAD_SCOPE, HeaderValue::from_static(scope.get_name()));
    }
    if error.is_retryable() {
        response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
    }
    response
}

fn get_status(code: ErrorCode) -> StatusCode {
    StatusCode::from_u16(code.get_status()).expect("an error code has a valid status")
}
