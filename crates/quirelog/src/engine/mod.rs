//! The serving process without its sockets.

use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStore;
use quirelog_format::SessionId;
use quirelog_protocol::Store;

use crate::clock::Clock;
use crate::error::Result;
use crate::http::{Response, SessionRequest};
use crate::session::Session;
use crate::workflow::Registry;

pub struct EngineConfig {
    pub name: String,
    pub url: String,
    pub limits: Limits,
}

impl Default for EngineConfig {
    fn default() -> Self {
        todo!()
    }
}

pub struct Limits {
    pub max_request_bytes: usize,
    pub max_result_bytes: usize,
    /// How long idempotency keys and finished workflows are kept.
    pub retention: Duration,
}

pub struct Engine {
    pub config: EngineConfig,
    pub clock: Arc<dyn Clock>,
    pub registry: Arc<Registry>,
}

impl Engine {
    /// Joins the cluster and starts the background tasks. Needs a tokio runtime; on a current-thread one, long steps
    /// block the thread.
    pub async fn start(
        store: Arc<dyn Store>,
        bulk: Arc<dyn ObjectStore>,
        clock: Arc<dyn Clock>,
        registry: Arc<Registry>,
        config: EngineConfig,
    ) -> anyhow::Result<Arc<Self>> {
        todo!()
    }

    /// Returns a session of a slot that this process owns. Without `create`, an absent session is `not_found`.
    pub async fn open_session(self: &Arc<Self>, id: &SessionId, create: bool) -> Result<Arc<Session>> {
        todo!()
    }

    /// Serves `request` on the session's owner, here or elsewhere, across failovers. An error reply is an `Err`.
    pub async fn call_session(self: &Arc<Self>, request: &SessionRequest) -> Result<Response> {
        todo!()
    }

    /// Opens and wakes the sessions that are due now. A background task does the same periodically.
    pub async fn wake_due_sessions(self: &Arc<Self>) -> Result<()> {
        todo!()
    }

    /// Stops as a crash would: closes every session locally and ends the background tasks.
    pub fn abort(&self) {
        todo!()
    }
}
