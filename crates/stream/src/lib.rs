//! The framing of docs/stream-protocol.md, for both ends of a stream.
//!
//! Any task puts protocol messages into the stream's [`Outbox`], from which one writer takes WebSocket messages. The reader
//! parses a text message as an array of [`ClientMessage`] or [`ServerMessage`], and gives a binary one to a [`Reassembler`].

mod fragment;
mod message;
mod outbox;

pub use fragment::Reassembler;
pub use message::{ClientMessage, ClientMessageType, Headers, ServerMessage, ServerMessageType, write_json_string};
pub use outbox::{Delivery, Outbox, Outgoing};
use tokio::io::{AsyncRead, AsyncWrite};
pub use tokio_tungstenite::WebSocketStream as Socket;
pub use tokio_tungstenite::tungstenite::error::ProtocolError;
pub use tokio_tungstenite::tungstenite::protocol::Role;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
pub use tokio_tungstenite::tungstenite::{Error as SocketError, Message as SocketMessage, handshake};

pub const STREAM_PATH: &str = "/v1/stream";
pub const MAX_SOCKET_MESSAGE_BYTES: usize = 256 << 10;
/// A larger protocol message is sent as fragments.
pub const MAX_BATCHED_MESSAGE_BYTES: usize = 64 << 10;
pub const MAX_REQUESTS_IN_PROGRESS: usize = 16_384;
pub const MAX_REGISTERED_STATEMENT_COUNT: usize = 1_024;
pub const MAX_REGISTERED_STATEMENT_BYTES: usize = 256 << 10;

/// The library fills this many bytes with zeros before each read.
const READ_BUFFER_BYTES: usize = 16 << 10;

/// `connection` has completed the WebSocket handshake.
pub async fn create_socket<S: AsyncRead + AsyncWrite + Unpin>(connection: S, role: Role) -> Socket<S> {
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .write_buffer_size(0)
        .max_frame_size(Some(MAX_SOCKET_MESSAGE_BYTES))
        .max_message_size(Some(MAX_SOCKET_MESSAGE_BYTES));
    Socket::from_raw_socket(connection, role, Some(config)).await
}
