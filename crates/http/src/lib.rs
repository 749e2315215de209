//! The HTTP API. A request passes `service` (its `route`, authorization, limits), then `routing` (to the session's
//! owner), then one handler.

// The depth of a connection's future exceeds the default limit when the compiler proves it `Send`.
#![recursion_limit = "256"]

mod body;
mod change_sequence;
mod cluster;
mod cluster_identity;
mod database;
mod forward;
mod incarnation;
mod inline_wakes;
mod listener;
mod migrations;
mod node_status;
mod openapi;
mod peers;
mod query;
mod refusal;
mod reply;
mod request;
mod response;
mod route;
mod routing;
mod running_requests;
pub mod security;
mod service;
mod sessions;
mod slot_map;
mod snapshots;
mod transactions;
mod transfer;
mod transport;
mod workflow_search;
mod workflows;

use forward::{ASSIGNMENT_VERSION, Forwarder};
pub use listener::{Listener, serve_connections};
pub use query::check_query_names;
pub use request::SessionRequest;
use response::{Response, build_json_response, build_raw_json_response};
pub use route::Route;
pub use routing::Router;
pub use service::Service;
pub use transport::{Transport, TransportError, create_tcp_transport};
