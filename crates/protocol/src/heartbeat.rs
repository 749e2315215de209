//! What a serving process and the control group's leader exchange ten times a second.
//!
//! Each shard's leader sends a `ShardReport` to the control group, whose leader passes each process its part as a
//! `ShardNotice`. That takes messages in proportion to shards plus processes, where polls take their product. A notice only
//! saves polls: a process that has none for a shard polls it.

use std::collections::BTreeMap;

use quirelog_format::{ShardId, SlotId};
use serde::{Deserialize, Serialize};

use crate::control::{ServerId, ServerInfo, ServerProfile};
use crate::shard::ShardSequence;
use crate::version::VersionRange;

/// The load of a serving process whose workers are never idle.
pub const FULL_LOAD: u32 = 100_000;
pub const HEARTBEAT_INTERVAL_MS: u64 = 100;
/// Between two reports of a shard, and between two requests of a process for notices.
pub const NOTICE_INTERVAL_MS: u64 = 300;
/// How long the control group's leader uses a report, and how long a process then uses a notice.
pub const NOTICE_VALIDITY_MS: u64 = 800;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub server: ServerId,
    pub info: ServerInfo,
    pub profile: ServerProfile,
    /// Sent once a second. It divides the process's busy time, out of `FULL_LOAD`, among its slots.
    pub load: Vec<(SlotId, u32)>,
    pub health: ServerHealth,
    /// The newest that the process supports. One below the cluster version is refused.
    pub protocol_version: u32,
    pub requests_notices: bool,
}

impl Heartbeat {
    /// Of a healthy process without load.
    pub fn new(server: ServerId, info: ServerInfo) -> Self {
        let (profile, load, health, requests_notices) = Default::default();
        let protocol_version = VersionRange::get_supported().max;
        Self { server, info, profile, load, health, protocol_version, requests_notices }
    }
}

/// What the control group's leader needs to find a process that is alive but should get no slots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerHealth {
    /// Of the previous heartbeat, or the age of an earlier one that is still unanswered.
    pub round_trip_ms: u32,
    /// How long the process's workers have made no progress.
    pub stall_ms: u32,
    /// The workers' busy time in the last second, out of `FULL_LOAD`.
    pub load: u32,
    /// The share of its machine's TCP segments that were retransmitted lately.
    pub loss_permille: u32,
    /// Whether an import is in progress. It fails if its slot moves.
    pub is_importing: bool,
    /// From the last reply, so that a new leader continues an exclusion.
    pub state: HealthState,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum HealthState {
    #[default]
    Healthy,
    /// The process may be slow. In this state and the next ones it sends heartbeats more often, so that the leader can tell.
    Suspected,
    /// The process was removed as silent or disconnected, and rejoins once its heartbeats have been fast for two seconds.
    OnProbation,
    /// The process gets no slots until it has recovered.
    Excluded,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeartbeatReply {
    pub state: HealthState,
    /// Empty unless they were requested. A shard without a valid report has none.
    pub notices: Vec<ShardNotice>,
}

/// Sent only by a leader that serves requests: its history is neither in doubt nor rolled back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardReport {
    pub shard: ShardId,
    /// The leader's Raft term.
    pub term: u64,
    pub sequence: ShardSequence,
    /// Of the map that assigned the slots to the keys of `due_times_ms`.
    pub map_version: u64,
    /// The least `until_ms` for which `Query::ListDue` lists a session of each process's slots.
    pub due_times_ms: BTreeMap<ServerId, u64>,
}

impl ShardReport {
    pub fn create_notice(&self, server: ServerId) -> ShardNotice {
        let Self { shard, sequence, map_version, .. } = *self;
        ShardNotice { shard, sequence, map_version, due_at_ms: self.due_times_ms.get(&server).copied() }
    }
}

/// One process's part of a `ShardReport`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardNotice {
    pub shard: ShardId,
    pub sequence: ShardSequence,
    pub map_version: u64,
    pub due_at_ms: Option<u64>,
}
