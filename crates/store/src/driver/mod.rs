//! Runs the core as tokio tasks, one per partition, between connections and a disk scheduler.
//!
//! It reaches sockets, threads and time only through `Transport`, [`DiskScheduler`] and `tokio::time`, so a simulation
//! can run it unchanged.

mod disk_queue;
mod input_queue;
mod links;
mod packet_loss;
mod partition;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use quirelog_format::ClusterId;
use quirelog_process::StageTimer;
use quirelog_protocol::codec::decode_message;
use quirelog_protocol::control::NodeId;
use quirelog_protocol::disk_usage::DiskReport;
use quirelog_protocol::envelope::{RequestBody, ResponseBody};
use quirelog_protocol::net::{Connection, ConnectionHandler, ConnectionId, Identity, Responder, Transport};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use self::disk_queue::DiskQueues;
pub use self::disk_queue::{DiskQueue, DiskScheduler, DiskTask};
use self::input_queue::{InputSender, create_input_queue};
use self::links::Links;
use crate::node::{Input, LogWriter, Node, NodeConfig, NodeStatus, PeerMessage, TICK_MS, get_request_group};
use crate::storage::{DiskResult, Disks};

const STOP_TIMEOUT: Duration = Duration::from_secs(3);

pub struct DriverParts {
    pub config: NodeConfig,
    /// `None` for a node that has yet to learn it from a peer.
    pub cluster_id: Option<ClusterId>,
    /// Addresses of other store nodes.
    pub seeds: Vec<String>,
    pub disks: Disks,
    pub scheduler: Arc<dyn DiskScheduler>,
    pub transport: Arc<dyn Transport>,
}

/// A running store node. Pass it to `Listener::serve` or `serve_connection`.
pub struct Driver {
    config: NodeConfig,
    cluster_id: OnceLock<ClusterId>,
    /// 0 until the node has a map.
    cluster_version: AtomicU32,
    inputs: Vec<InputSender>,
    disk_queues: Arc<DiskQueues>,
    links: Links,
    addresses: watch::Sender<BTreeMap<NodeId, String>>,
    statuses: Mutex<Vec<NodeStatus>>,
    /// `statuses` is empty until the partitions have first published theirs.
    opened_replica_count: usize,
}

impl Driver {
    /// Loads the node, blocking on its disks. The node runs while the returned future is polled, stops when it is
    /// dropped, and resolves it with a fatal error.
    pub fn open(parts: DriverParts) -> DiskResult<(Arc<Self>, BoxFuture<'static, anyhow::Error>)> {
        let DriverParts { mut config, cluster_id, seeds, disks, scheduler, transport } = parts;
        config.seed_address_count = seeds.len();
        let writer = LogWriter::open(disks.clone(), config.seed)?;
        let partitions = 0..config.partitions.get_partition_count();
        let nodes: Vec<_> =
            partitions.clone().map(|index| Node::open(config.clone(), index, &disks)).collect::<DiskResult<_>>()?;
        let (inputs, input_receivers): (_, Vec<_>) = partitions.clone().map(|_| create_input_queue()).unzip();
        let (events, event_receivers): (_, Vec<_>) = partitions.map(|_| mpsc::unbounded_channel()).unzip();
        let driver = Arc::new(Self {
            cluster_id: cluster_id.map_or_else(OnceLock::new, OnceLock::from),
            cluster_version: AtomicU32::new(0),
            inputs,
            disk_queues: Arc::new(DiskQueues::new(disks, writer, scheduler, events)),
            links: Links::new(transport),
            addresses: watch::Sender::default(),
            statuses: Mutex::new(vec![NodeStatus::default(); nodes.len()]),
            opened_replica_count: nodes.iter().map(|node| node.get_status().replicas.len()).sum(),
            config,
        });
        let shared_driver = driver.clone();
        let run = async move {
            let driver = shared_driver;
            let mut tasks = JoinSet::new();
            for (index, ((node, inputs), events)) in
                nodes.into_iter().zip(input_receivers).zip(event_receivers).enumerate()
            {
                tasks.spawn(partition::run_partition(driver.clone(), index, node, inputs, events));
            }
            tokio::select! {
                biased;
                Some(result) = tasks.join_next() => match result {
                    Ok(Err(error)) => error.into(),
                    Err(panic) => panic.into(),
                },
                never = links::maintain_links(&driver, seeds) => match never {},
                never = packet_loss::report_packet_loss(&driver) => match never {},
                never = driver.disk_queues.reclaim_applied_space() => match never {},
                never = driver.disk_queues.erase_quarantined_copies(|| driver.get_status()) => match never {},
                never = driver.disk_queues.reclaim_log_space(&driver.config) => match never {},
                never = driver.disk_queues.scrub_applied_state(&driver.config) => match never {},
            }
        };
        Ok((driver, Box::pin(run)))
    }

    /// That of the newest map that the node has seen.
    pub fn get_cluster_version(&self) -> Option<u32> {
        Some(self.cluster_version.load(Ordering::Relaxed)).filter(|&version| version > 0)
    }

    /// At most one heartbeat interval old.
    pub fn get_status(&self) -> NodeStatus {
        let mut total = NodeStatus { is_ready: true, is_prepared_to_stop: true, ..Default::default() };
        for status in self.statuses.lock().iter() {
            total.is_ready &= status.is_ready;
            total.is_prepared_to_stop &= status.is_prepared_to_stop;
            total.applied_command_count += status.applied_command_count;
            total.replicas.extend_from_slice(&status.replicas);
        }
        total.replicas.sort_by_key(|replica| replica.group);
        total
    }

    /// Call it before a planned stop, while the node still runs. Without it, a restart that loses the witness may have to
    /// wait for a node that is down.
    pub async fn prepare_stop(&self) {
        let wait_until_prepared = async {
            for partition in 0..self.inputs.len() {
                self.send_input(partition, Input::PrepareStop).await;
            }
            while !self.get_status().is_prepared_to_stop {
                tokio::time::sleep(Duration::from_millis(TICK_MS)).await;
            }
        };
        if tokio::time::timeout(STOP_TIMEOUT, wait_until_prepared).await.is_err() {
            tracing::warn!("a peer has not confirmed the stop, so a start without the witness may wait for all voters");
        }
    }

    pub async fn report_disk_space(&self, available_bytes: u64, capacity_bytes: u64) {
        let led_replicas =
            self.get_status().replicas.into_iter().filter(|status| status.leader == Some(self.config.node));
        let hot_bytes = led_replicas.filter_map(|status| Some((status.group.to_shard()?, status.usage?.hot_bytes)));
        let report = DiskReport { available_bytes, capacity_bytes, hot_bytes: hot_bytes.collect() };
        for partition in 0..self.inputs.len() {
            self.send_input(partition, Input::DiskReport(report.clone())).await;
        }
    }

    /// An input for a stopped node is dropped.
    async fn send_input(&self, partition: usize, input: Input) {
        self.inputs[partition].send_input(input).await;
    }
}

impl ConnectionHandler for Driver {
    fn get_identity(&self) -> Identity {
        Identity { cluster_id: self.cluster_id.get().copied(), node: Some(self.config.node) }
    }

    async fn handle_request(&self, body: RequestBody, responder: Responder) {
        if let RequestBody::Recovery(_) = body {
            let count = self.get_status().replicas.len().max(self.opened_replica_count);
            return responder.respond(ResponseBody::ReplicaCount(count as u32));
        }
        if body == RequestBody::GetFoundingOptions {
            return responder.respond(ResponseBody::FoundingOptions(self.config.founding_options.clone()));
        }
        if body == RequestBody::ListReplicas {
            let status = self.get_status();
            return responder.respond(match status.replicas.len() {
                // The status is also empty before the partitions have first published theirs.
                0 if !status.is_ready => ResponseBody::Failed("the store node is not ready".to_owned()),
                _ => ResponseBody::Replicas(
                    status.replicas.into_iter().map(|replica| replica.into_summary(self.config.node)).collect(),
                ),
            });
        }
        let (group, connection) = (get_request_group(&body), responder.get_connection_id());
        let partition = match body {
            RequestBody::FoundShard(_) => self.config.partitions.assign_partition(group),
            _ => self.config.partitions.get_partition(group),
        };
        let is_commit = matches!(body, RequestBody::VoteOnCommits { .. });
        let timing = is_commit.then(StageTimer::start_sampled).filter(StageTimer::is_sampled);
        let timing = timing.map(|timer| (timer, self.disk_queues.clone()));
        let responder = Box::new(move |response| {
            responder.respond(response);
            if let Some((timer, disk_queues)) = timing {
                disk_queues.record_stages(partition, timer);
            }
        });
        self.send_input(partition, Input::Request { connection, body, responder }).await;
    }

    async fn handle_peer_message(&self, from: NodeId, frame: Bytes) {
        let messages: Vec<PeerMessage> = match decode_message(&frame) {
            Ok(messages) => messages,
            Err(error) => return tracing::warn!(peer = from.0, %error, "ignored a peer's frame"),
        };
        let mut partition_messages: Vec<_> = self.inputs.iter().map(|_| Vec::new()).collect();
        for message in messages {
            if matches!(message, PeerMessage::Announcement { .. }) {
                self.links.record_announcement(from);
            }
            partition_messages[self.config.partitions.assign_partition(message.get_group())].push(message);
        }
        for (partition, messages) in partition_messages.into_iter().enumerate() {
            if !messages.is_empty() {
                self.send_input(partition, Input::Messages { from, messages }).await;
            }
        }
    }

    async fn connect_relay_target(&self, target: NodeId) -> std::io::Result<Connection> {
        let address = self.addresses.borrow().get(&target).cloned().ok_or(std::io::ErrorKind::NotFound)?;
        let identity = Identity { node: None, ..self.get_identity() };
        Connection::open(&*self.links.transport, &address, identity).await?.require_node(target)
    }

    async fn handle_close(&self, connection: ConnectionId, peer: Option<NodeId>) {
        let Some(peer) = peer else { return self.send_input(0, Input::ClientClosed(connection)).await };
        for partition in 0..self.inputs.len() {
            self.send_input(partition, Input::PeerClosed(peer)).await;
        }
    }
}
