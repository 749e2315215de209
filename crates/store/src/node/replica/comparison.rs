//! Compares the replicas of a shard, and stops it while they differ.
//!
//! The leader logs `ComputeHash`. Each replica hashes its state at that entry, and repeats the result in its peer
//! heartbeats. A difference enters the log, so the stop outlasts restarts and elections. Nothing is repaired, because
//! the minority may hold the acknowledged steps: until every named replica agrees again, the shard serves no request,
//! keeps its members, and sends no snapshot over a differing state.

use std::collections::BTreeMap;

use quirelog_protocol::control::NodeId;
use quirelog_protocol::shard::{Command, ComparisonCommand, StateHashes};
use serde::{Deserialize, Serialize};

use super::Replica;
use crate::node::config::to_ticks;
use crate::node::context::Context;

/// While the shard is stopped, a replica that has restarted or installed a snapshot needs a new entry to report on.
const STOPPED_INTERVAL_TICKS: u64 = to_ticks(1_000);
/// How long an upgrade waits for the hashes of all voters. After that a majority suffices, since a node may be lost.
const ALL_VOTERS_TIMEOUT_TICKS: u64 = to_ticks(5_000);

/// A replica's result of the `ComputeHash` entry at `index`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StateHash {
    pub index: u64,
    pub hash: u64,
}

/// A leader's latest `ComputeHash` entry.
#[derive(Clone, Copy)]
pub struct Comparison {
    index: u64,
    /// The tick of its proposal, or the last one at which no other entry had followed it.
    tick: u64,
    /// The tick of this leader's first one.
    first_tick: u64,
}

fn are_equal(hashes: &StateHashes) -> bool {
    hashes.values().min() == hashes.values().max()
}

/// Such as "store nodes [1, 2] with hash 00000000000000aa, [3] with hash 00000000000000bb".
fn describe_hashes(hashes: &StateHashes) -> String {
    let mut nodes_by_hash = BTreeMap::<u64, Vec<u64>>::new();
    hashes.iter().for_each(|(node, hash)| nodes_by_hash.entry(*hash).or_default().push(node.0));
    let mut groups: Vec<_> =
        nodes_by_hash.iter().map(|(hash, nodes)| format!("{nodes:?} with hash {hash:016x}")).collect();
    groups.sort();
    format!("store nodes {}", groups.join(", "))
}

impl Replica {
    /// The differing hashes for which the shard is stopped.
    pub(super) fn get_divergence(&self) -> Option<&StateHashes> {
        Some(self.get_shard_machine()?.get_divergence()).filter(|hashes| !hashes.is_empty())
    }

    pub(super) fn explain_divergence(&self) -> Option<String> {
        let (group, hashes) = (self.group, describe_hashes(self.get_divergence()?));
        Some(format!("{group} is stopped because its replicas differ: {hashes}; see docs/upgrades.md"))
    }

    /// Whether the state of `node` was found to differ from this replica's.
    pub(super) fn differs_from(&self, node: NodeId) -> bool {
        self.get_divergence()
            .is_some_and(|hashes| hashes.get(&node).is_some_and(|hash| hashes.get(&self.get_node()) != Some(hash)))
    }

    /// Whether this leader has compared enough replicas for an upgrade, and found them equal.
    pub(super) fn has_equal_replicas(&self, context: &Context) -> bool {
        let Some(comparison) = self.get_comparison() else { return false };
        let (hashes, voters) = (self.list_hashes(comparison), &self.raft.store().membership.voters);
        let is_overdue = context.tick - comparison.first_tick >= ALL_VOTERS_TIMEOUT_TICKS;
        let required_count = if is_overdue { voters.len() / 2 + 1 } else { voters.len() };
        self.get_divergence().is_none()
            && are_equal(&hashes)
            && voters.iter().filter(|voter| hashes.contains_key(voter)).count() >= required_count
    }

    /// Called at every heartbeat.
    pub(super) fn compare_replicas(&mut self, context: &Context) {
        if self.leadership.is_none() || self.get_shard_machine().is_none() || self.has_unapplied_decisions() {
            return;
        }
        let comparison = self.get_comparison();
        if let Some(hashes) = comparison.and_then(|comparison| self.decide_divergence(self.list_hashes(comparison))) {
            if hashes.is_empty() {
                tracing::warn!(group = %self.group, "resuming the shard, whose replicas are equal again");
            } else {
                tracing::error!(group = %self.group, "stopping the shard, whose replicas differ: {}", describe_hashes(&hashes));
            }
            return self.propose_decisions(vec![Command::Comparison(ComparisonCommand::SetDivergence(hashes))]);
        }
        let interval_ticks = if self.is_stopped() { STOPPED_INTERVAL_TICKS } else { context.config.comparison_ticks };
        let is_idle = !self.is_stopped() && comparison.is_some_and(|comparison| self.applied.index == comparison.index);
        let is_due = comparison.is_none_or(|comparison| {
            context.tick - comparison.tick >= interval_ticks && self.applied.index >= comparison.index
        });
        let index = self.predict_last_index() + 1;
        let Some(leadership) = &mut self.leadership else { return };
        if is_idle {
            leadership.comparison = comparison.map(|comparison| Comparison { tick: context.tick, ..comparison });
        } else if is_due {
            let first_tick = comparison.map_or(context.tick, |comparison| comparison.first_tick);
            leadership.comparison = Some(Comparison { index, tick: context.tick, first_tick });
            leadership.queue_command(Command::Comparison(ComparisonCommand::ComputeHash));
            metrics::counter!("quirelog_store_state_comparisons_total").increment(1);
        }
    }

    fn get_comparison(&self) -> Option<Comparison> {
        self.leadership.as_ref()?.comparison
    }

    fn list_hashes(&self, comparison: Comparison) -> StateHashes {
        let find_hash = |node: NodeId| {
            let reported = if node == self.get_node() { self.state_hash } else { self.find_reported_hash(node) };
            reported.filter(|reported| reported.index == comparison.index).map(|reported| (node, reported.hash))
        };
        self.raft.store().membership.list_nodes().filter_map(find_hash).collect()
    }

    /// Returns the argument of a `SetDivergence` that `hashes` call for. A named member that is silent stays named.
    fn decide_divergence(&self, hashes: StateHashes) -> Option<StateHashes> {
        let named_hashes = self.get_shard_machine()?.get_divergence();
        let mut members = self.raft.store().membership.list_nodes();
        if members.any(|node| named_hashes.contains_key(&node) && !hashes.contains_key(&node)) {
            None
        } else if are_equal(&hashes) {
            (!named_hashes.is_empty() && !hashes.is_empty()).then(StateHashes::new)
        } else {
            hashes.keys().any(|node| !named_hashes.contains_key(node)).then_some(hashes)
        }
    }
}
