//! Reads a store node's wall clock, against which a serving process checks its own.

use std::io;
use std::time::SystemTime;

use super::connection::HANDSHAKE_TIMEOUT;
use super::{Connection, Identity, Transport, create_invalid_data_error};
use crate::codec::decode_message;
use crate::envelope::{Request, RequestBody, Response, ResponseBody};

pub(super) fn build_time_response() -> ResponseBody {
    ResponseBody::Time { unix_ms: SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64) }
}

/// Returns the Unix time in milliseconds that the node at `address` read at most two seconds ago.
pub async fn fetch_node_time_ms(transport: &dyn Transport, address: &str, local: Identity) -> io::Result<u64> {
    let mut connection = Connection::open(transport, address, local).await?;
    connection.sender.send_message(&Request { id: 0, body: RequestBody::Ping }).map_err(io::Error::other)?;
    let payload = tokio::time::timeout(HANDSHAKE_TIMEOUT, connection.read_frame()).await??;
    let response: Response =
        decode_message(&payload.ok_or(io::ErrorKind::UnexpectedEof)?).map_err(create_invalid_data_error)?;
    match response.body {
        ResponseBody::Time { unix_ms } => Ok(unix_ms),
        _ => Err(io::Error::other(format!("{address} did not answer with its time"))),
    }
}
