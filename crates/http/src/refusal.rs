//! The replies of admission control. They are built once, because refusals compete with steps for the saturated CPU.

use bytes::Bytes;
use http::{HeaderName, HeaderValue};
use metrics::Counter;
use quirelog_admission::Refusal;
use quirelog_engine::error::{Error, ErrorCode};

use crate::response::{Response, build_encoded_problem_response, encode_problem, get_error_counter};

/// Tells a client to hold back its requests for all sessions of this process.
pub const OVERLOAD_SCOPE: HeaderName = HeaderName::from_static("quirelog-overload-scope");

pub struct RefusalReplies {
    /// By `Refusal`: the error, and its encoding for a read and for a write.
    problems: [(Error, [Bytes; 2]); 2],
    counter: Counter,
}

impl RefusalReplies {
    pub fn new() -> Self {
        let details =
            ["this process's CPU is saturated", "this process's CPU is saturated, and this session has had its share"];
        let problems = details.map(|detail| {
            let error = Error::new(ErrorCode::Overloaded, detail);
            let bodies = [false, true].map(|is_write| encode_problem(&error, is_write));
            (error, bodies)
        });
        Self { problems, counter: get_error_counter(ErrorCode::Overloaded) }
    }

    pub fn build_response(&self, refusal: Refusal, is_write: bool) -> Response {
        self.counter.increment(1);
        let (error, bodies) = &self.problems[refusal as usize];
        let mut response = build_encoded_problem_response(error, bodies[usize::from(is_write)].clone());
        if refusal == Refusal::ProcessBusy {
            response.headers_mut().insert(OVERLOAD_SCOPE, HeaderValue::from_static("process"));
        }
        response
    }
}
