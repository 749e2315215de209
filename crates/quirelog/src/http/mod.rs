//! The HTTP API. A request passes `service` (authorization, limits, parsing of the path), then `routing` (to the session's owner),
//! then one handler.

mod body;
mod budget;
mod cluster;
mod database;
mod forward;
mod listener;
mod openapi;
mod request;
mod response;
mod routing;
mod service;
mod sessions;
mod snapshots;
mod transactions;

pub use database::COPY_ROUTE;
pub use forward::{ASSIGNMENT_VERSION, Forwarder};
pub use listener::serve_connections;
pub use openapi::OPENAPI_PATH;
pub use request::{SESSIONS_PREFIX, SessionRequest, decode_segment, reject_path};
pub use response::{Response, build_json_response, build_raw_json_response};
pub use service::{FAULT_POINTS_PATH, Service};
pub use snapshots::SnapshotExecutors;
