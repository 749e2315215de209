//! What store nodes send to each other. Any message may be lost, duplicated or reordered.

use std::sync::Arc;

use bytes::Bytes;
use protobuf::ProtobufEnum;
use quirelog_protocol::control::{ClusterMap, NodeId, StoreInfo};
use quirelog_protocol::disk_usage::DiskReport;
use quirelog_protocol::envelope::CommandBatch;
use quirelog_protocol::heartbeat::ShardReport;
use quirelog_protocol::shard::BufferId;
use quirelog_state::MissingValue;
use raft::eraftpb::{EntryType, Message, MessageType};
use serde::{Deserialize, Serialize};

use super::commit_buffer::{BatchId, BufferSummary};
use super::coverage::ReportProgress;
use super::incarnation::Incarnation;
use super::replica::{LatencyProbe, StateHash};
use super::restriction::RestrictionRequest;
use super::verification::ReplicaReport;
use crate::storage::{Entry, GroupId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerMessage {
    /// Sent periodically to every known node. A node with a newer map answers with `Map`.
    Announcement {
        info: StoreInfo,
        map_version: Option<u64>,
        is_joining: bool,
        /// The newest that the sender supports.
        protocol_version: u32,
    },
    Map(Arc<ClusterMap>),
    /// Sent to the replicas of the control group.
    DiskReport(DiskReport),
    Group(GroupId, GroupMessage),
    /// Sent to the replicas of the control group, also to one on the same node.
    ShardReport(ShardReport),
}

impl PeerMessage {
    /// The group whose partition handles this message.
    pub fn get_group(&self) -> GroupId {
        match self {
            Self::Group(group, _) => *group,
            Self::Announcement { .. } | Self::Map(_) | Self::DiskReport(_) | Self::ShardReport(_) => GroupId::CONTROL,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GroupMessage {
    /// `recipient` is the highest incarnation of the receiving node that the sender knows.
    Member {
        sender: Incarnation,
        recipient: Incarnation,
        /// Of the other voters, if there are so many that a replica can be verified without one; see `verification`.
        others: Vec<(NodeId, Incarnation)>,
        message: MemberMessage,
    },
    SnapshotOffer(SnapshotId),
    ChunkRequest {
        snapshot: SnapshotId,
        after: Option<Bytes>,
    },
    /// The pairs that follow the key `after`. The last chunk is empty.
    Chunk {
        snapshot: SnapshotId,
        after: Option<Bytes>,
        pairs: Vec<(Bytes, Bytes)>,
    },
    CopyRequest {
        min_index: u64,
        values: Vec<MissingValue>,
    },
    Copies(Copies),
    /// Asks for batches that an append has omitted from the entry at `index`.
    BatchRequest {
        index: u64,
        ids: Vec<BatchId>,
    },
    /// Answers a `BatchRequest`. It is empty if the sender no longer caches the entry.
    Batches(Vec<(BatchId, Bytes)>),
    /// A `Member` message, which the recipient forwards unless it is `target`.
    Relayed {
        origin: NodeId,
        target: NodeId,
        message: Box<GroupMessage>,
    },
}

impl GroupMessage {
    pub(super) fn is_append(&self) -> bool {
        matches!(self, Self::Member { message: MemberMessage::Raft(message), .. }
            if message.get_type() == Some(MessageType::MsgAppend))
    }

    /// The index and data of each entry of an append.
    pub(super) fn list_appended_entries(&mut self) -> impl Iterator<Item = (u64, &mut Bytes)> {
        let (index, entries) = match self {
            Self::Member { message: MemberMessage::Raft(message), .. } => (message.index, &mut message.entries[..]),
            _ => (0, Default::default()),
        };
        (index + 1..).zip(entries.iter_mut().map(|(_, _, data)| data))
    }
}

/// A message on which a quorum depends, so that only one process per node may send it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MemberMessage {
    Raft(RaftMessage),
    /// The leader of `term` credits the sender with entries that the sender may no longer have.
    ResetProgress {
        term: u64,
    },
    ReportRequest {
        generation: u64,
    },
    Report {
        generation: u64,
        report: Box<ReplicaReport>,
    },
    PeerHeartbeat(PeerHeartbeat),
    CollectionRequest(CollectionRequest),
    BufferReport(BufferReport),
    /// From a leader whose own history is confirmed, but which still holds requests.
    OwnHistoryConfirmed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectionId {
    pub term: u64,
    pub sequence: u64,
}

/// Asks for the buffered commit records that the leader lacks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CollectionRequest {
    pub id: CollectionId,
    /// What the leader had applied when the collection began.
    pub start_index: u64,
    /// The recipient's buffer according to the ensemble.
    pub member_buffer: Option<BufferId>,
    pub summary: BufferSummary,
    /// What the recipient has reported to this collection so far.
    pub progress: Option<ReportProgress>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BufferReport {
    pub id: CollectionId,
    pub progress: ReportProgress,
    /// Whether the sender keeps up with the log well enough to join an ensemble.
    pub is_current: bool,
    pub batches: Vec<CommandBatch>,
}

/// Sent by a verified replica to the other members at every heartbeat. Followers do not hear each other through Raft.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerHeartbeat {
    /// Present if the recipient is one of the sender's partners.
    pub request: Option<RestrictionRequest>,
    /// Of the recipient's last request that the sender has granted.
    pub granted_sequence: u64,
    /// Whether the sender has, or has registered, a restriction that leaves the recipient out.
    pub excludes_recipient: bool,
    pub is_stopping: bool,
    /// Whether a recent presence of the recipient has reached the sender.
    pub hears_recipient: bool,
    /// Whether the sender and each other voter hear each other.
    pub reaches_all_voters: bool,
    /// See `replica::restart`.
    pub is_history_confirmed: bool,
    pub state_hash: Option<StateHash>,
    pub distance: LatencyProbe,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Copies {
    /// The index of the sender's stored state, if that has reached the requested `min_index`.
    pub state_index: Option<u64>,
    /// By key. `None` if the sender lacks the value.
    pub values: Vec<(Vec<u8>, Option<Bytes>)>,
}

/// The applied state at `index`, as flushed by the leader of `term`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotId {
    pub term: u64,
    pub index: u64,
    /// Tells apart the states before and after a repair, which may have the same index.
    pub flush_count: u64,
    /// The recipient's state was found to differ from the leader's, so only an operator may discard it.
    pub requires_empty_replica: bool,
    /// An estimate.
    pub size_bytes: u64,
}

/// The fields of a raft-rs message that this store uses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaftMessage {
    message_type: i32,
    term: u64,
    log_term: u64,
    index: u64,
    commit: u64,
    commit_term: u64,
    reject: bool,
    reject_hint: u64,
    context: Bytes,
    /// The type, term and data of the entries after `index`.
    entries: Vec<(i32, u64, Bytes)>,
}

impl From<Message> for RaftMessage {
    fn from(message: Message) -> Self {
        let Message { msg_type, term, log_term, index, commit, commit_term, reject, reject_hint, .. } = message;
        let Message { context, entries, .. } = message;
        let entries = entries.into_iter().map(|entry| (entry.entry_type.value(), entry.term, entry.data)).collect();
        let message_type = msg_type.value();
        Self { message_type, term, log_term, index, commit, commit_term, reject, reject_hint, context, entries }
    }
}

impl RaftMessage {
    pub fn get_type(&self) -> Option<MessageType> {
        MessageType::from_i32(self.message_type)
    }

    /// Returns `None` if the message or one of its entries has an unknown type.
    pub(super) fn into_message(self, from: NodeId, to: NodeId) -> Option<Message> {
        let msg_type = self.get_type()?;
        let Self { term, log_term, index, commit, commit_term, reject, reject_hint, context, entries, .. } = self;
        let entries = entries.into_iter().zip(index + 1..).map(|((entry_type, term, data), index)| {
            Some(Entry { entry_type: EntryType::from_i32(entry_type)?, term, index, data, ..Default::default() })
        });
        Some(Message {
            msg_type,
            from: from.0,
            to: to.0,
            term,
            log_term,
            index,
            commit,
            commit_term,
            reject,
            reject_hint,
            context,
            entries: entries.collect::<Option<Vec<_>>>()?.into(),
            ..Default::default()
        })
    }
}
