//! The write side of a connection: a bounded queue, and a task that sends all queued frames in one vectored write.

use std::io::{self, IoSlice};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use serde::Serialize;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, TryAcquireError, mpsc};
use tokio::task::AbortHandle;

use super::frame::{HEADER_BYTES, MAX_FRAME_BYTES, encode_frame_header};
use super::response_parts::send_parts;
use crate::codec::encode_message;
use crate::envelope::Response;

const MAX_QUEUED_BYTES: usize = 2 * MAX_FRAME_BYTES;
/// Each frame takes two of the 1,024 buffers that `writev` accepts.
const MAX_FRAMES_PER_WRITE: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    #[error("connection is closed")]
    Closed,
    #[error("send queue exceeds {MAX_QUEUED_BYTES} bytes")]
    QueueFull,
    #[error("frame of {size_bytes} bytes exceeds the limit of {MAX_FRAME_BYTES} bytes")]
    TooLarge { size_bytes: usize },
}

/// Sends frames in call order, from any thread, without blocking. Dropping the last clone discards the queue and
/// releases the write half of the stream.
#[derive(Clone)]
pub struct FrameSender(Arc<Queue>);

struct Queue {
    payloads: mpsc::UnboundedSender<Bytes>,
    /// One permit per byte that may still be queued.
    capacity: Arc<Semaphore>,
    writer: AbortHandle,
    runtime: Handle,
    /// False while a response is sent in parts.
    can_send_parts: AtomicBool,
}

impl Drop for Queue {
    fn drop(&mut self) {
        self.writer.abort();
    }
}

impl FrameSender {
    /// Spawns the writer task on the current runtime.
    pub fn spawn(stream: impl AsyncWrite + Send + Unpin + 'static, version: u32) -> Self {
        let (payloads, receiver) = mpsc::unbounded_channel();
        let capacity = Arc::new(Semaphore::new(MAX_QUEUED_BYTES));
        let writer = tokio::spawn(write_frames(stream, version, receiver, capacity.clone())).abort_handle();
        let can_send_parts = AtomicBool::new(true);
        Self(Arc::new(Queue { payloads, capacity, writer, runtime: Handle::current(), can_send_parts }))
    }

    pub fn send_frame(&self, payload: Bytes) -> Result<(), SendError> {
        if payload.len() > MAX_FRAME_BYTES {
            return Err(SendError::TooLarge { size_bytes: payload.len() });
        }
        match self.0.capacity.try_acquire_many((HEADER_BYTES + payload.len()) as u32) {
            Ok(permit) => permit.forget(),
            Err(TryAcquireError::NoPermits) => return Err(SendError::QueueFull),
            Err(TryAcquireError::Closed) => return Err(SendError::Closed),
        }
        self.0.payloads.send(payload).map_err(|_| SendError::Closed)
    }

    pub fn send_message(&self, message: &impl Serialize) -> Result<(), SendError> {
        self.send_frame(encode_message(message).into())
    }

    /// Like `send_message`, but sends a `response` above `MAX_FRAME_BYTES` in parts, which later frames overtake. To bound
    /// the memory of a connection, a second such response fails with `TooLarge` until the first is queued completely.
    pub(super) fn send_response(&self, response: &Response) -> Result<(), SendError> {
        let payload = Bytes::from(encode_message(response));
        if payload.len() <= MAX_FRAME_BYTES || !self.0.can_send_parts.swap(false, Ordering::AcqRel) {
            return self.send_frame(payload);
        }
        let (sender, id) = (self.clone(), response.id);
        self.0.runtime.spawn(async move {
            match send_parts(&sender, id, payload).await {
                Ok(()) => sender.0.can_send_parts.store(true, Ordering::Release),
                Err(_) => sender.close(),
            }
        });
        Ok(())
    }

    /// Bytes that the stream has not accepted yet.
    pub fn get_queued_bytes(&self) -> usize {
        MAX_QUEUED_BYTES - self.0.capacity.available_permits()
    }

    /// Stops the writer for all clones and discards the queue.
    pub fn close(&self) {
        self.0.capacity.close();
        self.0.writer.abort();
    }

    /// Resolves after `close` or a failed write.
    pub(super) async fn wait_until_closed(&self) {
        self.0.payloads.closed().await;
    }
}

async fn write_frames(
    mut stream: impl AsyncWrite + Unpin,
    version: u32,
    mut receiver: mpsc::UnboundedReceiver<Bytes>,
    capacity: Arc<Semaphore>,
) -> io::Result<()> {
    let mut payloads = Vec::new();
    while receiver.recv_many(&mut payloads, MAX_FRAMES_PER_WRITE).await > 0 {
        let headers: Vec<_> = payloads.iter().map(|payload| encode_frame_header(version, payload)).collect();
        let mut slices: Vec<_> = headers
            .iter()
            .zip(&payloads)
            .flat_map(|(header, payload)| [IoSlice::new(header), IoSlice::new(payload)])
            .collect();
        let mut remaining = &mut slices[..];
        while !remaining.is_empty() {
            let written_bytes = stream.write_vectored(remaining).await?;
            if written_bytes == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            IoSlice::advance_slices(&mut remaining, written_bytes);
            capacity.add_permits(written_bytes);
        }
        stream.flush().await?;
        payloads.clear();
    }
    Ok(())
}
