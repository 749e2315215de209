//! The client's end of docs/stream-protocol.md. It only carries attempts: retries are the same as over HTTP.
//!
//! `slot` keeps an endpoint's current stream and opens the next, `connection` matches replies to requests, `encoding`
//! writes a request with registered statements, and `write_pacer` lets the requests of a busy stream share writes.

mod connection;
mod encoding;
mod slot;
mod write_pacer;

pub(crate) use connection::{PendingReply, StreamEnd};
pub(crate) use slot::StreamSlot;
