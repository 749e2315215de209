//! The outgoing connection to each other store node. A message for a node without one, or with a full queue, is lost.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use quirelog_protocol::control::NodeId;
use quirelog_protocol::envelope::{RequestBody, ResponseBody};
use quirelog_protocol::net::{
    Connection, ConnectionHandler, FrameSender, Identity, SendError, Transport, wait_after_refusal,
};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep};

use super::Driver;
use crate::node::{Input, PeerMessage};

const RECONNECT_DELAY: Duration = Duration::from_millis(50);
const OPTIONS_RECHECK_DELAY: Duration = Duration::from_secs(2);
/// A connection to a silent node is replaced, since TCP could back off for minutes after a network partition.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Links {
    pub transport: Arc<dyn Transport>,
    senders: RwLock<BTreeMap<NodeId, FrameSender>>,
    announcement_times: Mutex<BTreeMap<NodeId, Instant>>,
}

impl Links {
    pub fn new(transport: Arc<dyn Transport>) -> Self {
        Self { transport, senders: RwLock::default(), announcement_times: Mutex::default() }
    }

    pub fn record_announcement(&self, peer: NodeId) {
        self.announcement_times.lock().insert(peer, Instant::now());
    }

    pub fn send_messages(&self, peer: NodeId, messages: &[PeerMessage]) {
        let Some(sender) = self.senders.read().get(&peer).cloned() else { return };
        if matches!(sender.send_message(&messages), Err(SendError::TooLarge { .. })) && messages.len() > 1 {
            messages.chunks(1).for_each(|message| self.send_messages(peer, message));
        }
    }

    /// Retries until `address` accepts, and answers as `expected_node` if one is given.
    async fn connect(
        &self,
        address: &str,
        expected_node: Option<NodeId>,
        get_identity: impl Fn() -> Identity,
    ) -> Connection {
        loop {
            let result = match (Connection::open(&*self.transport, address, get_identity()).await, expected_node) {
                (Ok(connection), Some(node)) => {
                    connection.require_node(node).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
                }
                (result, _) => result,
            };
            match result {
                Ok(connection) => return connection,
                Err(error) => wait_after_refusal(address, &error).await,
            }
            sleep(RECONNECT_DELAY).await;
        }
    }

    async fn wait_until_silent(&self, peer: NodeId) {
        loop {
            sleep(SILENCE_TIMEOUT).await;
            if self.announcement_times.lock().get(&peer).is_none_or(|time| time.elapsed() >= SILENCE_TIMEOUT) {
                return;
            }
        }
    }
}

/// Withdraws a link's sender when its connection ends or its task is aborted, which closes the connection.
struct Registration<'a>(&'a Links, NodeId);

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.0.senders.write().remove(&self.1);
    }
}

/// Raft takes the initial states of the founding members for equal, so a node whose options differ from its peer's would
/// apply the same log with other results. Neither sends the other anything, and the groups that they share never start.
async fn wait_for_equal_founding_options(driver: &Driver, peer: NodeId, address: &str) {
    let Some(own_options) = &driver.config.founding_options else { return };
    // As a client, because a peer's connection carries no requests.
    let get_identity = || Identity { node: None, ..driver.get_identity() };
    loop {
        let connection = driver.links.connect(address, Some(peer), get_identity).await;
        match connection.fetch_response(RequestBody::GetFoundingOptions).await {
            Ok(ResponseBody::FoundingOptions(Some(peer_options))) if peer_options != *own_options => {
                metrics::counter!("quirelog_store_founding_option_conflicts_total").increment(1);
                tracing::error!(
                    peer = peer.0,
                    peer_options,
                    own_options,
                    "init-store must have the same options on every founding member; stop the node whose options are \
                     wrong, empty its --data-dir and --runtime-dir, and run init-store again"
                );
                sleep(OPTIONS_RECHECK_DELAY).await;
            }
            Ok(ResponseBody::FoundingOptions(_)) => return,
            _ => sleep(RECONNECT_DELAY).await,
        }
    }
}

async fn run_link(driver: Arc<Driver>, peer: NodeId, address: String) {
    // Once is enough, because a peer that is formatted again makes the check in its new process.
    wait_for_equal_founding_options(&driver, peer, &address).await;
    let links = &driver.links;
    loop {
        let mut connection = links.connect(&address, Some(peer), || driver.get_identity()).await;
        links.senders.write().insert(peer, connection.sender.clone());
        let registration = Registration(links, peer);
        tokio::select! {
            biased;
            _ = connection.read_frame() => {}
            () = links.wait_until_silent(peer) => {}
        }
        drop((registration, connection));
        sleep(RECONNECT_DELAY).await;
    }
}

async fn resolve_seed(driver: Arc<Driver>, address: String) {
    // As a client, because the end of a peer's connection would be taken for the peer's death.
    let get_identity = || Identity { node: None, ..driver.get_identity() };
    if let Some(node) = driver.links.connect(&address, None, get_identity).await.remote.node {
        for partition in 0..driver.inputs.len() {
            driver.send_input(partition, Input::PeerFound { node, address: address.clone() }).await;
        }
    }
}

/// Keeps one link task per address that the core knows.
pub async fn maintain_links(driver: &Arc<Driver>, seeds: Vec<String>) -> Infallible {
    let mut tasks: JoinSet<()> = seeds.into_iter().map(|address| resolve_seed(driver.clone(), address)).collect();
    let mut link_tasks: BTreeMap<NodeId, (String, AbortHandle)> = BTreeMap::new();
    let mut address_changes = driver.addresses.subscribe();
    loop {
        let addresses = address_changes.borrow_and_update().clone();
        for (_, (_, task)) in link_tasks.extract_if(.., |peer, (address, _)| addresses.get(peer) != Some(address)) {
            task.abort();
        }
        for (peer, address) in addresses {
            link_tasks
                .entry(peer)
                .or_insert_with(|| (address.clone(), tasks.spawn(run_link(driver.clone(), peer, address))));
        }
        while tasks.try_join_next().is_some() {}
        address_changes.changed().await.expect("the driver holds the sender");
    }
}
