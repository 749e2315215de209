//! The Raft metadata that a replica stores: one record in the log, and one in the applied state.

use std::fmt;

use bytes::Bytes;
use quirelog_protocol::codec::{decode_message, encode_message};
use quirelog_protocol::control::NodeId;
use raft::eraftpb::ConfState;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::context::Context;
use super::incarnation::Incarnations;
use super::restriction::Restrictions;
use super::restriction::stored_format::{self, StoredRestrictions};
use crate::storage::{DiskError, DiskResult};

const FORMAT_VERSION: u8 = 1;
const LOG_RECORD_VERSION: u8 = 2;

/// Key of the [`AppliedRecord`] in a group's applied state. No state machine key starts with this byte.
pub const APPLIED_RECORD_KEY: Bytes = Bytes::from_static(b"\xffraft");

/// Ordered as Raft compares logs: by term, then by index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    pub term: u64,
    pub index: u64,
}

impl fmt::Display for LogPosition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "index {} of term {}", self.index, self.term)
    }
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

/// Evidence that a replica lacks entries which its node may have acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Loss {
    Empty,
    BehindWitness,
    DamagedLog,
    /// Another member has seen the node verified under a later incarnation than this disk knows.
    Superseded,
}

impl fmt::Display for Loss {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Empty => "it started without a replica",
            Self::BehindWitness => "its log is older than its witness",
            Self::DamagedLog => "its log was damaged or missing",
            Self::Superseded => "its disk is older than what the other members have seen of the node",
        })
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
    /// Whether the applied state on disk must not be loaded, because the replica has moved to another node.
    pub is_discarded: bool,
    /// The last committed position of data that the replica discarded or cannot load.
    pub discarded_position: LogPosition,
    /// The newest committed membership. It outlives the applied state, to tell whether damaged state was the only copy
    /// and to direct replicas on old disks to the current members.
    pub known_membership: Membership,
    /// The entries on disk while the replica cannot be loaded. The fields above then describe an empty log.
    pub retained_log: Option<RetainedLog>,
    /// Set until the log reaches a vote floor.
    pub loss: Option<Loss>,
    /// Set from a forced recovery until the replica is verified. The operator has accepted any loss.
    pub is_loss_accepted: bool,
    pub incarnations: Incarnations,
    #[serde(with = "stored_format")]
    pub restrictions: Restrictions,
    /// Whether all disks of the group may have been restored from backups; see `replica::restart`.
    pub is_history_unconfirmed: bool,
}

/// The fields of the same names in [`LogRecord`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RetainedLog {
    term_starts: Vec<LogPosition>,
    last_index: u64,
    commit_index: u64,
}

impl RetainedLog {
    pub fn get_base_index(&self) -> u64 {
        self.term_starts.first().map_or(0, |base| base.index)
    }

    pub fn get_last_position(&self) -> LogPosition {
        LogPosition { term: self.term_starts.last().map_or(0, |start| start.term), index: self.last_index }
    }
}

impl LogRecord {
    pub fn create_lost(loss: Loss) -> Self {
        Self { loss: Some(loss), ..Self::default() }
    }

    pub fn record_loss(&mut self, loss: Loss) {
        if !self.is_loss_accepted {
            self.loss.get_or_insert(loss);
        }
    }

    /// Describes an empty replica, outside `membership`. Write the record with `clear`.
    pub fn discard_replica(&mut self, membership: &Membership) {
        (self.vote_floor, self.is_discarded, self.retained_log) = (None, true, None);
        self.record_loss(Loss::Empty);
        self.update_membership(membership);
        self.reset_log(LogPosition::default());
    }

    pub fn begin_incarnation(&mut self, context: &mut Context) {
        let node = context.config.node;
        let incarnation = self.incarnations.get(node).to_successor(context.generate_random() as u32);
        self.incarnations.merge(node, incarnation);
        self.restrictions.invalidate();
    }

    pub fn get_last_position(&self) -> LogPosition {
        LogPosition { term: self.term_starts.last().map_or(0, |start| start.term), index: self.last_index }
    }

    pub fn encode(&self) -> Bytes {
        encode_message(&(LOG_RECORD_VERSION, self)).into()
    }

    pub fn decode(bytes: &[u8]) -> DiskResult<Self> {
        match bytes.split_first() {
            Some((&LOG_RECORD_VERSION, body)) => decode_body(body),
            // Version 1 ends before `loss`.
            Some((&FORMAT_VERSION, body)) => {
                let Self { loss, is_loss_accepted, incarnations, restrictions, is_history_unconfirmed, .. } =
                    Self::default();
                let restrictions = StoredRestrictions::Current(restrictions);
                let new_fields = (loss, is_loss_accepted, incarnations, restrictions, is_history_unconfirmed);
                decode_body(&[body, &encode_message(&new_fields)].concat())
            }
            _ => decode_record(bytes),
        }
    }

    /// Makes the log appear empty until `resume_log`.
    pub fn retain_log(&mut self) {
        self.resume_log();
        let commit_position =
            LogPosition { term: self.find_term(self.commit_index).unwrap_or(0), index: self.commit_index };
        self.discarded_position = self.discarded_position.max(commit_position);
        let (term_starts, last_index, commit_index) = (self.term_starts.clone(), self.last_index, self.commit_index);
        self.retained_log = Some(RetainedLog { term_starts, last_index, commit_index });
        self.reset_log(LogPosition::default());
    }

    pub fn resume_log(&mut self) {
        if let Some(log) = self.retained_log.take() {
            (self.term_starts, self.last_index, self.commit_index) =
                (log.term_starts, log.last_index, log.commit_index);
        }
    }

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

fn decode_body<T: DeserializeOwned>(body: &[u8]) -> DiskResult<T> {
    decode_message(body).map_err(|error| DiskError::Corrupt(format!("Raft record: {error}")))
}

pub fn decode_record<T: DeserializeOwned>(bytes: &[u8]) -> DiskResult<T> {
    match bytes.split_first() {
        Some((&FORMAT_VERSION, body)) => decode_body(body),
        other => Err(DiskError::Incompatible(format!(
            "Raft record has format version {:?}, which this release cannot read",
            other.map(|(version, _)| version)
        ))),
    }
}
