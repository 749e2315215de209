//! The HTTP API: a transport for `quirelog-service`, and the link between serving processes.
//!
//! `listener` accepts connections. `handler` resolves a request's `route`, authenticates it and reads its body. Then
//! `session_routes` or `process_routes` decodes it, calls one method of the service and encodes the reply. `link` does the
//! reverse for a request that the service forwards. `stream` brings the requests of a WebSocket to the same handler.

// The depth of a connection's future exceeds the default limit when the compiler proves it `Send`.
#![recursion_limit = "256"]

mod body;
mod cluster_identity;
mod console;
mod handler;
mod headers;
mod inline_wakes;
mod libsql;
mod link;
mod listener;
mod openapi;
mod process_routes;
mod query;
mod refusal;
mod reply;
mod response;
mod route;
pub mod security;
mod session_routes;
mod stream;
mod transport;

pub use handler::Handler;
pub use link::HttpLink;
pub use listener::{Listener, serve_connections};
pub use route::Route;
pub use session_routes::call_session_route;
pub use transport::{Transport, TransportError, create_tcp_transport};
