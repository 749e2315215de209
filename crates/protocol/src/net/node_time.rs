//! Reads a store node's wall clock, against which a serving process checks its own.

use std::io;
use std::time::SystemTime;

use super::{Connection, Identity, Transport};
use crate::envelope::{RequestBody, ResponseBody};

pub(super) fn build_time_response() -> ResponseBody {
    ResponseBody::Time { unix_ms: SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64) }
}

/// Returns the Unix time in milliseconds that the node at `address` read at most two seconds ago.
pub async fn fetch_node_time_ms(transport: &dyn Transport, address: &str, local: Identity) -> io::Result<u64> {
    match Connection::open(transport, address, local).await?.fetch_response(RequestBody::Ping).await? {
        ResponseBody::Time { unix_ms } => Ok(unix_ms),
        _ => Err(io::Error::other(format!("{address} did not answer with its time"))),
    }
}
