//! The replicas that acknowledge a shard's direct commits, and the rules by which their answers add up.
//!
//! An owner sends a commit record to every replica, which stores it in its commit buffer. The record is durable once a
//! quorum of one ensemble has acknowledged it. The leader moves it into the Raft log later.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Ownership;
use crate::control::NodeId;

/// Identifies a replica's commit buffer. Random, and replaced whenever the buffer may have lost a record. The high
/// half is its *lineage*, which is replaced only on evidence of a loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BufferId(pub u64);

impl BufferId {
    const LINEAGE_MASK: u64 = u64::MAX << 32;

    /// Another id of the same lineage.
    pub fn to_successor(self, random: u64) -> Self {
        Self(self.0 & Self::LINEAGE_MASK | random & !Self::LINEAGE_MASK)
    }

    pub fn has_same_lineage(self, other: Self) -> bool {
        (self.0 ^ other.0) & Self::LINEAGE_MASK == 0
    }
}

/// A sole replica is the leader, so a direct commit would save nothing.
pub const MIN_MEMBER_COUNT: usize = 2;

pub type Members = BTreeMap<NodeId, BufferId>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ensemble {
    /// Unique in the shard.
    pub id: u64,
    pub members: Members,
    /// The size of a quorum. It is at least a majority of the members.
    pub vote_count: usize,
}

impl Ensemble {
    pub fn get_quorum(&self) -> Quorum {
        Quorum { ensemble_id: self.id, vote_count: self.vote_count }
    }
}

/// Votes add up only if they name the same quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quorum {
    pub ensemble_id: u64,
    pub vote_count: usize,
}

/// One replica's answer to a batch of direct commits or epoch checks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Votes {
    /// For each call, whether the replica acknowledges it. A refusal says nothing about the call's outcome.
    Cast { quorum: Quorum, is_acknowledged: Vec<bool> },
    /// The replica is not a member of an open ensemble just now.
    Abstained,
    /// The shard has no ensemble, so its commits go through the leader.
    NoEnsemble,
}

/// A leader's decision about direct commits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EnsembleCommand {
    /// The members acknowledge nothing more.
    Close,
    /// As `Open` with a majority of the members, but opens no ensemble if there are none.
    Replace(Members),
    /// Ends a sealed epoch. The log holds every record of it that was acknowledged.
    EndSealedEpoch(Ownership),
    /// Opens the next ensemble. The log holds every record that the last one acknowledged.
    Open { members: Members, vote_count: usize },
}
