//! The framing of docs/stream-protocol.md, for both ends of a stream.
//!
//! Any task puts protocol messages into the stream's [`Outbox`], from which one writer takes WebSocket messages. The reader
//! gives a text message to [`scan_messages`], and a binary one to a [`Reassembler`].

mod fragment;
mod message;
mod outbox;
mod scanner;

pub use fragment::Reassembler;
pub use message::{ClientMessage, ClientMessageType, Headers, ServerMessage, ServerMessageType, write_json_string};
pub use outbox::{Delivery, Outbox, Outgoing};
pub use scanner::{Scanned, Scanner, scan_messages};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio_tungstenite::WebSocketStream;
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

const READ_BUFFER_BYTES: usize = 16 << 10;
/// The WebSocket library fills this many bytes with zeros before each read, also one that finds no data. So it reads from a
/// buffer in small parts.
const FRAME_READ_BYTES: usize = 1 << 10;

pub type Socket<S> = WebSocketStream<BufReader<S>>;

/// `connection` has completed the WebSocket handshake.
pub async fn create_socket<S: AsyncRead + AsyncWrite + Unpin>(connection: S, role: Role) -> Socket<S> {
    let config = WebSocketConfig::default()
        .read_buffer_size(FRAME_READ_BYTES)
        .write_buffer_size(0)
        .max_frame_size(Some(MAX_SOCKET_MESSAGE_BYTES))
        .max_message_size(Some(MAX_SOCKET_MESSAGE_BYTES));
    Socket::from_raw_socket(BufReader::with_capacity(READ_BUFFER_BYTES, connection), role, Some(config)).await
}
