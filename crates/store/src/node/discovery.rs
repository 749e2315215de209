//! How store nodes find each other and spread the cluster map, also to nodes without a control replica.

use std::collections::BTreeMap;

use quirelog_protocol::control::NodeId;
use quirelog_protocol::version::VersionRange;

use super::config::to_ticks;
use super::context::Context;
use super::message::PeerMessage;

/// An address that the map does not list is forgotten after this much silence.
const ADDRESS_TIMEOUT_TICKS: u64 = to_ticks(10_000);
const CONFLICT_LOG_INTERVAL_TICKS: u64 = to_ticks(60_000);

pub struct Discovery {
    /// Whether this node asks to be added. A node that has been a member does not, so that a removal lasts.
    is_joining: bool,
    /// Addresses that nodes gave themselves, with the tick at which they did. They override the map.
    announced_addresses: BTreeMap<NodeId, (String, u64)>,
    addresses: BTreeMap<NodeId, String>,
    /// The address in each node's last admitted announcement, and its tick.
    announcements: BTreeMap<NodeId, (String, u64)>,
    next_conflict_log_tick: u64,
    /// The last map version sent to each node, and the tick at which it was.
    sent_maps: BTreeMap<NodeId, (u64, u64)>,
}

impl Discovery {
    pub fn new(is_joining: bool) -> Self {
        Self {
            is_joining,
            announced_addresses: BTreeMap::new(),
            addresses: BTreeMap::new(),
            announcements: BTreeMap::new(),
            next_conflict_log_tick: 0,
            sent_maps: BTreeMap::new(),
        }
    }

    pub fn record_address(&mut self, context: &Context, node: NodeId, address: String) {
        self.announced_addresses.insert(node, (address, context.tick));
    }

    /// Refuses `address` while another address keeps announcing `node`, so that messages go on reaching that process.
    pub fn admit_announcement(&mut self, context: &Context, node: NodeId, address: &str) -> bool {
        if let Some((used_address, tick)) = self.announcements.get(&node)
            && used_address != address
            && context.tick - tick <= context.config.get_liveness_ticks()
        {
            metrics::counter!("quirelog_store_duplicate_announcements_total").increment(1);
            if context.tick >= self.next_conflict_log_tick {
                self.next_conflict_log_tick = context.tick + CONFLICT_LOG_INTERVAL_TICKS;
                tracing::warn!(node = node.0, used_address, address, "ignoring a second process with one --node-id");
            }
            return false;
        }
        self.announcements.insert(node, (address.to_owned(), context.tick));
        self.record_address(context, node, address.to_owned());
        true
    }

    /// Sends the map to `node` if its `map_version` is older.
    pub fn share_map(&mut self, context: &mut Context, node: NodeId, map_version: Option<u64>) {
        let Some(map) = context.map.clone().filter(|map| map_version < Some(map.version)) else { return };
        let is_in_transit = self.sent_maps.get(&node).is_some_and(|&(version, tick)| {
            version == map.version && context.tick - tick < 3 * context.config.heartbeat_ticks
        });
        if !is_in_transit {
            self.sent_maps.insert(node, (map.version, context.tick));
            context.send_to_node(node, PeerMessage::Map(map));
        }
    }

    pub fn announce_node(&mut self, context: &mut Context) {
        let node = context.config.node;
        self.announced_addresses.retain(|_, (_, tick)| context.tick - *tick < ADDRESS_TIMEOUT_TICKS);
        let stores = context.map.iter().flat_map(|map| &map.stores).filter(|(_, info)| !info.address.is_empty());
        let mut addresses: BTreeMap<_, _> = stores.map(|(&peer, info)| (peer, info.address.clone())).collect();
        self.is_joining &= context.map.as_ref().is_none_or(|map| !map.stores.contains_key(&node));
        addresses.extend(self.announced_addresses.iter().map(|(&peer, (address, _))| (peer, address.clone())));
        addresses.remove(&node);
        if addresses != self.addresses {
            self.sent_maps.retain(|peer, _| addresses.contains_key(peer));
            self.addresses = addresses;
            context.outputs.addresses = Some(self.addresses.clone());
        }
        let map_version = context.map.as_ref().map(|map| map.version);
        let protocol_version = VersionRange::get_supported().max;
        for &peer in self.addresses.keys() {
            let (info, is_joining) = (context.config.info.clone(), self.is_joining);
            context.send_to_node(peer, PeerMessage::Announcement { info, map_version, is_joining, protocol_version });
        }
    }
}
