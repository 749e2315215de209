//! The framing of docs/stream-protocol.md, for both ends of a stream.
//!
//! Any task puts protocol messages into the stream's [`Outbox`], from which one writer takes WebSocket messages. The reader
//! gives a text message to [`scan_messages`], and a binary one to a [`Reassembler`].

mod fragment;
mod frame_tracker;
mod message;
mod outbox;
mod scanner;
mod socket;

pub use fragment::Reassembler;
pub use message::{ClientMessage, ClientMessageType, Headers, ServerMessage, ServerMessageType, write_json_string};
pub use outbox::{Delivery, Outbox, Outgoing};
pub use scanner::{Scanned, Scanner, scan_messages};
pub use socket::{Socket, create_socket};
pub use tokio_tungstenite::tungstenite::error::ProtocolError;
pub use tokio_tungstenite::tungstenite::protocol::Role;
pub use tokio_tungstenite::tungstenite::{Error as SocketError, Message as SocketMessage, handshake};

pub const STREAM_PATH: &str = "/v1/stream";
pub const MAX_SOCKET_MESSAGE_BYTES: usize = 256 << 10;
/// A larger protocol message is sent as fragments.
pub const MAX_BATCHED_MESSAGE_BYTES: usize = 64 << 10;
pub const MAX_REQUESTS_IN_PROGRESS: usize = 16_384;
pub const MAX_REGISTERED_STATEMENT_COUNT: usize = 1_024;
pub const MAX_REGISTERED_STATEMENT_BYTES: usize = 256 << 10;
