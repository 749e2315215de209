//! Keeps two processes with one node id from both taking part in a group.
//!
//! A replica that has to be verified takes a new [`Incarnation`], ordered like a Paxos ballot. Each voter stores it
//! before it reports, and from then on ignores lower ones. Verification needs a report from every quorum that the
//! replica could form, so by then the previous process is fenced.
//!
//! A group never forgets an incarnation, so a node that leaves it and joins again on an empty disk takes a higher one.
//! A node outside the group may know anything, so its [`Standing`] limits what the members take from it.

use std::collections::BTreeMap;

use quirelog_protocol::control::NodeId;
use serde::{Deserialize, Serialize};

/// The default is lower than any that a process takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation {
    number: u32,
    /// Random, so that two processes that take the same number differ.
    nonce: u32,
    /// The highest `number` under which the node has been verified.
    verified_number: u32,
}

/// More than a node takes in one generation of a shard.
const INCARNATIONS_PER_GENERATION: u32 = 1 << 20;

impl Incarnation {
    /// Supersedes every incarnation of an earlier generation, of which no voter may be left to tell.
    pub fn create_first_of_generation(generation: u64) -> Self {
        let number = generation as u32 * INCARNATIONS_PER_GENERATION;
        Self { number, nonce: 0, verified_number: number }
    }

    pub fn is_verified(self) -> bool {
        self.number == self.verified_number
    }

    pub fn is_first(self) -> bool {
        self.number <= 1
    }

    pub fn to_verified(self) -> Self {
        Self { verified_number: self.number, ..self }
    }

    /// Orders as `self` does, but is no evidence of a loss.
    fn to_unverified(self) -> Self {
        Self { verified_number: 0, ..self }
    }

    pub fn to_successor(self, nonce: u32) -> Self {
        Self { number: self.number + 1, nonce, ..self }
    }

    pub fn is_after(self, other: Self) -> bool {
        (self.number, self.nonce) > (other.number, other.nonce)
    }

    /// Whether the node was verified, and so may have acknowledged entries, after its disk last held `stored`.
    pub fn is_verified_after(self, stored: Self) -> bool {
        self.verified_number > stored.verified_number
    }

    /// Whether a process whose own incarnation is `own` must take a new one.
    pub fn supersedes(self, own: Self) -> bool {
        self.is_after(own) || self.is_verified_after(own)
    }

    pub fn merge(self, other: Self) -> Self {
        let verified_number = self.verified_number.max(other.verified_number);
        Self { verified_number, ..if other.is_after(self) { other } else { self } }
    }
}

/// A sender's part in the newest membership that the recipient of its message knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Voter,
    /// It may be a former member that has yet to catch up.
    Learner,
    Outsider,
}

impl Standing {
    /// The part of what such a sender knows of another node that counts. Only a voter has evidence of a loss.
    pub fn limit_evidence(self, incarnation: Incarnation) -> Incarnation {
        match self {
            Self::Voter => incarnation,
            Self::Learner => incarnation.to_unverified(),
            Self::Outsider => Incarnation::default(),
        }
    }

    /// The same for the recipient's own incarnation. The sender ignores lower ones, so their order always counts.
    pub fn limit_evidence_on_recipient(self, incarnation: Incarnation) -> Incarnation {
        self.limit_evidence(incarnation).merge(incarnation.to_unverified())
    }
}

/// The highest incarnation of each node that a replica knows, with its own.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Incarnations(BTreeMap<NodeId, Incarnation>);

impl Incarnations {
    pub fn get(&self, node: NodeId) -> Incarnation {
        self.0.get(&node).copied().unwrap_or_default()
    }

    /// Returns whether anything changed.
    pub fn merge(&mut self, node: NodeId, incarnation: Incarnation) -> bool {
        let known = self.get(node);
        let merged = known.merge(incarnation);
        merged != known && {
            self.0.insert(node, merged);
            true
        }
    }

    pub fn list_entries(&self) -> impl Iterator<Item = (NodeId, Incarnation)> + '_ {
        self.0.iter().map(|(&node, &incarnation)| (node, incarnation))
    }

    /// For the table in a report from `sender` to `recipient`.
    pub fn limit_evidence(&mut self, standing: Standing, sender: NodeId, recipient: NodeId) {
        for (&node, incarnation) in self.0.iter_mut().filter(|(node, _)| **node != sender) {
            *incarnation = if node == recipient {
                standing.limit_evidence_on_recipient(*incarnation)
            } else {
                standing.limit_evidence(*incarnation)
            };
        }
    }

    pub fn forget_other_nodes(&mut self, own_node: NodeId) {
        self.0.retain(|&node, _| node == own_node);
    }
}
