//! Framed connections between nodes, over TCP, TLS or any other byte stream.

mod certificates;
mod connection;
mod frame;
mod listener;
mod loss_meter;
mod node_certificate;
mod node_time;
mod relay;
mod response_parts;
mod sender;
mod tls;
mod transport;

pub use certificates::{CertificateSettings, create_certificate_authority, issue_node_certificate};
pub use connection::{Connection, Identity, wait_after_refusal};
pub use frame::{FrameReader, MAX_FRAME_BYTES, encode_frame_header};
pub use listener::{
    ConnectionHandler, ConnectionId, Listener, Responder, get_cached_descriptor_limit, serve_connection,
};
pub use loss_meter::LossMeter;
pub use node_time::fetch_node_time_ms;
pub(crate) use response_parts::ResponseDecoder;
pub use sender::{FrameSender, SendError};
pub use tls::{TlsOptions, get_node_server_name};
pub use transport::{ByteStream, Stream, TcpTransport, Transport};

fn create_invalid_data_error(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidData, error)
}
