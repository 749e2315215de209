//! The client's end of docs/stream-protocol.md. It only carries attempts: retries are the same as over HTTP.
//!
//! `slot` keeps an endpoint's current stream and opens the next, `connection` matches replies to requests, and `encoding`
//! writes a request with registered statements.

mod connection;
mod encoding;
mod slot;

pub(crate) use connection::{PendingReply, StreamEnd};
pub(crate) use slot::StreamSlot;
