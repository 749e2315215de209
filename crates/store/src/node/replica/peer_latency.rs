//! Finds a replica whose network is slow or loses packets, so that it does not lead.
//!
//! A leader's own round trips cannot tell that from a group whose members are all far apart. A replica is *remote* only if
//! it is far from every other voter, while two of those are near each other, or if it loses far more packets than every
//! other voter.

use std::collections::BTreeMap;

use quirelog_protocol::control::NodeId;
use serde::{Deserialize, Serialize};

use super::Replica;
use crate::node::config::to_ticks;
use crate::node::context::Context;

/// A member is far after this many round trips in a row that measure a tick or more. Each end rounds down, so a round trip
/// under one tick never does, and one over two ticks always does.
const SLOW_ROUND_TRIP_COUNT: u32 = 8;
/// Lower rates occur in healthy networks.
const MIN_LOSS_PERMILLE: u64 = 3;
/// The peers of a lossy node resend their share of its packets too.
const MIN_LOSS_RATIO: u64 = 3;
/// How long a replica stays remote after it was last found to be.
const REMOTE_TICKS: u64 = to_ticks(10_000);

/// Part of a `PeerHeartbeat`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LatencyProbe {
    tick: u64,
    /// The `tick` of the recipient's last probe, plus the ticks since that arrived.
    echoed_tick: Option<u64>,
    /// Whether the sender is near a voter other than the recipient.
    has_near_voter: bool,
    loss_permille: u64,
    is_remote: bool,
}

#[derive(Default)]
pub struct PeerLatencies {
    /// For each member, the last round trips in a row that were slow.
    slow_counts: BTreeMap<NodeId, u32>,
    remote_until_tick: u64,
}

impl Replica {
    pub(super) fn create_latency_probe(&self, context: &Context, recipient: NodeId) -> LatencyProbe {
        let is_near = |voter: &NodeId| {
            self.presence.peer_latencies.slow_counts.get(voter) == Some(&0)
                && self.find_recent_peer_heartbeat(context, *voter).is_some()
        };
        let received =
            self.find_recent_peer_heartbeat(context, recipient).zip(self.find_peer_heartbeat_tick(recipient));
        LatencyProbe {
            tick: context.tick,
            echoed_tick: received
                .map(|(presence, received_tick)| presence.distance.tick + context.tick - received_tick),
            has_near_voter: self
                .get_newest_membership()
                .voters
                .iter()
                .filter(|&&voter| voter != recipient)
                .any(is_near),
            loss_permille: context.loss_permille,
            is_remote: self.is_remote(context, self.get_node()),
        }
    }

    pub(super) fn handle_latency_probe(&mut self, context: &Context, from: NodeId, probe: LatencyProbe) {
        let Some(echoed_tick) = probe.echoed_tick else { return };
        let slow_count = self.presence.peer_latencies.slow_counts.entry(from).or_default();
        *slow_count = if echoed_tick < context.tick { slow_count.saturating_add(1) } else { 0 };
        let is_far = |voter| {
            self.presence.peer_latencies.slow_counts.get(voter).is_some_and(|&count| count >= SLOW_ROUND_TRIP_COUNT)
        };
        let loses_fewer_packets = |voter: &NodeId| {
            let presence = self.find_recent_peer_heartbeat(context, *voter);
            presence.is_some_and(|presence| {
                context.loss_permille >= MIN_LOSS_PERMILLE.max(MIN_LOSS_RATIO * presence.distance.loss_permille)
            })
        };
        let mut other_voters = self.get_newest_membership().voters.iter().filter(|&&voter| voter != self.get_node());
        if probe.has_near_voter && (other_voters.clone().all(is_far) || other_voters.all(loses_fewer_packets)) {
            self.presence.peer_latencies.remote_until_tick = context.tick + REMOTE_TICKS;
        }
    }

    /// `node` may be this one.
    pub(super) fn is_remote(&self, context: &Context, node: NodeId) -> bool {
        if node == self.get_node() {
            return context.tick < self.presence.peer_latencies.remote_until_tick;
        }
        self.find_recent_peer_heartbeat(context, node).is_some_and(|presence| presence.distance.is_remote)
    }
}
