//! What a client and a store node exchange, one message per frame. Responses may arrive in any order.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use quirelog_format::ShardId;
use serde::{Deserialize, Serialize};

pub use crate::command_batch::CommandBatch;
use crate::control::{ClusterMap, ControlReply, ControlRequest, NodeId, ServerId};
use crate::replica_summary::ReplicaSummary;
use crate::shard::{KnownHistory, Ownership, Query, Rejection, Reply, ShardFounding, Votes};

/// A Raft group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum GroupId {
    Control,
    Shard(ShardId),
}

impl fmt::Display for GroupId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Control => formatter.write_str("the control group"),
            Self::Shard(shard) => write!(formatter, "shard {shard}"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// Chosen by the client and repeated in the response.
    pub id: u64,
    pub body: RequestBody,
}

/// A node answers every request exactly once while the connection is open, and proposes the `Commands` of one
/// connection and shard in arrival order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestBody {
    /// Answered with `Replies` once the entry is applied.
    Commands { shard: ShardId, batch: CommandBatch },
    /// Answered with `Replies`.
    Queries { shard: ShardId, queries: Vec<Query> },
    /// Answered with `Control`.
    Control(ControlRequest),
    /// Answered from the node's local Raft state with `Done` if it leads the group, and otherwise with `NotLeader`.
    ProbeLeader(GroupId),
    /// Answered by any node with `Map`, its own possibly stale copy, or with `Failed` if it has none yet.
    GetMap,
    /// Answered by the listener with `Time`, or with `Done` in a simulation. It never reaches a `ConnectionHandler`.
    Ping,
    /// Answered by any node with `Replicas`, or with `Failed` while it starts.
    ListReplicas,
    /// A connection's first request, which asks the listener to connect it to this other node. After `Done`, every
    /// frame goes to that node and comes from it. Any other answer is a failure.
    Relay(NodeId),
    /// Answered by any replica with `Votes`, once it has stored the `Command::Commit`s of `batch` in its commit buffer.
    /// `server` is the serving process for which the sender has opened sessions.
    VoteOnCommits { shard: ShardId, server: Option<ServerId>, known: KnownHistory, batch: CommandBatch },
    /// Answered by any replica with `Votes` on whether each epoch is current.
    VoteOnEpochs { shard: ShardId, known: KnownHistory, ownerships: Vec<Ownership> },
    /// Answered by any node with `Version`.
    GetVersion,
    /// Between the survivors of a forced recovery. A node that takes part answers `Recovery`, and any other `ReplicaCount`.
    Recovery(Bytes),
    /// Answered by any running node with `FoundingOptions`.
    GetFoundingOptions,
    /// Answered by any node with `Done` if it holds no replica of the shard, and otherwise with `Failed`.
    CheckShardAbsent(ShardId),
    /// Answered with `Done` once the node's new replica is durable, or with `Failed`.
    FoundShard(ShardFounding),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Response {
    pub id: u64,
    pub body: ResponseBody,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ResponseBody {
    Done,
    /// One result per command or query, in request order.
    Replies(Vec<Result<Reply, Rejection>>),
    Control(Result<ControlReply, Rejection>),
    Map(Arc<ClusterMap>),
    /// The node does not lead the group, has no replica of it, dropped the proposal, or lost leadership with the
    /// request pending. The request may still be applied. The client resends it and all that follow it.
    NotLeader {
        leader: Option<NodeId>,
    },
    /// The client does not resend, and reports `StoreError::Unavailable` with this message.
    Failed(String),
    /// The replicas that the node holds now, the control group's included.
    ReplicaCount(u32),
    Votes(Votes),
    /// The node's wall clock.
    Time {
        unix_ms: u64,
    },
    /// The node's release of Quirelog.
    Version(String),
    /// The node leads the group, but its queue is full, and it dropped the request. The client resends it and all that
    /// follow it, after a pause.
    Busy,
    Recovery(Bytes),
    /// The next bytes of an encoded `Response` that exceeds one frame.
    Part {
        bytes: Bytes,
        is_last: bool,
    },
    /// The options with which `init-store` formatted the node. `None` if it joined later, or predates their record.
    FoundingOptions(Option<String>),
    Replicas(Vec<ReplicaSummary>),
}
