//! A link is one connection to one node, for one traffic class. Its task connects, decodes responses for the driver,
//! may replace a silent connection with a relayed one, and ends with exactly one `Closed` event, after which the driver
//! may open the next link with the same key.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::select_ok;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::StoreClientConfig;
use super::call_queue::QueueKey;
use super::congestion::Congestion;
use super::driver::Event;
use crate::codec::encode_message;
use crate::control::{ClusterMap, NodeId};
use crate::envelope::{GroupId, Request, RequestBody, ResponseBody};
use crate::net::{Connection, FrameSender, Identity, ResponseDecoder, Transport, wait_after_refusal};

/// How long a direct connection attempt may hang before another store node is asked to relay. After a heartbeat's interval
/// and the probe delay, it must leave time for the handshakes within the control group's timeout.
const RELAY_DELAY: Duration = Duration::from_millis(200);
/// How long the handshake with one relay may hang before the next is tried too.
const NEXT_RELAY_DELAY: Duration = Duration::from_millis(50);
/// How often a relayed link tries the direct path.
const DIRECT_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const MAX_RELAY_COUNT: usize = 3;
const MAX_PENDING_VOTE_COUNT: usize = 8_192;

/// How to reach a link's node.
pub(super) struct Destination {
    node: NodeId,
    address: String,
    relay_addresses: Vec<String>,
    identity: Identity,
    transport: Arc<dyn Transport>,
    congestion: Congestion,
}

impl Destination {
    /// `None` if `map` does not list `node` with an address.
    pub fn find(
        map: &ClusterMap,
        node: NodeId,
        transport: &Arc<dyn Transport>,
        congestion: &Congestion,
    ) -> Option<Self> {
        let other_stores = map.stores.iter().filter(|(other, store)| **other != node && !store.address.is_empty());
        let first_index = quirelog_random::draw_value::<u32>() as usize % other_stores.clone().count().max(1);
        let other_stores = other_stores.clone().skip(first_index).chain(other_stores.take(first_index));
        Some(Self {
            node,
            address: map.stores.get(&node).filter(|store| !store.address.is_empty())?.address.clone(),
            relay_addresses: other_stores.take(MAX_RELAY_COUNT).map(|(_, store)| store.address.clone()).collect(),
            identity: Identity { cluster_id: Some(map.settings.cluster_id), node: None },
            transport: transport.clone(),
            congestion: congestion.clone(),
        })
    }

    async fn connect_directly(&self) -> io::Result<Connection> {
        let handshake = Connection::open(&*self.transport, &self.address, self.identity);
        self.congestion.observe_handshake(handshake).await?.require_node(self.node)
    }

    /// Also returns whether the connection is relayed.
    async fn connect(&self) -> io::Result<(Connection, bool)> {
        tokio::select! {
            biased;
            connection = self.connect_directly() => Ok((connection?, false)),
            connection = self.connect_through_relay() => Ok((connection, true)),
        }
    }

    /// Resolves once a link is silent and only a relay can open a new connection. If a direct attempt succeeds, the
    /// path works and the link is merely busy.
    async fn replace_silent_path(&self, mut is_silent: watch::Receiver<bool>) -> Connection {
        while is_silent.wait_for(|is_silent| *is_silent).await.is_ok() {
            self.congestion.wait_until_clear().await;
            if *is_silent.borrow()
                && let Ok((connection, true)) = self.connect().await
                && *is_silent.borrow()
            {
                return connection;
            }
            let _ = is_silent.wait_for(|is_silent| !is_silent).await;
        }
        std::future::pending().await
    }

    /// Never resolves if the relay fails. All processes get here at the same moment when a node falls silent, and again
    /// after each failed attempt. So each asks only one random node: their handshakes would delay the votes of the other replicas.
    async fn connect_through_relay(&self) -> Connection {
        sleep(RELAY_DELAY).await;
        self.congestion.wait_until_clear().await;
        let attempts = (0..).zip(&self.relay_addresses).map(|(index, address): (u32, _)| {
            Box::pin(async move {
                sleep(NEXT_RELAY_DELAY * index).await;
                Connection::open(&*self.transport, address, self.identity).await
            })
        });
        let attempts: Vec<_> = attempts.collect();
        if !attempts.is_empty()
            && let Ok(relay) = select_ok(attempts).await.map(|(relay, _)| relay)
            && let Ok(connection) = relay.request_relay(self.node).await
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
    Batch(QueueKey),
    Vote(QueueKey),
    Probe(GroupId),
    Ping,
}

pub(super) struct Link {
    /// `None` until the handshake is complete.
    sender: Option<FrameSender>,
    pending: BTreeMap<u64, Purpose>,
    /// Summed over ticks rather than read from the clock, so a pause of this process is not taken for silence.
    silence: Duration,
    /// Tells the task that `silence` has reached the probe delay.
    is_silent: watch::Sender<bool>,
    /// The probes before this request id are forgotten when `probe_age` reaches the request timeout.
    probe_expiry_id: u64,
    probe_age: Duration,
    _task: JoinSet<()>,
}

impl Link {
    pub fn open(key: LinkKey, destination: Destination, events: mpsc::UnboundedSender<Event>) -> Self {
        let mut task = JoinSet::new();
        let (is_silent, silence_changes) = watch::channel(false);
        task.spawn(async move {
            if let Err(error) = forward_responses(key, &destination, silence_changes, &events).await {
                tracing::debug!(address = destination.address, class = ?key.class, %error, "store connection failed");
            }
            let _ = events.send(Event::Closed(key));
        });
        Self {
            sender: None,
            pending: BTreeMap::new(),
            silence: Duration::ZERO,
            is_silent,
            probe_expiry_id: 0,
            probe_age: Duration::ZERO,
            _task: task,
        }
    }

    /// Returns whether this replaces a connection, whose pending requests then get no response.
    pub fn set_connected(&mut self, sender: FrameSender) -> bool {
        self.pending.clear();
        self.end_silence();
        self.sender.replace(sender).is_some()
    }

    fn end_silence(&mut self) {
        self.silence = Duration::ZERO;
        if *self.is_silent.borrow() {
            self.is_silent.send_replace(false);
        }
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
        self.send_encoded_request(id, encode_message(&Request { id, body }).into(), purpose);
    }

    pub fn send_encoded_request(&mut self, id: u64, request: Bytes, purpose: Purpose) {
        let Some(sender) = &self.sender else { return };
        self.pending.insert(id, purpose);
        if sender.send_frame(request).is_err() {
            sender.close();
        }
    }

    /// Whether the node keeps up well enough to be asked for a vote, which a quorum may not need.
    pub fn can_vote(&self, config: &StoreClientConfig) -> bool {
        self.is_responsive(config) && self.pending.len() < MAX_PENDING_VOTE_COUNT
    }

    pub fn record_response(&mut self, id: u64) -> Option<Purpose> {
        self.end_silence();
        self.pending.remove(&id)
    }

    /// Lets the driver repeat a probe that got no response, because answered pings keep the link open.
    fn expire_probes(&mut self, next_request_id: u64, config: &StoreClientConfig) {
        self.probe_age += config.tick_interval;
        if self.probe_age >= config.request_timeout {
            self.pending.retain(|id, purpose| *id >= self.probe_expiry_id || !matches!(purpose, Purpose::Probe(_)));
            (self.probe_expiry_id, self.probe_age) = (next_request_id, Duration::ZERO);
        }
    }

    /// Pings a node that has been silent with requests pending, and closes the link if the silence lasts.
    pub fn check_liveness(&mut self, ping_id: u64, config: &StoreClientConfig) {
        self.expire_probes(ping_id, config);
        let Some(sender) = self.sender.as_ref().filter(|_| !self.pending.is_empty()) else { return };
        self.silence += config.tick_interval;
        if self.silence >= config.probe_delay {
            self.is_silent.send_replace(true);
        }
        if self.silence >= config.silence_timeout {
            sender.close();
        } else if self.silence > config.probe_delay / 2 && !self.is_awaiting(Purpose::Ping) {
            self.send_request(ping_id, RequestBody::Ping, Purpose::Ping);
        }
    }
}

async fn forward_responses(
    key: LinkKey,
    destination: &Destination,
    is_silent: watch::Receiver<bool>,
    events: &mpsc::UnboundedSender<Event>,
) -> io::Result<()> {
    let (mut connection, is_relayed) = match destination.connect().await {
        Ok(connected) => connected,
        Err(error) => {
            wait_after_refusal(&destination.address, &error).await;
            return Err(error);
        }
    };
    if !is_relayed {
        connection = tokio::select! {
            biased;
            result = read_responses(key, connection, events) => return result,
            relayed_connection = destination.replace_silent_path(is_silent) => relayed_connection,
        };
    }
    // The control leader would take the end of a heartbeat connection for this process's death.
    tokio::select! {
        biased;
        () = destination.wait_for_direct_path(), if key.class != TrafficClass::Control => Ok(()),
        result = read_responses(key, connection, events) => result,
    }
}

async fn read_responses(
    key: LinkKey,
    mut connection: Connection,
    events: &mpsc::UnboundedSender<Event>,
) -> io::Result<()> {
    let _ = events.send(Event::Connected(key, connection.sender.clone()));
    let mut decoder = ResponseDecoder::default();
    while let Some(payload) = connection.read_frame().await? {
        let response = decoder.decode_frame(&payload).map_err(io::Error::other)?;
        let _ = events.send(match response.body {
            ResponseBody::Part { .. } => Event::Progress(response.id),
            _ => Event::Response(key, response),
        });
    }
    Ok(())
}
