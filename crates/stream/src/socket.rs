//! A WebSocket that keeps no large buffer while it is idle.
//!
//! The library's buffers grow to the largest frame and never shrink. So the library's state is replaced after a large
//! message, once it holds nothing: every frame that it has read is delivered, and every frame that it was given is written.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::{FutureExt, Sink, SinkExt, Stream, StreamExt};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;

use crate::frame_tracker::FrameTracker;
use crate::{MAX_SOCKET_MESSAGE_BYTES, Role, SocketError, SocketMessage};

const READ_BUFFER_BYTES: usize = 16 << 10;
/// The WebSocket library fills this many bytes with zeros before each read, also one that finds no data. So it reads from a
/// buffer in small parts.
const FRAME_READ_BYTES: usize = 1 << 10;
/// The buffers that a message of up to this size has left are kept.
const MAX_SMALL_MESSAGE_BYTES: usize = 8 << 10;

type Codec<S> = WebSocketStream<FrameTracker<BufReader<S>>>;

pub struct Socket<S> {
    /// `None` only during its replacement.
    codec: Option<Codec<S>>,
    role: Role,
    has_large_buffers: bool,
    /// Whether the last read has found no message.
    is_drained: bool,
    /// From a message until its flush. The reader must not take over the writer's wake-up meanwhile.
    is_sending: bool,
    /// After a close frame or an error, which a new codec would not know of.
    is_ending: bool,
}

/// `connection` has completed the WebSocket handshake.
pub async fn create_socket<S: AsyncRead + AsyncWrite + Unpin>(connection: S, role: Role) -> Socket<S> {
    let connection = FrameTracker::new(BufReader::with_capacity(READ_BUFFER_BYTES, connection));
    let codec = Some(create_codec(connection, role));
    Socket { codec, role, has_large_buffers: false, is_drained: true, is_sending: false, is_ending: false }
}

fn create_codec<S: AsyncRead + AsyncWrite + Unpin>(connection: FrameTracker<BufReader<S>>, role: Role) -> Codec<S> {
    let config = WebSocketConfig::default()
        .read_buffer_size(FRAME_READ_BYTES)
        .write_buffer_size(0)
        .max_frame_size(Some(MAX_SOCKET_MESSAGE_BYTES))
        .max_message_size(Some(MAX_SOCKET_MESSAGE_BYTES));
    Codec::from_raw_socket(connection, role, Some(config)).now_or_never().expect("there is no handshake to await")
}

impl<S: AsyncRead + AsyncWrite + Unpin> Socket<S> {
    /// The connection, for use after the last frame.
    pub fn get_mut(&mut self) -> &mut BufReader<S> {
        &mut self.get_codec().get_mut().connection
    }

    fn get_codec(&mut self) -> &mut Codec<S> {
        self.codec.as_mut().expect("a replacement does not fail")
    }

    fn record_message(&mut self, message: &SocketMessage) {
        self.has_large_buffers |= message.len() > MAX_SMALL_MESSAGE_BYTES;
        self.is_ending |= message.is_close();
    }

    fn should_release_buffers(&mut self) -> bool {
        let is_idle = self.is_drained && !self.is_sending && !self.is_ending;
        self.has_large_buffers && is_idle && self.get_codec().get_ref().is_between_messages()
    }

    /// Call it right after a flush. The connection keeps the waker of a pending read.
    fn release_buffers(&mut self) {
        self.codec = self.codec.take().map(|codec| create_codec(codec.into_inner(), self.role));
        self.has_large_buffers = false;
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Stream for Socket<S> {
    type Item = Result<SocketMessage, SocketError>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let poll = self.get_codec().poll_next_unpin(context);
        self.is_drained = poll.is_pending();
        match &poll {
            Poll::Ready(Some(Ok(message))) => self.record_message(message),
            Poll::Ready(_) => self.is_ending = true,
            Poll::Pending if self.should_release_buffers() => {
                // The library may hold a pong. An error recurs at the next read or write.
                if let Poll::Ready(Ok(())) = self.get_codec().poll_flush_unpin(context) {
                    self.release_buffers();
                }
            }
            Poll::Pending => {}
        }
        poll
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Sink<SocketMessage> for Socket<S> {
    type Error = SocketError;

    fn poll_ready(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<(), SocketError>> {
        self.get_codec().poll_ready_unpin(context)
    }

    fn start_send(mut self: Pin<&mut Self>, message: SocketMessage) -> Result<(), SocketError> {
        self.record_message(&message);
        self.is_sending = true;
        self.get_codec().start_send_unpin(message)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<(), SocketError>> {
        self.is_sending = true;
        ready!(self.get_codec().poll_flush_unpin(context))?;
        self.is_sending = false;
        if self.should_release_buffers() {
            self.release_buffers();
        }
        Poll::Ready(Ok(()))
    }

    fn poll_close(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<(), SocketError>> {
        self.is_ending = true;
        self.get_codec().poll_close_unpin(context)
    }
}
