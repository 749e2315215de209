//! Byte streams that behave like TCP: ordered, held back by a partition, and cut short by a reset. What a closed
//! stream had sent still arrives, however late, so a resent request is both late and duplicated. Streams between store
//! nodes can also lose, repeat and reorder whole writes, which are whole frames.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::{Buf, Bytes};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use quirelog_protocol::net::{Stream, Transport};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;

use super::{Host, World};

const MAX_RETRANSMISSION_DELAY_MS: u64 = 300;

pub struct Network {
    pub world: Arc<World>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The two ends of a connection have ids that differ in the lowest bit. A closed end is absent.
    endpoints: BTreeMap<u64, Endpoint>,
    /// See `close_dropped_sockets`.
    dropped_ids: BTreeSet<u64>,
    connection_count: u64,
    listeners: BTreeMap<Host, mpsc::UnboundedSender<Stream>>,
    /// By source and destination.
    blocked_until_ms: BTreeMap<(Host, Host), u64>,
    unreliable_until_ms: u64,
}

struct Endpoint {
    host: Host,
    remote_host: Host,
    /// Incoming segments, in order. An empty one is the end of the stream.
    in_flight: VecDeque<Bytes>,
    received: VecDeque<Bytes>,
    has_written: bool,
    reader: Option<Waker>,
}

impl Network {
    pub fn new(world: Arc<World>) -> Self {
        Self { world, state: Mutex::default() }
    }

    pub fn bind_listener(&self, host: Host) -> mpsc::UnboundedReceiver<Stream> {
        let (sender, receiver) = mpsc::unbounded_channel();
        self.state.lock().listeners.insert(host, sender);
        receiver
    }

    pub fn block_until(&self, source: Host, destination: Host, time_ms: u64) {
        self.state.lock().blocked_until_ms.insert((source, destination), time_ms);
    }

    /// Until `time_ms`, some segments are very late, and some between store nodes are lost, repeated or reordered.
    pub fn degrade_until(&self, time_ms: u64) {
        self.state.lock().unreliable_until_ms = time_ms;
    }

    /// Closes the listener and the streams of `host`. A runtime drops its tasks in an order that depends on other
    /// threads, so this must happen first.
    pub fn close_host(self: &Arc<Self>, host: Host) {
        let listener = self.state.lock().listeners.remove(&host);
        self.list_endpoints(host).into_iter().for_each(|id| self.close_endpoint(id));
        drop(listener);
    }

    /// Resets each connection of `host` at that end, with a probability of a half.
    pub fn reset_connections(self: &Arc<Self>, host: Host) {
        for id in self.list_endpoints(host).into_iter().filter(|_| self.world.draw_chance(50)) {
            let reader = self.state.lock().endpoints.get_mut(&id).and_then(|endpoint| endpoint.reader.take());
            self.close_endpoint(id);
            reader.into_iter().for_each(Waker::wake);
        }
        self.world.notify_host(host);
    }

    /// Closes them in the order of their ids, because a graceful stop drops idle connections in a random order.
    pub fn close_dropped_sockets(self: &Arc<Self>) {
        let ids = std::mem::take(&mut self.state.lock().dropped_ids);
        ids.into_iter().for_each(|id| self.close_endpoint(id));
    }

    fn list_endpoints(&self, host: Host) -> Vec<u64> {
        self.state.lock().endpoints.iter().filter(|(_, endpoint)| endpoint.host == host).map(|(id, _)| *id).collect()
    }

    pub fn open_connection(self: &Arc<Self>, client: Host, server: Host) -> io::Result<Stream> {
        let mut state = self.state.lock();
        let listener = state.listeners.get(&server).filter(|listener| !listener.is_closed());
        let listener = listener.ok_or(ErrorKind::ConnectionRefused)?.clone();
        state.connection_count += 1;
        let client_id = 2 * state.connection_count;
        for (id, host, remote_host) in [(client_id, client, server), (client_id ^ 1, server, client)] {
            let (in_flight, received, has_written, reader) = Default::default();
            state.endpoints.insert(id, Endpoint { host, remote_host, in_flight, received, has_written, reader });
        }
        drop(state);
        drop(listener.send(Box::new(Socket { network: self.clone(), id: client_id ^ 1 })));
        self.world.notify_host(server);
        Ok(Box::new(Socket { network: self.clone(), id: client_id }))
    }

    fn close_endpoint(self: &Arc<Self>, id: u64) {
        let mut state = self.state.lock();
        if state.endpoints.remove(&id).is_some() {
            self.send_segment(&mut state, id ^ 1, Bytes::new());
        }
    }

    fn write_segment(self: &Arc<Self>, id: u64, segment: Bytes) -> io::Result<()> {
        let state = &mut *self.state.lock();
        let endpoint = state.endpoints.get_mut(&id).ok_or(ErrorKind::ConnectionReset)?;
        // HTTP replies carry the real date, so the client traces their bodies instead.
        let is_http = !matches!((endpoint.host, endpoint.remote_host), (Host::Store(_), _) | (_, Host::Store(_)));
        self.world.extend_trace((id, segment.len(), (!is_http).then_some(&segment)));
        let is_after_handshake = std::mem::replace(&mut endpoint.has_written, true);
        let is_between_stores = matches!((endpoint.host, endpoint.remote_host), (Host::Store(_), Host::Store(_)));
        if is_after_handshake && is_between_stores && self.world.get_time_ms() < state.unreliable_until_ms {
            match self.world.draw_number(0..8) {
                0 => self.world.count_event("fault.frames_lost"),
                1 => self.send_delayed_duplicate(id, segment),
                2 => {
                    self.send_delayed_duplicate(id, segment.clone());
                    self.send_segment(state, id ^ 1, segment);
                }
                _ => self.send_segment(state, id ^ 1, segment),
            }
        } else {
            self.send_segment(state, id ^ 1, segment);
        }
        Ok(())
    }

    fn send_delayed_duplicate(self: &Arc<Self>, id: u64, segment: Bytes) {
        self.world.count_event("fault.frames_late_or_duplicated");
        let network = self.clone();
        self.world.schedule_event(self.world.get_time_ms() + self.world.draw_number(1..1_000), move || {
            network.send_segment(&mut network.state.lock(), id ^ 1, segment);
        });
    }

    fn send_segment(self: &Arc<Self>, state: &mut State, destination_id: u64, segment: Bytes) {
        let Some(destination) = state.endpoints.get_mut(&destination_id) else { return };
        destination.in_flight.push_back(segment);
        if destination.in_flight.len() == 1 {
            let is_late = self.world.get_time_ms() < state.unreliable_until_ms && self.world.draw_chance(10);
            self.schedule_delivery(destination_id, if is_late { 1_500 } else { 4 });
        }
    }

    fn schedule_delivery(self: &Arc<Self>, id: u64, max_delay_ms: u64) {
        let (network, delay_ms) = (self.clone(), self.world.draw_number(1..max_delay_ms));
        self.world.schedule_event(self.world.get_time_ms() + delay_ms, move || network.deliver_segments(id));
    }

    fn deliver_segments(self: &Arc<Self>, id: u64) {
        let State { endpoints, blocked_until_ms, .. } = &mut *self.state.lock();
        let Some(endpoint) = endpoints.get_mut(&id) else { return };
        let blocked_until_ms = blocked_until_ms.get(&(endpoint.remote_host, endpoint.host));
        if blocked_until_ms.is_some_and(|&time_ms| self.world.get_time_ms() < time_ms) {
            return self.schedule_delivery(id, MAX_RETRANSMISSION_DELAY_MS);
        }
        endpoint.received.append(&mut endpoint.in_flight);
        endpoint.reader.take().into_iter().for_each(Waker::wake);
        self.world.notify_host(endpoint.host);
    }
}

/// Resolves an address `<node id>:<port>`.
pub struct HostTransport {
    pub network: Arc<Network>,
    pub host: Host,
}

impl Transport for HostTransport {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            let node = address.split_once(':').and_then(|(node, _)| node.parse().ok());
            self.network.open_connection(self.host, Host::Store(node.ok_or(ErrorKind::InvalidInput)?))
        })
    }
}

struct Socket {
    network: Arc<Network>,
    id: u64,
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.network.state.lock().dropped_ids.insert(self.id);
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let mut state = self.network.state.lock();
        let endpoint = state.endpoints.get_mut(&self.id).ok_or(ErrorKind::ConnectionReset)?;
        let Some(segment) = endpoint.received.front_mut() else {
            endpoint.reader = Some(context.waker().clone());
            return Poll::Pending;
        };
        let size_bytes = segment.len().min(buffer.remaining());
        buffer.put_slice(&segment[..size_bytes]);
        segment.advance(size_bytes);
        if size_bytes > 0 && segment.is_empty() {
            endpoint.received.pop_front();
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(self: Pin<&mut Self>, _: &mut Context<'_>, slices: &[IoSlice]) -> Poll<io::Result<usize>> {
        let segment = slices.iter().map(|slice| &**slice).collect::<Vec<_>>().concat();
        let size_bytes = segment.len();
        if size_bytes > 0 {
            self.network.write_segment(self.id, segment.into())?;
        }
        Poll::Ready(Ok(size_bytes))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
