//! The accepting side of a store node: one task per connection, which passes messages to a handler in arrival order.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;

use super::connection::HANDSHAKE_TIMEOUT;
use super::node_time::build_time_response;
use super::relay::relay_frames;
use super::{Connection, FrameSender, Identity, SendError, Stream, TlsOptions, create_invalid_data_error};
use crate::codec::decode_message;
use crate::control::NodeId;
use crate::envelope::{Request, RequestBody, Response, ResponseBody};

const MIN_CONNECTION_COUNT: u64 = 16;
const MAX_CONNECTION_COUNT: u64 = 16_384;
/// For a store node's files, its links to peers and its HTTP port. A node that cannot open a file stops.
const RESERVED_DESCRIPTOR_COUNT: u64 = 256;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// How many files a store node may keep open only to read them faster. Its connections leave it that many descriptors.
pub fn get_cached_descriptor_limit() -> u64 {
    count_spare_descriptors() / 5
}

fn count_spare_descriptors() -> u64 {
    quirelog_process::get_descriptor_limit().saturating_sub(RESERVED_DESCRIPTOR_COUNT)
}

/// Unique among the connections of one listener.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// The next message of a connection is not read until the handler's future resolves, which applies backpressure.
pub trait ConnectionHandler: Send + Sync + 'static {
    /// This node's identity, for the handshake.
    fn get_identity(&self) -> Identity;

    fn handle_request(&self, request: RequestBody, responder: Responder) -> impl Future<Output = ()> + Send;

    fn handle_peer_message(&self, peer: NodeId, message: Bytes) -> impl Future<Output = ()> + Send;

    /// Opens a client connection to another store node, for [`RequestBody::Relay`].
    fn connect_relay_target(&self, target: NodeId) -> impl Future<Output = io::Result<Connection>> + Send;

    /// The last call for an established connection. `peer` is `None` for a client.
    fn handle_close(&self, connection: ConnectionId, peer: Option<NodeId>) -> impl Future<Output = ()> + Send;
}

/// Answers one request, from any thread. Dropping it answers `NotLeader`, so the client resends.
pub struct Responder {
    connection: ConnectionId,
    request_id: u64,
    sender: Option<FrameSender>,
}

impl Responder {
    pub fn get_connection_id(&self) -> ConnectionId {
        self.connection
    }

    /// Encodes `body` on the calling thread and queues it without blocking.
    pub fn respond(mut self, body: ResponseBody) {
        self.send_response(body);
    }

    fn send_response(&mut self, body: ResponseBody) {
        let Some(sender) = self.sender.take() else { return };
        let id = self.request_id;
        let result = match sender.send_response(&Response { id, body }) {
            Err(error @ SendError::TooLarge { .. }) => {
                sender.send_message(&Response { id, body: ResponseBody::Failed(error.to_string()) })
            }
            result => result,
        };
        // The client would wait for a dropped response, but it resends after a closed connection.
        if result.is_err() {
            sender.close();
        }
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        self.send_response(ResponseBody::NotLeader { leader: None });
    }
}

pub struct Listener {
    listener: TcpListener,
    acceptor: Option<TlsAcceptor>,
}

impl Listener {
    /// Refuses a non-loopback `address` without TLS.
    pub async fn bind(address: SocketAddr, tls: &TlsOptions) -> io::Result<Self> {
        let acceptor = tls.load_server_config()?.map(|config| TlsAcceptor::from(Arc::new(config)));
        if acceptor.is_none() && !address.ip().is_loopback() {
            return Err(io::Error::new(
                io::ErrorKind::InvalidInput,
                format!("listen address {address} is not loopback, so --tls-ca, --tls-cert and --tls-key are required"),
            ));
        }
        Ok(Self { listener: quirelog_process::bind_listener(address)?, acceptor })
    }

    pub fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Accepts connections until the future is dropped, which closes all of them.
    pub async fn serve<H: ConnectionHandler>(self, handler: Arc<H>) {
        self.accept_connections(handler).await;
    }

    /// As `serve`, but the listener stays bound for another handler.
    pub async fn accept_connections<H: ConnectionHandler>(&self, handler: Arc<H>) {
        // A relayed connection takes two descriptors.
        let spare_count = count_spare_descriptors() - get_cached_descriptor_limit();
        let max_connection_count = (spare_count / 2).clamp(MIN_CONNECTION_COUNT, MAX_CONNECTION_COUNT) as usize;
        let mut tasks = JoinSet::new();
        for id in (0..).map(ConnectionId) {
            while tasks.try_join_next().is_some() {}
            if tasks.len() >= max_connection_count {
                metrics::counter!("quirelog_store_connection_limit_waits_total").increment(1);
                tasks.join_next().await;
            }
            let (stream, address) = match self.listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let (acceptor, handler) = (self.acceptor.clone(), handler.clone());
            tasks.spawn(async move {
                let result = async {
                    serve_stream(accept_stream(stream, acceptor).await?, id, &*handler, build_time_response).await
                };
                match result.await {
                    Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                        tracing::warn!(%address, %error, "refused a connection");
                    }
                    Err(error) => tracing::debug!(%address, %error, "connection failed"),
                    Ok(()) => {}
                }
            });
        }
    }
}

async fn accept_stream(stream: TcpStream, acceptor: Option<TlsAcceptor>) -> io::Result<Stream> {
    stream.set_nodelay(true)?;
    Ok(match acceptor {
        Some(acceptor) => Box::new(tokio::time::timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??),
        None => Box::new(stream),
    })
}

/// Serves one accepted stream until it closes. A simulation calls this in place of `Listener::serve`,
/// which reads the wall clock.
pub async fn serve_connection(stream: Stream, id: ConnectionId, handler: &impl ConnectionHandler) -> io::Result<()> {
    serve_stream(stream, id, handler, || ResponseBody::Done).await
}

async fn serve_stream(
    stream: Stream,
    id: ConnectionId,
    handler: &impl ConnectionHandler,
    answer_ping: fn() -> ResponseBody,
) -> io::Result<()> {
    let mut connection = Connection::establish(stream, handler.get_identity()).await?;
    let result = dispatch_messages(&mut connection, id, handler, answer_ping).await;
    connection.sender.close();
    handler.handle_close(id, connection.remote.node).await;
    result
}

async fn dispatch_messages(
    connection: &mut Connection,
    id: ConnectionId,
    handler: &impl ConnectionHandler,
    answer_ping: fn() -> ResponseBody,
) -> io::Result<()> {
    while let Some(payload) = connection.read_frame().await? {
        if let Some(peer) = connection.remote.node {
            handler.handle_peer_message(peer, payload).await;
            continue;
        }
        let Request { id: request_id, body } = decode_message(&payload).map_err(create_invalid_data_error)?;
        let responder = Responder { connection: id, request_id, sender: Some(connection.sender.clone()) };
        match body {
            RequestBody::Ping => responder.respond(answer_ping()),
            RequestBody::Relay(target) => {
                let target = handler.connect_relay_target(target).await?;
                responder.respond(ResponseBody::Done);
                return relay_frames(connection, target).await;
            }
            body => handler.handle_request(body, responder).await,
        }
    }
    Ok(())
}
