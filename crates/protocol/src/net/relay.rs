//! A client's connection to one store node through another, for a partition that cuts only the direct path.
//!
//! A leader that its peers still hear keeps its groups, so without a relay such a partition would stop their sessions
//! for as long as it lasts. The relay copies frames in order and closes both sides together, so the result behaves like
//! a direct connection.

use std::io;

use super::{Connection, FrameReader, FrameSender, create_invalid_data_error};
use crate::codec::decode_message;
use crate::control::NodeId;
use crate::envelope::{Request, RequestBody, Response, ResponseBody};

impl Connection {
    /// Turns this new connection to a store node into one to `target`. The caller bounds the wait.
    pub async fn request_relay(mut self, target: NodeId) -> io::Result<Self> {
        self.sender.send_message(&Request { id: 0, body: RequestBody::Relay(target) }).map_err(io::Error::other)?;
        let payload = self.reader.read_frame().await?.ok_or(io::ErrorKind::UnexpectedEof)?;
        if decode_message::<Response>(&payload).map_err(create_invalid_data_error)?.body != ResponseBody::Done {
            return Err(io::Error::other(format!("the store node cannot relay to node {}", target.0)));
        }
        self.remote.node = Some(target);
        Ok(self)
    }
}

/// Copies frames between a client and `target` until either side closes or overruns the other's send queue.
pub(super) async fn relay_frames(client: &mut Connection, mut target: Connection) -> io::Result<()> {
    tokio::select! {
        biased;
        result = copy_frames(&mut client.reader, &target.sender) => result,
        result = copy_frames(&mut target.reader, &client.sender) => result,
    }
}

async fn copy_frames(reader: &mut FrameReader, sender: &FrameSender) -> io::Result<()> {
    while let Some(payload) = reader.read_frame().await? {
        sender.send_frame(payload).map_err(io::Error::other)?;
    }
    Ok(())
}
