//! Keeps a large reply inside the memory budget until its last byte is written, and disconnects a client that stops
//! reading it.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use futures::future::AbortHandle;
use futures::{StreamExt, stream};
use http::header::CONTENT_LENGTH;
use quirelog_engine::Engine;
use quirelog_engine::error::Result;
use quirelog_service::{MIN_CHARGED_REPLY_BYTES, ReplyMemory, TransferTimer};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::response::Response;

const PIECE_BYTES: usize = 128 << 10;
/// The pieces that the connection may have before it has written the first.
const WINDOW_PIECE_COUNT: u32 = 4;

/// Frees its slot in the window when the connection has written it.
struct Piece {
    bytes: Bytes,
    _slot: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Piece {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Hands a large or streamed `response` to a task that holds the permit, and that closes `connection` on a timeout.
/// A stream has no `connection`: it times its own writes, and gets the permit as an extension of the response.
pub fn attach_memory(
    engine: &Engine,
    memory: &ReplyMemory,
    mut response: Response,
    connection: &Option<AbortHandle>,
    is_forwarded: bool,
) -> Result<Response> {
    if let Some(size_bytes) = response.body().size_hint().exact() {
        if size_bytes < MIN_CHARGED_REPLY_BYTES as u64 {
            return Ok(response);
        }
        memory.reserve_bytes(engine, size_bytes as usize)?;
    }
    let permit = memory.take_permit(engine);
    let Some(connection) = connection else {
        response.extensions_mut().insert(Arc::new(permit));
        return Ok(response);
    };
    if let Some(size_bytes) = response.body().size_hint().exact() {
        response.headers_mut().insert(CONTENT_LENGTH, size_bytes.into());
    }
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let body = std::mem::replace(
        response.body_mut(),
        Body::from_stream(stream::poll_fn(move |context| receiver.poll_recv(context))),
    );
    let (transfer_timeout, connection) = (engine.config.limits.transfer_timeout, connection.clone());
    tokio::spawn(async move {
        let create_timer = if is_forwarded { TransferTimer::for_peer } else { TransferTimer::new };
        if let Err(error) = send_pieces(body, sender, create_timer(permit.pool(), transfer_timeout)).await {
            tracing::debug!(%error, "closing a connection that does not read its reply");
            metrics::counter!("quirelog_http_unread_replies_total").increment(1);
            connection.abort();
        }
    });
    Ok(response)
}

/// Returns once the connection has written or dropped all of `body`. An error means that the client is too slow.
async fn send_pieces(
    body: Body,
    sender: mpsc::UnboundedSender<Result<Bytes, axum::Error>>,
    mut timer: TransferTimer<'_>,
) -> Result<()> {
    let mut chunks = body.into_data_stream();
    let window = Arc::new(Semaphore::new(WINDOW_PIECE_COUNT as usize));
    loop {
        let mut chunk = tokio::select! {
            biased;
            () = sender.closed() => break,
            chunk = chunks.next() => match chunk {
                Some(Ok(chunk)) => chunk,
                Some(Err(error)) => break drop(sender.send(Err(error))),
                None => break,
            },
        };
        while !chunk.is_empty() {
            let slot =
                timer.wait_for_client(window.clone().acquire_owned()).await?.expect("the window is never closed");
            let bytes = chunk.split_to(chunk.len().min(PIECE_BYTES));
            timer.record_progress(bytes.len());
            _ = sender.send(Ok(Bytes::from_owner(Piece { bytes, _slot: slot })));
        }
    }
    drop((chunks, sender));
    timer.wait_for_client(window.acquire_many(WINDOW_PIECE_COUNT)).await.map(drop)
}
