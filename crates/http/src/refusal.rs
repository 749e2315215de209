//! The replies of admission control. They are built once, because refusals compete with steps for the saturated CPU.

use bytes::Bytes;
use metrics::Counter;
use quirelog_admission::Refusal;
use quirelog_engine::error::{Error, ErrorCode, OverloadScope};

use crate::response::{Response, build_encoded_problem_response, encode_problem, get_error_counter};

pub struct RefusalReplies {
    /// By `Refusal`: the error, and its encoding for a read and for a write.
    problems: [(Error, [Bytes; 2]); 2],
    counter: Counter,
}

impl RefusalReplies {
    pub fn new() -> Self {
        let errors = [
            Error::overloaded(OverloadScope::Process, "this process's CPU is saturated"),
            Error::overloaded(
                OverloadScope::Session,
                "this process's CPU is saturated, and this session has had its share",
            ),
        ];
        let problems = errors.map(|error| {
            let bodies = [false, true].map(|is_write| encode_problem(&error, is_write));
            (error, bodies)
        });
        Self { problems, counter: get_error_counter(ErrorCode::Overloaded) }
    }

    pub fn get_error(&self, refusal: Refusal) -> Error {
        self.problems[refusal as usize].0.clone()
    }

    pub fn build_response(&self, refusal: Refusal, is_write: bool) -> Response {
        self.counter.increment(1);
        let (error, bodies) = &self.problems[refusal as usize];
        build_encoded_problem_response(error, bodies[usize::from(is_write)].clone())
    }
}
