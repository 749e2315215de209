//! The Raft metadata that a replica stores: one record in the log, and one in the applied state.

use bytes::Bytes;
use quirelog_protocol::codec::{decode_message, encode_message};
use quirelog_protocol::control::NodeId;
use raft::eraftpb::ConfState;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::storage::{DiskError, DiskResult};

const FORMAT_VERSION: u8 = 1;

/// Key of the [`AppliedRecord`] in a group's applied state. No state machine key starts with this byte.
pub const APPLIED_RECORD_KEY: Bytes = Bytes::from_static(b"\xffraft");

/// Ordered as Raft compares logs: by term, then by index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// Index of the entry that produced this membership, or 0 if none is known.
    pub index: u64,
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
}

impl Membership {
    pub(crate) fn new(index: u64, state: &ConfState) -> Self {
        let sort_ids = |ids: &[u64]| {
            let mut nodes: Vec<_> = ids.iter().copied().map(NodeId).collect();
            nodes.sort();
            nodes
        };
        Self { index, voters: sort_ids(&state.voters), learners: sort_ids(&state.learners) }
    }

    pub(crate) fn to_conf_state(&self) -> ConfState {
        ConfState::from((self.voters.iter().map(|node| node.0), self.learners.iter().map(|node| node.0)))
    }

    pub fn list_nodes(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.voters.iter().chain(&self.learners).copied()
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.list_nodes().any(|member| member == node)
    }
}

/// Rewritten with every change to a group's log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogRecord {
    pub term: u64,
    pub vote: u64,
    pub commit_index: u64,
    /// The last removed entry, followed by the first stored entry of each later term. Never empty once opened.
    pub term_starts: Vec<LogPosition>,
    pub last_index: u64,
    /// The replica votes only for logs that reach this position. `None` until it is verified; see `verification`.
    pub vote_floor: Option<LogPosition>,
    /// Whether the applied state on disk must not be loaded.
    pub is_discarded: bool,
    /// The last committed position of data that the replica discarded.
    pub discarded_position: LogPosition,
    /// The newest committed membership. It outlives the applied state, to tell whether damaged state was the only copy
    /// and to direct replicas on old disks to the current members.
    pub known_membership: Membership,
}

impl LogRecord {
    pub fn update_membership(&mut self, membership: &Membership) {
        if membership.index > self.known_membership.index {
            self.known_membership = membership.clone();
        }
    }
}

/// Describes the applied state that it is stored in, and so also a snapshot. The default describes an empty replica.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AppliedRecord {
    pub position: LogPosition,
    pub membership: Membership,
}

pub fn encode_record(record: &impl Serialize) -> Bytes {
    encode_message(&(FORMAT_VERSION, record)).into()
}

pub fn decode_record<T: DeserializeOwned>(bytes: &[u8]) -> DiskResult<T> {
    match bytes.split_first() {
        Some((&FORMAT_VERSION, body)) => {
            decode_message(body).map_err(|error| DiskError::Corrupt(format!("Raft record: {error}")))
        }
        other => Err(DiskError::Incompatible(format!(
            "Raft record has format version {:?}, but this release reads version {FORMAT_VERSION}",
            other.map(|(version, _)| version)
        ))),
    }
}
