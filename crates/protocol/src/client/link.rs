//! A link is one connection to one node, for one traffic class. Its task connects, decodes responses for the driver,
//! and ends with exactly one `Closed` event, after which the driver may open the next link with the same key.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::StoreClientConfig;
use super::driver::Event;
use super::lane::LaneKey;
use crate::codec::decode_message;
use crate::control::{ClusterMap, NodeId};
use crate::envelope::{GroupId, Request, RequestBody};
use crate::net::{Connection, FrameSender, Identity, Transport};

/// How long a direct connection attempt may hang before the other store nodes are asked to relay.
const RELAY_DELAY: Duration = Duration::from_secs(1);
/// How often a relayed link tries the direct path.
const DIRECT_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const MAX_RELAY_COUNT: usize = 3;

/// How to reach a link's node.
pub(super) struct Destination {
    node: NodeId,
    address: String,
    relay_addresses: Vec<String>,
    identity: Identity,
    transport: Arc<dyn Transport>,
}

impl Destination {
    /// `None` if `map` does not list `node`.
    pub fn find(map: &ClusterMap, node: NodeId, transport: &Arc<dyn Transport>) -> Option<Self> {
        let other_stores = map.stores.range(node..).skip(1).chain(map.stores.range(..node));
        Some(Self {
            node,
            address: map.stores.get(&node)?.address.clone(),
            relay_addresses: other_stores.take(MAX_RELAY_COUNT).map(|(_, store)| store.address.clone()).collect(),
            identity: Identity { cluster_id: Some(map.settings.cluster_id), node: None },
            transport: transport.clone(),
        })
    }

    async fn connect_directly(&self) -> io::Result<Connection> {
        let connection = Connection::open(&*self.transport, &self.address, self.identity).await?;
        connection.require_node(self.node)
    }

    /// Never resolves if no node can relay.
    async fn connect_through_relay(&self) -> Connection {
        sleep(RELAY_DELAY).await;
        let attempts = (self.relay_addresses.iter())
            .map(|address| Box::pin(Connection::open_relayed(&*self.transport, address, self.node, self.identity)));
        if !self.relay_addresses.is_empty()
            && let Ok((connection, _)) = select_ok(attempts).await
        {
            tracing::warn!(address = self.address, "cannot reach the store node directly; another one relays");
            metrics::counter!("quirelog_store_client_relayed_connections_total").increment(1);
            return connection;
        }
        std::future::pending().await
    }

    async fn wait_for_direct_path(&self) {
        loop {
            sleep(DIRECT_RETRY_INTERVAL).await;
            if self.connect_directly().await.is_ok() {
                return;
            }
        }
    }
}

/// Each class has its own connection, so a large transfer never queues ahead of a commit or a heartbeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum TrafficClass {
    Commit,
    Download,
    Upload,
    Control,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LinkKey {
    pub node: NodeId,
    pub class: TrafficClass,
}

/// Why a request was sent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    Batch(LaneKey),
    Probe(GroupId),
    Ping,
}

pub(super) struct Link {
    /// `None` until the handshake is complete.
    sender: Option<FrameSender>,
    pending: BTreeMap<u64, Purpose>,
    /// Summed over ticks rather than read from the clock, so a pause of this process is not taken for silence.
    silence: Duration,
    _task: JoinSet<()>,
}

impl Link {
    pub fn open(key: LinkKey, destination: Destination, events: mpsc::UnboundedSender<Event>) -> Self {
        let mut task = JoinSet::new();
        task.spawn(async move {
            if let Err(error) = forward_responses(key, &destination, &events).await {
                tracing::debug!(address = destination.address, class = ?key.class, %error, "store connection failed");
            }
            let _ = events.send(Event::Closed(key));
        });
        Self { sender: None, pending: BTreeMap::new(), silence: Duration::ZERO, _task: task }
    }

    pub fn set_connected(&mut self, sender: FrameSender) {
        self.sender = Some(sender);
    }

    pub fn is_connected(&self) -> bool {
        self.sender.is_some()
    }

    pub fn is_responsive(&self, config: &StoreClientConfig) -> bool {
        self.is_connected() && self.silence < config.probe_delay
    }

    pub fn is_awaiting(&self, purpose: Purpose) -> bool {
        self.pending.values().any(|pending| *pending == purpose)
    }

    /// A request that cannot be queued closes the link, which makes the driver resend.
    pub fn send_request(&mut self, id: u64, body: RequestBody, purpose: Purpose) {
        let Some(sender) = &self.sender else { return };
        self.pending.insert(id, purpose);
        if sender.send_message(&Request { id, body }).is_err() {
            sender.close();
        }
    }

    pub fn record_response(&mut self, id: u64) -> Option<Purpose> {
        self.silence = Duration::ZERO;
        self.pending.remove(&id)
    }

    /// Pings a node that has been silent with requests pending, and closes the link if the silence lasts.
    pub fn check_liveness(&mut self, ping_id: u64, config: &StoreClientConfig) {
        let Some(sender) = self.sender.as_ref().filter(|_| !self.pending.is_empty()) else { return };
        self.silence += config.tick_interval;
        if self.silence >= config.silence_timeout {
            sender.close();
        } else if self.silence >= config.probe_delay / 2 && !self.is_awaiting(Purpose::Ping) {
            self.send_request(ping_id, RequestBody::Ping, Purpose::Ping);
        }
    }
}

async fn forward_responses(
    key: LinkKey,
    destination: &Destination,
    events: &mpsc::UnboundedSender<Event>,
) -> io::Result<()> {
    let (mut connection, is_relayed) = tokio::select! {
        biased;
        connection = destination.connect_directly() => (connection?, false),
        connection = destination.connect_through_relay() => (connection, true),
    };
    // The control leader would take the end of a heartbeat connection for this process's death.
    let should_leave_relay = is_relayed && key.class != TrafficClass::Control;
    let mut direct_path = std::pin::pin!(destination.wait_for_direct_path());
    let _ = events.send(Event::Connected(key, connection.sender.clone()));
    loop {
        let payload = tokio::select! {
            biased;
            () = &mut direct_path, if should_leave_relay => None,
            payload = connection.read_frame() => payload?,
        };
        let Some(payload) = payload else { return Ok(()) };
        let _ = events.send(Event::Response(key, decode_message(&payload).map_err(io::Error::other)?));
    }
}
