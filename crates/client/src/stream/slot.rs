//! The current stream of an endpoint. While there is none, requests use HTTP, which also reports why a handshake fails.

use std::sync::Arc;
use std::time::Duration;

use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use quirelog_stream::handshake::derive_accept_key;
use quirelog_stream::{Role, STREAM_PATH, create_socket};
use reqwest::StatusCode;
use reqwest::header::{CONNECTION, SEC_WEBSOCKET_ACCEPT, SEC_WEBSOCKET_KEY, SEC_WEBSOCKET_VERSION, UPGRADE};
use tokio::time::{Instant, timeout, timeout_at};

use super::connection::Stream;
use crate::endpoint::Endpoint;
use crate::router::Router;

/// Requests wait this long for a handshake. A proxy may never answer it.
const HANDSHAKE_WAIT: Duration = Duration::from_secs(1);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The delay of the next handshake after a failure that a restart or an overload explains.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The same after any other failure.
const REFUSAL_RETRY_DELAY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct StreamSlot(Mutex<Option<Handshake>>);

#[derive(Clone)]
struct Handshake {
    /// The error is the time for the next handshake.
    result: Shared<BoxFuture<'static, Result<Arc<Stream>, Instant>>>,
    wait_deadline: Instant,
}

impl StreamSlot {
    /// Starts a handshake if there is no stream and one is due.
    pub async fn get_or_open_stream(&self, router: &Arc<Router>, endpoint: &Arc<Endpoint>) -> Option<Arc<Stream>> {
        let handshake = {
            let mut slot = self.0.lock();
            match slot.as_ref().and_then(|handshake| handshake.result.peek()) {
                Some(Ok(stream)) if stream.is_usable() => return Some(stream.clone()),
                Some(Err(retry_at)) if Instant::now() < *retry_at => return None,
                Some(_) => *slot = None,
                None => {}
            }
            slot.get_or_insert_with(|| Handshake::start(router.clone(), endpoint.clone())).clone()
        };
        handshake.wait_for_stream().boxed().await
    }

    /// Waits for a handshake in progress, but starts none.
    pub async fn get_stream(&self) -> Option<Arc<Stream>> {
        let handshake = self.0.lock().clone()?;
        handshake.wait_for_stream().await
    }

    /// Later requests use a new stream. Those in progress keep theirs, which closes after the last.
    pub fn retire_stream(&self) {
        self.0.lock().take_if(|handshake| !matches!(handshake.result.peek(), Some(Err(_))));
    }
}

impl Handshake {
    fn start(router: Arc<Router>, endpoint: Arc<Endpoint>) -> Self {
        let task = tokio::spawn(async move {
            let result = timeout(HANDSHAKE_TIMEOUT, open_stream(&router, &endpoint)).await;
            result.unwrap_or(Err(REFUSAL_RETRY_DELAY)).map_err(|delay| Instant::now() + delay)
        });
        // The task ends without a result if its runtime shuts down.
        let result = task.map(|result| result.unwrap_or_else(|_| Err(Instant::now()))).boxed().shared();
        Self { result, wait_deadline: Instant::now() + HANDSHAKE_WAIT }
    }

    async fn wait_for_stream(self) -> Option<Arc<Stream>> {
        timeout_at(self.wait_deadline, self.result).await.ok()?.ok().filter(|stream| stream.is_usable())
    }
}

/// The error is the delay of the next handshake.
async fn open_stream(router: &Router, endpoint: &Endpoint) -> Result<Arc<Stream>, Duration> {
    let key = BASE64_STANDARD.encode(rand::random::<[u8; 16]>());
    let request = router
        .add_headers(router.pools.exclusive.get([&endpoint.url, STREAM_PATH].concat()))
        .header(CONNECTION, "upgrade")
        .header(UPGRADE, "websocket")
        .header(SEC_WEBSOCKET_VERSION, 13)
        .header(SEC_WEBSOCKET_KEY, &key);
    let response = request.send().await.map_err(|_| RETRY_DELAY)?;
    let status = response.status();
    if !router.verify_reply(endpoint, &response) || status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS
    {
        return Err(RETRY_DELAY);
    }
    let accept_key = response.headers().get(SEC_WEBSOCKET_ACCEPT);
    if status != StatusCode::SWITCHING_PROTOCOLS
        || accept_key.is_none_or(|value| *value != derive_accept_key(key.as_bytes()))
    {
        return Err(REFUSAL_RETRY_DELAY);
    }
    let connection = response.upgrade().await.map_err(|_| RETRY_DELAY)?;
    let stream = Stream::start(create_socket(connection, Role::Client).await);
    // A proxy can accept the upgrade and then carry no frames.
    if stream.probe().await { Ok(stream) } else { Err(RETRY_DELAY) }
}
