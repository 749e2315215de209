//! The handshake. Each side sends its protocol versions and its identity, and checks the other's, so both can name the
//! cause of a refusal. Its encoding is the same in every release.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use quirelog_format::ClusterId;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;

use super::{FrameReader, FrameSender, Stream, Transport, create_invalid_data_error, encode_frame_header};
use crate::codec::{decode_message, encode_message};
use crate::control::NodeId;
use crate::envelope::{Request, RequestBody, Response, ResponseBody};
use crate::version::{BASE_VERSION, VersionRange};

pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// By default the system resolver waits 5 s for each of up to three nameservers, and tries them twice.
const RESOLVE_TIMEOUT: Duration = Duration::from_secs(30);
const REFUSAL_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// `None` until the process has learned which cluster it belongs to.
    pub cluster_id: Option<ClusterId>,
    /// A store node's id. A connection opened with `Some` carries opaque peer messages; with `None`, requests.
    pub node: Option<NodeId>,
}

/// An established connection. The stream closes when both halves are dropped.
pub struct Connection {
    pub remote: Identity,
    pub reader: FrameReader,
    pub sender: FrameSender,
}

impl Connection {
    /// Connects to `address`. Its DNS lookup and each of its IP addresses have a timeout of their own. An address can be
    /// reused, so the caller checks `remote.node`.
    pub async fn open(transport: &dyn Transport, address: &str, local: Identity) -> io::Result<Self> {
        let mut result = Err(io::Error::new(io::ErrorKind::NotFound, format!("{address} resolves to no address")));
        for address in tokio::time::timeout(RESOLVE_TIMEOUT, transport.resolve(address)).await?? {
            let connect = tokio::time::timeout(HANDSHAKE_TIMEOUT, transport.connect(&address));
            result = connect.await.unwrap_or_else(|elapsed| Err(elapsed.into()));
            if result.is_ok() {
                break;
            }
        }
        Self::establish(result?, local).await
    }

    /// Fails unless the remote end is store node `node`.
    pub fn require_node(self, node: NodeId) -> io::Result<Self> {
        if self.remote.node != Some(node) {
            return Err(io::Error::other(format!("remote node is {:?}, expected {node:?}", self.remote.node)));
        }
        Ok(self)
    }

    /// Sends one request that a node answers from memory, and closes the connection after its response.
    pub async fn fetch_response(mut self, body: RequestBody) -> io::Result<ResponseBody> {
        self.sender.send_message(&Request { id: 0, body }).map_err(io::Error::other)?;
        let payload = tokio::time::timeout(HANDSHAKE_TIMEOUT, self.read_frame()).await??;
        let response: Response =
            decode_message(&payload.ok_or(io::ErrorKind::UnexpectedEof)?).map_err(create_invalid_data_error)?;
        Ok(response.body)
    }

    /// Returns the next payload, or `None` once either side has closed the connection or a write has failed.
    /// Cancel safe.
    pub async fn read_frame(&mut self) -> io::Result<Option<Bytes>> {
        tokio::select! {
            biased;
            payload = self.reader.read_frame() => payload,
            () = self.sender.wait_until_closed() => Ok(None),
        }
    }

    /// Runs the handshake on either end of `stream`. Refuses another cluster id, and a release that is not adjacent.
    pub async fn establish(stream: Stream, local: Identity) -> io::Result<Self> {
        let local_versions = VersionRange::get_supported();
        let (read_half, mut write_half) = tokio::io::split(stream);
        let mut reader = FrameReader::new(read_half);
        let exchange = async {
            let payload = encode_message(&(local_versions, local));
            write_half.write_all(&[&encode_frame_header(BASE_VERSION, &payload)[..], &payload].concat()).await?;
            write_half.flush().await?;
            reader.read_frame().await
        };
        let payload = tokio::time::timeout(HANDSHAKE_TIMEOUT, exchange)
            .await??
            .ok_or_else(|| io::Error::new(io::ErrorKind::UnexpectedEof, "connection closed during the handshake"))?;
        let (remote_versions, remote): (_, Identity) = decode_message(&payload).map_err(create_invalid_data_error)?;
        let version = local_versions.negotiate_version(remote_versions).map_err(create_invalid_data_error)?;
        reader.version = version;
        if let (Some(local_id), Some(remote_id)) = (local.cluster_id, remote.cluster_id)
            && local_id != remote_id
        {
            return Err(create_invalid_data_error(format!("remote cluster id is {remote_id}, expected {local_id}")));
        }
        Ok(Self { remote, reader, sender: FrameSender::spawn(write_half, version) })
    }
}

/// Delays the next attempt if `error` will recur, as it does with another cluster id, version or certificate authority.
pub async fn wait_after_refusal(address: &str, error: &io::Error) {
    if error.kind() == io::ErrorKind::InvalidData {
        tracing::warn!(address, %error, "cannot connect to a store node");
        tokio::time::sleep(REFUSAL_DELAY).await;
    }
}
