//! The settings of a store node's core. Durations are counted in ticks of [`TICK_MS`].

use std::time::Duration;

use quirelog_protocol::control::{NodeId, StoreInfo};
use quirelog_state::SupervisorConfig;

use super::partition_table::PartitionTable;

/// The interval of [`Input::Tick`](super::Input::Tick). A driver that falls behind skips ticks, so that a stalled
/// process does not time out its peers before it has read their messages.
pub const TICK_MS: u64 = 20;

pub(super) const fn to_ticks(duration_ms: u64) -> u64 {
    duration_ms / TICK_MS
}

/// A log write or a flush that takes longer counts as a stalled disk.
pub(super) const DISK_STALL_TICKS: u64 = to_ticks(5_000);

#[derive(Clone, Debug)]
pub struct NodeConfig {
    pub node: NodeId,
    pub info: StoreInfo,
    /// The options that determined this node's initial state. It sends nothing to a node that has other ones.
    pub founding_options: Option<String>,
    /// The source of all randomness. It must differ on every start, because it also identifies status requests.
    pub seed: u64,
    /// How many [`Input::PeerFound`](super::Input::PeerFound) each partition gets once all seed addresses have answered.
    pub seed_address_count: usize,
    /// Divides the groups among [`Node`](super::Node)s, which can run in parallel. Each start needs a new one.
    pub partitions: PartitionTable,
    pub heartbeat_ticks: u64,
    /// A follower campaigns after 1 to 1.25 times this much silence.
    pub election_ticks: u64,
    /// After this much silence, four of five members that lack witnesses no longer wait for the fifth; see `census`.
    pub absence_ticks: u64,
    /// A voter that is silent for this long is excluded from quorums until it returns; see `restriction`.
    pub restriction_delay_ticks: u64,
    /// How long a shard that may have been restored holds requests; see `replica::restart`. A serving process needs up to
    /// 3 s to notice a silent shard, and then about 1 s to pass its receipts to the others through the bucket.
    pub restart_hold_ticks: u64,
    /// Whether that hold also lasts until a serving process has checked the bucket. Only a cluster without one clears it.
    pub requires_bucket_check: bool,
    /// Per group: the size of unanswered commands, or of a follower's unsynced entries, above which more are refused.
    pub max_proposal_bytes: usize,
    /// Per group: the number of unanswered requests above which new ones are refused.
    pub max_request_count: usize,
    /// The size of one append message, or of one snapshot chunk.
    pub max_message_bytes: usize,
    /// For all snapshots that the node receives.
    pub snapshot_bytes_per_second: u64,
    /// Per group: applied entries kept in memory for a lagging follower.
    pub entry_cache_bytes: usize,
    /// Per group: the applied state is flushed after this many bytes of entries, or after `flush_ticks`.
    pub flush_bytes: usize,
    /// Divided among the node's shards, where that gives each more than `flush_bytes`. A record or pack that dies before
    /// the flush is written only to the log, and a session's records of one flush are one value.
    pub flush_budget_bytes: usize,
    pub flush_ticks: u64,
    /// Per group: entries stay in the log, so that a restarted node needs no snapshot, until there are this
    /// many bytes of newer ones or `retention_ticks` have passed.
    pub retention_bytes: usize,
    pub retention_ticks: u64,
    /// Per shard: the longest time from a change of the state to a comparison of the replicas.
    pub comparison_ticks: u64,
    /// Whether this node, as a leader, lets owners commit directly with a quorum.
    pub has_direct_commits: bool,
    pub supervisor: SupervisorConfig,
}

impl NodeConfig {
    pub fn new(node: NodeId, info: StoreInfo, seed: u64) -> Self {
        Self {
            node,
            info,
            founding_options: None,
            seed,
            seed_address_count: 0,
            partitions: PartitionTable::new(1),
            heartbeat_ticks: to_ticks(100),
            election_ticks: to_ticks(800),
            absence_ticks: to_ticks(1_500),
            restriction_delay_ticks: to_ticks(30_000),
            restart_hold_ticks: to_ticks(5_000),
            requires_bucket_check: true,
            max_proposal_bytes: 64 << 20,
            max_request_count: 65_536,
            max_message_bytes: 1 << 20,
            snapshot_bytes_per_second: 128 << 20,
            entry_cache_bytes: 4 << 20,
            flush_bytes: 16 << 20,
            flush_budget_bytes: 0,
            flush_ticks: to_ticks(10_000),
            retention_bytes: 128 << 20,
            retention_ticks: to_ticks(300_000),
            comparison_ticks: to_ticks(10_000),
            has_direct_commits: true,
            supervisor: SupervisorConfig::default(),
        }
    }

    /// An erasure removes only truncated entries, so every entry must be truncated well within `erasure_interval`.
    pub fn limit_log_age(&mut self, erasure_interval: Duration) {
        let max_ticks = to_ticks(u64::try_from(erasure_interval.as_millis() / 4).unwrap_or(u64::MAX));
        self.flush_ticks = self.flush_ticks.min(max_ticks);
        self.retention_ticks = self.retention_ticks.min(max_ticks);
    }

    /// A node that has been silent for longer is no longer assumed to run.
    pub fn get_liveness_ticks(&self) -> u64 {
        3 * self.heartbeat_ticks
    }
}
