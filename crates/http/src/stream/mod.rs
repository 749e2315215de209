//! The server's end of docs/stream-protocol.md.
//!
//! A request on a stream becomes the parts of an HTTP request and passes through the same `Handler`, so a route has one
//! decoder. `handshake` accepts the upgrade, `connection` reads and writes the socket, `requests` runs each request in a
//! task of its own, and `statements` puts registered statements back into a body. Only a plain transaction has a second,
//! faster decoder: `transaction`.

mod connection;
mod handshake;
mod requests;
mod statements;
mod transaction;

pub use connection::serve_stream;
pub use handshake::{Upgrade, accept_handshake};
pub use statements::CompactBody;
pub use transaction::DecodedTransaction;
