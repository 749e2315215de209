//! Durable workflows.

use std::sync::Arc;

use crate::engine::Engine;
use crate::error::{Error, Result};
use crate::http::{Response, SessionRequest};
use crate::session::Session;

/// The workflow functions of an application.
#[derive(Default)]
pub struct Registry {}

/// The workflow runtime's state for one open session.
#[derive(Default)]
pub struct SessionState {}

/// Runs the session's due work. The engine calls it whenever the session's wake time has passed: on open, and at
/// each poll of the shard until a commit moves the wake time. It must not block, and a repeated call is harmless.
pub fn wake_session(engine: &Arc<Engine>, session: &Arc<Session>) {}

/// Serves a session route that the engine does not know, on the session's owner. After an error with
/// `is_ownership_lost` the request is routed and served again, so every route must be idempotent.
pub async fn handle_request(engine: &Arc<Engine>, request: &SessionRequest) -> Result<Response> {
    Err(Error::not_found(format!("no route matches {}", request.uri.path())))
}
