//! The HTTP API. A request passes `service` (its `route`, authorization, limits), then `routing` (to the session's
//! owner), then one handler.

mod admission;
mod body;
mod budget;
mod cluster;
mod database;
mod forward;
mod incarnation;
mod inline_wakes;
mod listener;
mod openapi;
mod peer;
mod query;
mod refusal;
mod request;
mod response;
mod route;
mod routing;
mod service;
mod sessions;
mod snapshots;
mod transactions;

pub use forward::{ASSIGNMENT_VERSION, Forwarder};
pub use listener::{Listener, serve_connections};
pub use peer::{Peer, PeerError, create_tcp_peer};
pub use query::check_query_names;
pub use request::SessionRequest;
pub use response::{Response, build_json_response, build_raw_json_response};
pub use route::Route;
pub use service::Service;
pub use snapshots::SnapshotExecutors;
