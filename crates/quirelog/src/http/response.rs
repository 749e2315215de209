//! Reply bodies: JSON for a success, RFC 9457 problem details for an error.

use axum::body::Body;
use http::HeaderValue;
use http::header::CONTENT_TYPE;
use serde::Serialize;

pub type Response = http::Response<Body>;

pub fn build_json_response(value: &impl Serialize) -> Response {
    build_raw_json_response(serde_json::to_vec(value).expect("reply types serialize to JSON"))
}

pub fn build_raw_json_response(json: Vec<u8>) -> Response {
    let mut response = Response::new(Body::from(json));
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}
