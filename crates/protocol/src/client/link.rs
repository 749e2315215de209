//! A link is one connection to one node, for one traffic class. Its task connects, decodes responses for the driver,
//! and ends with exactly one `Closed` event, after which the driver may open the next link with the same key.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::StoreClientConfig;
use super::driver::Event;
use super::lane::LaneKey;
use crate::codec::decode_message;
use crate::control::NodeId;
use crate::envelope::{GroupId, Request, RequestBody};
use crate::net::{Connection, FrameSender, Identity, Transport};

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
    pub fn open(
        key: LinkKey,
        address: String,
        identity: Identity,
        transport: Arc<dyn Transport>,
        events: mpsc::UnboundedSender<Event>,
    ) -> Self {
        let mut task = JoinSet::new();
        task.spawn(async move {
            if let Err(error) = forward_responses(key, &address, identity, &*transport, &events).await {
                tracing::debug!(address, class = ?key.class, %error, "store connection failed");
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
    address: &str,
    identity: Identity,
    transport: &dyn Transport,
    events: &mpsc::UnboundedSender<Event>,
) -> io::Result<()> {
    let Connection { remote, mut reader, sender } = Connection::open(transport, address, identity).await?;
    if remote.node != Some(key.node) {
        return Err(io::Error::other(format!("remote node is {:?}, expected {:?}", remote.node, key.node)));
    }
    let _ = events.send(Event::Connected(key, sender.clone()));
    let mut closed = std::pin::pin!(sender.wait_until_closed());
    loop {
        let payload = tokio::select! {
            biased;
            payload = reader.read_frame() => payload?,
            () = &mut closed => None,
        };
        let Some(payload) = payload else { return Ok(()) };
        let _ = events.send(Event::Response(key, decode_message(&payload).map_err(io::Error::other)?));
    }
}
