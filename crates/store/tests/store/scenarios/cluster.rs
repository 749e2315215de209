//! A cluster of cores with one shard. Messages and disk work complete within the tick that causes them, unless a script
//! blocks them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{DefaultHasher, Hasher};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use quirelog_format::{ClusterId, ShardId};
use quirelog_protocol::codec::encode_message;
use quirelog_protocol::control::{
    ClusterMap, ClusterSettings, ControlCommand, ControlRequest, NodeId, ReplicaCount, StoreInfo,
};
use quirelog_protocol::envelope::{CommandBatch, RequestBody, ResponseBody};
use quirelog_protocol::net::ConnectionId;
use quirelog_protocol::shard::{Command, Rejection, Reply};
use quirelog_store::memory::{DiskImage, MemoryDisk};
use quirelog_store::node::{
    GroupMessage, Input, Job, LogWriter, MemberMessage, Node, NodeConfig, NodeStatus, PeerMessage, ReplicaStatus,
    format_disks_with_backup, get_request_group,
};
use quirelog_store::storage::{DiskError, DiskResult, Disks, GroupId, LogWrite};

use crate::ledger::Ledger;

pub const SHARD: GroupId = GroupId(1);
pub const CONNECTION: ConnectionId = ConnectionId(1);
/// Five election timeouts.
pub const LONG_WAIT_TICKS: u64 = 200;
const TIMEOUT_TICKS: u64 = 3_000;
pub const SETTINGS: ClusterSettings = ClusterSettings {
    cluster_id: ClusterId(7),
    shard_count: 1,
    hot_budget_bytes: 1 << 30,
    promotion_threshold_bytes: 8 << 20,
};

/// A disk and the process that runs on it, if any. The default is a new machine.
#[derive(Default)]
pub struct Machine {
    pub disk: Arc<MemoryDisk>,
    process: Option<Process>,
}

struct Process {
    node: Node,
    writer: LogWriter,
    log_writes: Vec<LogWrite>,
    log_sequence: u64,
    /// The completion tick, the number of `log_writes` and the sequence of the fsync in progress.
    fsync: Option<(u64, usize, u64)>,
    jobs: VecDeque<Job>,
}

#[derive(Default)]
pub struct Cluster {
    disks: BTreeMap<u64, Arc<MemoryDisk>>,
    /// A node that is listed here uses these instead.
    pub file_disks: BTreeMap<u64, Disks>,
    processes: BTreeMap<u64, Process>,
    /// The tick of delivery, the sender and the recipient of each frame.
    network: Vec<(u64, u64, u64, Vec<PeerMessage>)>,
    next_seed: u64,
    pub ledger: Option<Ledger>,
    pub tick: u64,
    /// Nodes whose messages are lost, in both directions.
    pub isolated_nodes: BTreeSet<u64>,
    /// Pairs of nodes between which messages are lost, in both directions.
    pub partitioned_pairs: BTreeSet<[u64; 2]>,
    /// The ticks by which everything that a node sends is delayed.
    pub send_delays: BTreeMap<u64, u64>,
    /// Nodes whose log writes do not complete.
    pub stalled_logs: BTreeSet<u64>,
    /// The ticks that each fsync of a node's log takes. Later writes wait for the next one.
    pub fsync_ticks: BTreeMap<u64, u64>,
    /// Nodes whose jobs do not run.
    pub stalled_jobs: BTreeSet<u64>,
    /// `None` is the default.
    restriction_delay_ticks: Option<u64>,
    is_on_leader_path: bool,
    replica_count: ReplicaCount,
    /// For the nodes that start from now on. Without it, no script needs to act as a serving process after a power loss.
    pub requires_bucket_check: bool,
    /// For the nodes that start from now on. `None` is the default.
    pub snapshot_bytes_per_second: Option<u64>,
    pub fatal_errors: BTreeMap<u64, DiskError>,
    pub frame_count: usize,
    pub frame_bytes: usize,
    pub batch_request_count: usize,
    pub collection_request_count: usize,
    pub snapshot_chunk_count: usize,
    /// The number of records in each delivered buffer report that had any.
    pub reported_record_counts: Vec<usize>,
    pub message_hash: DefaultHasher,
}

pub struct PendingResponse(mpsc::Receiver<ResponseBody>);

impl PendingResponse {
    pub fn poll_response(&self) -> Option<ResponseBody> {
        match self.0.try_recv() {
            Ok(response) => Some(response),
            Err(mpsc::TryRecvError::Disconnected) => Some(ResponseBody::NotLeader { leader: None }),
            Err(mpsc::TryRecvError::Empty) => None,
        }
    }
}

fn create_store_info(node: u64) -> StoreInfo {
    StoreInfo { name: format!("store-{node}"), address: format!("{node}:1"), zone: String::new(), is_draining: false }
}

pub fn list_founders(node_count: u64) -> BTreeMap<NodeId, StoreInfo> {
    (1..=node_count).map(|node| (NodeId(node), create_store_info(node))).collect()
}

pub fn wrap_command(command: &Command) -> RequestBody {
    RequestBody::Commands { shard: ShardId(0), batch: CommandBatch::encode([command]) }
}

#[track_caller]
pub fn unwrap_reply(response: ResponseBody) -> Reply {
    let ResponseBody::Replies(mut replies) = response else { panic!("expected Replies, got {response:?}") };
    replies.pop().unwrap().unwrap()
}

impl Cluster {
    /// Starts nodes `1..=node_count` and opens the ledger.
    pub fn create(node_count: u64) -> Self {
        Self::create_with_restriction_delay(node_count, None)
    }

    pub fn create_with_restriction_delay(node_count: u64, restriction_delay_ticks: Option<u64>) -> Self {
        Self::start(Self { restriction_delay_ticks, ..Self::default() }, node_count)
    }

    /// Without direct commits, for a script that counts log entries or expects a defect of Raft to show.
    pub fn create_on_leader_path(node_count: u64, restriction_delay_ticks: Option<u64>) -> Self {
        Self::start(Self { restriction_delay_ticks, is_on_leader_path: true, ..Self::default() }, node_count)
    }

    pub fn create_with_five_replicas(node_count: u64, restriction_delay_ticks: Option<u64>) -> Self {
        let cluster = Self { restriction_delay_ticks, replica_count: ReplicaCount::Five, ..Self::default() };
        let mut cluster = Self::start(cluster, node_count);
        let leader = cluster.find_leader(SHARD).unwrap();
        cluster.wait_until(|cluster| cluster.get_replica(leader, SHARD).unwrap().ensemble.len() == 5);
        cluster
    }

    pub fn create_five_on_leader_path(restriction_delay_ticks: Option<u64>) -> Self {
        let replica_count = ReplicaCount::Five;
        Self::start(Self { restriction_delay_ticks, replica_count, is_on_leader_path: true, ..Self::default() }, 5)
    }

    fn start(mut cluster: Self, node_count: u64) -> Self {
        for node in 1..=node_count {
            let (disks, stores, replica_count) =
                (cluster.get_disk(node).to_disks(), list_founders(node_count), cluster.replica_count);
            format_disks_with_backup(&disks, NodeId(node), SETTINGS, stores, replica_count, Duration::ZERO, false)
                .unwrap();
            cluster.start_node(node);
        }
        let response = cluster.call_leader(wrap_command(&Ledger::create_open_command(ShardId(0), 1)));
        cluster.ledger = Some(Ledger::new(ShardId(0), unwrap_reply(response)));
        cluster.wait_until_settled();
        cluster
    }

    pub fn get_disk(&mut self, node: u64) -> Arc<MemoryDisk> {
        self.disks.entry(node).or_default().clone()
    }

    fn get_node_disks(&mut self, node: u64) -> Disks {
        self.file_disks.get(&node).cloned().unwrap_or_else(|| self.get_disk(node).to_disks())
    }

    pub fn copy_disk(&mut self, node: u64) -> DiskImage {
        self.get_disk(node).image.lock().clone()
    }

    pub fn start_node(&mut self, id: u64) {
        self.next_seed += 1;
        let mut config = NodeConfig::new(NodeId(id), create_store_info(id), self.next_seed);
        (config.max_message_bytes, config.entry_cache_bytes, config.max_proposal_bytes) = (1 << 10, 1 << 10, 8 << 10);
        (config.flush_bytes, config.retention_bytes, config.retention_ticks) = (4 << 10, 16 << 10, 1_000);
        config.restriction_delay_ticks = self.restriction_delay_ticks.unwrap_or(config.restriction_delay_ticks);
        config.snapshot_bytes_per_second = self.snapshot_bytes_per_second.unwrap_or(config.snapshot_bytes_per_second);
        config.has_direct_commits = !self.is_on_leader_path;
        config.requires_bucket_check = self.requires_bucket_check;
        let disks = self.get_node_disks(id);
        let opened =
            LogWriter::open(disks.clone(), config.seed).and_then(|writer| Ok((writer, Node::open(config, 0, &disks)?)));
        let (writer, node) = match opened {
            Ok(opened) => opened,
            Err(error) => return drop(self.fatal_errors.insert(id, error)),
        };
        let (log_writes, jobs) = Default::default();
        self.processes.insert(id, Process { node, writer, log_writes, log_sequence: 0, fsync: None, jobs });
        for peer in self.disks.keys().copied().filter(|&peer| peer != id).collect::<Vec<_>>() {
            self.send_input(id, Input::PeerFound { node: NodeId(peer), address: create_store_info(peer).address });
        }
    }

    /// Ends the process, with its unfinished writes, and closes its connections.
    pub fn kill_node(&mut self, node: u64) {
        self.processes.remove(&node);
        self.stalled_logs.remove(&node);
        self.stalled_jobs.remove(&node);
        for peer in self.list_running_nodes() {
            self.send_input(peer, Input::PeerClosed(NodeId(node)));
        }
    }

    /// The entries that wait for the log of `node`.
    pub fn count_queued_entries(&self, node: u64) -> usize {
        self.processes[&node].log_writes.iter().map(|write| write.entries.len()).sum()
    }

    pub fn get_node_status(&self, node: u64) -> Option<NodeStatus> {
        Some(self.processes.get(&node)?.node.get_status())
    }

    /// A planned stop of the machine, which loses the witness.
    pub fn shut_down_node(&mut self, node: u64) {
        self.send_input(node, Input::PrepareStop);
        self.wait_until(|cluster| cluster.get_node_status(node).unwrap().is_prepared_to_stop);
        self.cut_power(node);
    }

    /// Restarts `node` on `image`. The witness stays.
    pub fn restore_node(&mut self, node: u64, image: DiskImage) {
        self.kill_node(node);
        *self.get_disk(node).image.lock() = image;
        self.start_node(node);
    }

    /// Gives the address of `node` to `machine`, and returns the previous one, whose process keeps its memory.
    pub fn swap_machine(&mut self, node: u64, machine: Machine) -> Machine {
        let previous = Machine { disk: self.get_disk(node), process: self.processes.remove(&node) };
        self.disks.insert(node, machine.disk);
        self.processes.extend(machine.process.map(|process| (node, process)));
        previous
    }

    pub fn cut_power(&mut self, node: u64) {
        self.kill_node(node);
        *self.get_disk(node).witness.lock() = None;
    }

    /// Performs the queued log writes of `node`, and kills it before it learns of that.
    pub fn write_log_and_kill_node(&mut self, node: u64) {
        if let Some(process) = self.processes.get_mut(&node).filter(|process| !process.log_writes.is_empty()) {
            process.writer.write(&process.log_writes).unwrap();
        }
        self.kill_node(node);
    }

    pub fn list_running_nodes(&self) -> Vec<u64> {
        self.processes.keys().copied().collect()
    }

    pub fn send_input(&mut self, node: u64, input: Input) {
        if let Some(Err(error)) = self.processes.get_mut(&node).map(|process| process.node.handle_input(input)) {
            self.fatal_errors.insert(node, error);
            self.kill_node(node);
        }
    }

    /// Returns whether any disk work ran.
    fn process_outputs(&mut self, id: u64) -> DiskResult<bool> {
        let disks = self.get_node_disks(id);
        let Some(process) = self.processes.get_mut(&id) else { return Ok(false) };
        let outputs = process.node.take_outputs()?;
        let delivery_tick = self.tick + self.send_delays.get(&id).unwrap_or(&0);
        self.network.extend(outputs.messages.into_iter().map(|(to, messages)| (delivery_tick, id, to.0, messages)));
        process.log_writes.extend(outputs.log_writes);
        process.log_sequence = process.log_sequence.max(outputs.log_sequence);
        process.jobs.extend(outputs.jobs);
        if !process.log_writes.is_empty() && !self.stalled_logs.contains(&id) {
            let completion_tick = self.tick + self.fsync_ticks.get(&id).unwrap_or(&0);
            process.fsync.get_or_insert((completion_tick, process.log_writes.len(), process.log_sequence));
        }
        if let Some((_, write_count, sequence)) = process.fsync.take_if(|(tick, ..)| *tick <= self.tick) {
            process.writer.write(process.log_writes.drain(..write_count).as_slice())?;
            process.node.handle_input(Input::Persisted(sequence))?;
        } else if let Some(job) = process.jobs.pop_front_if(|_| !self.stalled_jobs.contains(&id)) {
            process.node.handle_input(Input::Completed(job.execute(&disks)))?;
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    /// Runs one round of disk work and message delivery, and returns whether there was any.
    pub fn run_round(&mut self) -> bool {
        let mut is_active = false;
        for node in self.list_running_nodes() {
            is_active |= self.process_outputs(node).unwrap_or_else(|error| {
                self.fatal_errors.insert(node, error);
                self.kill_node(node);
                true
            });
        }
        let due_frames: Vec<_> = self.network.extract_if(.., |(tick, ..)| *tick <= self.tick).collect();
        for (_, from, to, messages) in due_frames {
            self.frame_count += 1;
            is_active = true;
            let frame = encode_message(&(from, to, &messages));
            self.frame_bytes += frame.len();
            self.message_hash.write(&frame);
            let is_partitioned = [[from, to], [to, from]].iter().any(|pair| self.partitioned_pairs.contains(pair));
            if !is_partitioned && !self.isolated_nodes.contains(&from) && !self.isolated_nodes.contains(&to) {
                messages.iter().for_each(|message| self.count_message(message));
                self.send_input(to, Input::Messages { from: NodeId(from), messages });
            }
        }
        is_active
    }

    fn count_message(&mut self, message: &PeerMessage) {
        match message {
            PeerMessage::Group(SHARD, GroupMessage::Chunk { .. }) => self.snapshot_chunk_count += 1,
            PeerMessage::Group(SHARD, GroupMessage::BatchRequest { .. }) => self.batch_request_count += 1,
            PeerMessage::Group(SHARD, GroupMessage::Member { message: MemberMessage::CollectionRequest(_), .. }) => {
                self.collection_request_count += 1;
            }
            PeerMessage::Group(SHARD, GroupMessage::Member { message: MemberMessage::BufferReport(report), .. })
                if !report.batches.is_empty() =>
            {
                let count_records = |batch: &CommandBatch| batch.decode_commits().unwrap().len();
                self.reported_record_counts.push(report.batches.iter().map(count_records).sum());
            }
            _ => {}
        }
    }

    pub fn advance_clock(&mut self) {
        self.tick += 1;
        self.list_running_nodes().into_iter().for_each(|node| self.send_input(node, Input::Tick));
    }

    pub fn run_ticks(&mut self, tick_count: u64) {
        for _ in 0..tick_count {
            self.advance_clock();
            assert!((0..100_000).any(|_| !self.run_round()), "messages never stop");
        }
    }

    #[track_caller]
    pub fn wait_until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) {
        let deadline_tick = self.tick + TIMEOUT_TICKS;
        while !condition(self) {
            let statuses = self.processes.iter().map(|(id, process)| (id, process.node.get_status()));
            assert!(self.tick < deadline_tick, "timed out: {:?}", statuses.collect::<Vec<_>>());
            self.run_ticks(1);
        }
    }

    /// Waits until every running node is ready and the shard has its preferred leader.
    #[track_caller]
    pub fn wait_until_settled(&mut self) {
        self.wait_until(|cluster| {
            cluster.processes.values().all(|process| process.node.get_status().is_ready)
                && cluster
                    .find_leader(SHARD)
                    .is_some_and(|leader| leader == cluster.get_map(leader).shard_replicas[0][0].0)
        });
    }

    pub fn get_replica(&self, node: u64, group: GroupId) -> Option<ReplicaStatus> {
        self.processes.get(&node)?.node.get_status().replicas.into_iter().find(|replica| replica.group == group)
    }

    pub fn get_map(&mut self, node: u64) -> Arc<ClusterMap> {
        match self.send_request(node, RequestBody::GetMap).poll_response() {
            Some(ResponseBody::Map(map)) => map,
            response => panic!("expected Map, got {response:?}"),
        }
    }

    /// The leader with the highest term.
    pub fn find_leader(&self, group: GroupId) -> Option<u64> {
        let replicas = self.processes.keys().filter_map(|&node| Some((node, self.get_replica(node, group)?)));
        let leaders = replicas.filter(|(node, replica)| replica.leader == Some(NodeId(*node)));
        leaders.max_by_key(|(_, replica)| replica.term).map(|(node, _)| node)
    }

    pub fn get_roles(&mut self) -> [u64; 3] {
        self.list_roles().try_into().unwrap()
    }

    pub fn get_five_roles(&mut self) -> [u64; 5] {
        self.list_roles().try_into().unwrap()
    }

    /// The shard's leader, then its followers in the order of the placement.
    fn list_roles(&mut self) -> Vec<u64> {
        let leader = self.find_leader(SHARD).unwrap();
        let followers = self.get_map(leader).shard_replicas[0]
            .clone()
            .into_iter()
            .map(|node| node.0)
            .filter(|&node| node != leader);
        [leader].into_iter().chain(followers).collect()
    }

    pub fn send_request(&mut self, node: u64, body: RequestBody) -> PendingResponse {
        let (sender, receiver) = mpsc::channel();
        let responder = Box::new(move |response| drop(sender.send(response)));
        self.send_input(node, Input::Request { connection: CONNECTION, body, responder });
        PendingResponse(receiver)
    }

    /// Resends `body` until a leader answers it.
    #[track_caller]
    pub fn call_leader(&mut self, body: RequestBody) -> ResponseBody {
        let (mut pending, mut answer) = (None::<PendingResponse>, None);
        self.wait_until(|cluster| {
            match pending.as_ref().map(PendingResponse::poll_response) {
                Some(None) => {}
                None | Some(Some(ResponseBody::NotLeader { .. } | ResponseBody::Busy)) => {
                    let leader = cluster.find_leader(get_request_group(&body));
                    pending = leader.map(|leader| cluster.send_request(leader, body.clone()));
                }
                Some(Some(ResponseBody::Replies(replies)))
                    if matches!(replies[..], [Err(Rejection::ValueMissing | Rejection::EpochEnding)]) =>
                {
                    pending = None
                }
                Some(response) => answer = response,
            }
            answer.is_some()
        });
        answer.unwrap()
    }

    #[track_caller]
    pub fn change_cluster(&mut self, command: ControlCommand) {
        let response = self.call_leader(RequestBody::Control(ControlRequest::Change(command)));
        assert!(matches!(response, ResponseBody::Control(Ok(_))), "{response:?}");
    }

    pub fn create_commit_request(&self) -> RequestBody {
        wrap_command(&self.ledger.as_ref().unwrap().create_next_commit())
    }

    pub fn create_load_request(&self) -> RequestBody {
        RequestBody::Queries { shard: ShardId(0), queries: vec![self.ledger.as_ref().unwrap().create_load_query()] }
    }

    #[track_caller]
    pub fn record_acknowledgement(&mut self, response: ResponseBody) {
        assert_eq!(unwrap_reply(response), Reply::Done);
        self.ledger.as_mut().unwrap().acknowledged_count += 1;
    }

    #[track_caller]
    pub fn commit_records(&mut self, record_count: usize) {
        for _ in 0..record_count {
            let response = self.call_leader(self.create_commit_request());
            self.record_acknowledgement(response);
        }
    }

    /// Commits one more record, and asserts that the leader then serves every acknowledged one.
    #[track_caller]
    pub fn assert_nothing_lost(&mut self) {
        self.commit_records(1);
        let response = self.call_leader(self.create_load_request());
        self.assert_complete(response);
    }

    #[track_caller]
    pub fn assert_complete(&self, load_response: ResponseBody) {
        self.ledger.as_ref().unwrap().assert_complete(unwrap_reply(load_response));
    }

    /// A forced recovery ends the ledger's epoch, so only an open returns its records.
    #[track_caller]
    pub fn assert_complete_after_recovery(&mut self) {
        let reply = unwrap_reply(self.call_leader(wrap_command(&Ledger::create_open_command(ShardId(0), 1))));
        let Reply::Opened { image, .. } = reply else { panic!("expected Opened, got {reply:?}") };
        self.assert_complete(ResponseBody::Replies(vec![Ok(Reply::Image(image))]));
    }

    /// Asserts that `node` itself holds every acknowledged record, by reading them while it leads.
    #[track_caller]
    pub fn assert_replica_complete(&mut self, node: u64) {
        self.wait_until_settled();
        let others: Vec<_> = self.get_roles().into_iter().filter(|&other| other != node).collect();
        // Once only `node` and one other replica hold the last record, and that one is gone, only `node` can lead.
        self.kill_node(others[0]);
        self.commit_records(1);
        self.kill_node(others[1]);
        self.start_node(others[0]);
        self.wait_until(|cluster| cluster.find_leader(SHARD) == Some(node));
        self.assert_nothing_lost();
        self.start_node(others[1]);
    }

    #[track_caller]
    pub fn assert_no_leader(&mut self) {
        for _ in 0..LONG_WAIT_TICKS {
            self.run_ticks(1);
            assert_eq!(self.find_leader(SHARD), None, "the shard has a leader");
        }
    }
}
