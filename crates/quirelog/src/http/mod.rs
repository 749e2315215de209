//! The HTTP API.

mod request;
mod response;

pub use request::SessionRequest;
pub use response::{Response, build_json_response, build_raw_json_response};
