//! What the replicas of one partition share: the clock, the cluster map and the outputs.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use quirelog_protocol::control::{ClusterMap, NodeId};
use quirelog_protocol::envelope::ResponseBody;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Responder;
use super::config::{DISK_STALL_TICKS, NodeConfig, TICK_MS};
use super::job::Job;
use super::message::{GroupMessage, PeerMessage};
use super::snapshot_intake::SnapshotIntake;
use crate::storage::{AppliedStorage, GroupId, LogWrite};

/// What a driver must do next.
#[derive(Default)]
pub struct Outputs {
    /// To be sent now, as one frame per node.
    pub messages: BTreeMap<NodeId, Vec<PeerMessage>>,
    /// To be passed to [`LogWriter::write`](super::LogWriter::write) in order, and then reported as
    /// [`Input::Persisted`](super::Input::Persisted) with `log_sequence`.
    pub log_writes: Vec<LogWrite>,
    pub log_sequence: u64,
    pub(super) has_released_votes: bool,
    pub jobs: Vec<Job>,
    /// A newer cluster map, for the other partitions.
    pub map: Option<Arc<ClusterMap>>,
    /// The address of every other store node, if that set has changed.
    pub addresses: Option<BTreeMap<NodeId, String>>,
}

pub struct Context {
    pub config: NodeConfig,
    /// Only for `open_view`, which does not block.
    pub applied: Arc<dyn AppliedStorage>,
    pub tick: u64,
    /// The tick at which the process was asked to stop.
    pub stop_tick: Option<u64>,
    pub map: Option<Arc<ClusterMap>>,
    /// Per group: the bytes of entries after which the applied state is flushed.
    pub flush_bytes: usize,
    /// The node at each seed address that has answered.
    pub seed_nodes: Vec<NodeId>,
    /// From the last [`Input::PacketLoss`](super::Input::PacketLoss).
    pub loss_permille: u64,
    pub snapshot_intake: SnapshotIntake,
    pub outputs: Outputs,
    pub applied_command_count: u64,
    pub persisted_sequence: u64,
    last_sequence: u64,
    /// The tick of the last completed log write, or of the first write that was queued since then.
    log_progress_tick: u64,
    /// Messages by the log sequence number that they wait for.
    held_messages: BTreeMap<u64, Vec<(NodeId, PeerMessage)>>,
    /// Responses with the log sequence number that each waits for, in ascending order.
    held_responses: VecDeque<(u64, Responder, ResponseBody)>,
    random: ChaCha8Rng,
}

impl Context {
    pub fn new(config: NodeConfig, partition: usize, applied: Arc<dyn AppliedStorage>) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(config.seed);
        random.set_stream(partition as u64);
        Self {
            flush_bytes: config.flush_bytes,
            config,
            applied,
            tick: 0,
            stop_tick: None,
            map: None,
            seed_nodes: Vec::new(),
            loss_permille: 0,
            snapshot_intake: SnapshotIntake::default(),
            outputs: Outputs::default(),
            applied_command_count: 0,
            persisted_sequence: 0,
            last_sequence: 0,
            log_progress_tick: 0,
            held_messages: BTreeMap::new(),
            held_responses: VecDeque::new(),
            random,
        }
    }

    pub fn get_now_ms(&self) -> u64 {
        self.tick * TICK_MS
    }

    pub fn generate_random(&mut self) -> u64 {
        self.random.random()
    }

    /// All groups share these ticks, so their heartbeats travel in one frame.
    pub fn is_heartbeat_tick(&self) -> bool {
        self.tick.is_multiple_of(self.config.heartbeat_ticks)
    }

    /// The intended replicas of `group`, the preferred leader first. Empty while no map is known.
    pub fn get_placement(&self, group: GroupId) -> &[NodeId] {
        let placement = self.map.as_ref().and_then(|map| match group.to_shard() {
            Some(shard) => map.shard_replicas.get(usize::from(shard.0)),
            None => Some(&map.control_replicas),
        });
        placement.map_or(&[], Vec::as_slice)
    }

    /// Adopts `map` if it is newer.
    pub fn update_map(&mut self, map: Arc<ClusterMap>) {
        if self.map.as_ref().is_none_or(|known_map| known_map.version < map.version) {
            let shard_count = map.shard_replicas.iter().filter(|replicas| replicas.contains(&self.config.node)).count();
            self.flush_bytes = self.config.flush_bytes.max(self.config.flush_budget_bytes / shard_count.max(1));
            self.outputs.map = Some(map.clone());
            self.map = Some(map);
        }
    }

    pub fn send_to_node(&mut self, to: NodeId, message: PeerMessage) {
        self.outputs.messages.entry(to).or_default().push(message);
    }

    pub fn send(&mut self, to: NodeId, group: GroupId, message: GroupMessage) {
        self.send_to_node(to, PeerMessage::Group(group, message));
    }

    /// Sends `message` once the log write numbered `sequence` is durable. A stalled log would hold messages without a bound,
    /// so `message` is then lost.
    pub fn send_after(&mut self, sequence: u64, to: NodeId, group: GroupId, message: GroupMessage) {
        if sequence <= self.persisted_sequence {
            self.send(to, group, message);
        } else if !self.is_log_stalled() {
            self.held_messages.entry(sequence).or_default().push((to, PeerMessage::Group(group, message)));
        }
    }

    /// Answers once the log write numbered `sequence` is durable.
    pub fn respond_after(&mut self, sequence: u64, responder: Responder, response: ResponseBody) {
        if sequence <= self.persisted_sequence {
            return responder(response);
        }
        let index = self.held_responses.partition_point(|(held_sequence, ..)| *held_sequence <= sequence);
        self.held_responses.insert(index, (sequence, responder, response));
    }

    /// Queues `write` and returns its sequence number.
    pub fn write_log(&mut self, write: LogWrite) -> u64 {
        if self.persisted_sequence == self.last_sequence {
            self.log_progress_tick = self.tick;
        }
        self.last_sequence += 1;
        self.outputs.log_writes.push(write);
        self.outputs.log_sequence = self.last_sequence;
        self.last_sequence
    }

    pub fn is_log_stalled(&self) -> bool {
        self.persisted_sequence < self.last_sequence && self.tick - self.log_progress_tick >= DISK_STALL_TICKS
    }

    pub fn release_messages(&mut self, persisted_sequence: u64) {
        self.log_progress_tick = self.tick;
        self.persisted_sequence = self.persisted_sequence.max(persisted_sequence);
        while let Some((_, responder, response)) =
            self.held_responses.pop_front_if(|(sequence, ..)| *sequence <= self.persisted_sequence)
        {
            responder(response);
            self.outputs.has_released_votes = true;
        }
        let still_held = self.held_messages.split_off(&(self.persisted_sequence + 1));
        for (to, message) in std::mem::replace(&mut self.held_messages, still_held).into_values().flatten() {
            self.send_to_node(to, message);
        }
    }
}
