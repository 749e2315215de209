//! Three scripted store nodes behind the production listener code, over in-memory streams.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use quirelog_format::{ClusterId, PinId};
use quirelog_protocol::control::{ClusterMap, ClusterSettings, ControlReply, ControlRequest, NodeId, StoreInfo};
use quirelog_protocol::envelope::{RequestBody, ResponseBody};
use quirelog_protocol::net::{
    Connection, ConnectionHandler, ConnectionId, Identity, Responder, Stream, Transport, serve_connection,
};
use quirelog_protocol::shard::{Command, Query, Quorum, Rejection, Reply, Votes};
use quirelog_protocol::version::PROTOCOL_VERSION;
use quirelog_protocol::{StoreClient, StoreClientConfig};
use tokio::task::JoinSet;

pub const CLUSTER_ID: ClusterId = ClusterId(7);
const DIRECT_CONNECTION: ConnectionId = ConnectionId(0);
const RELAYED_CONNECTION: ConnectionId = ConnectionId(1);

#[derive(Default)]
pub struct ClusterState {
    /// Of every group.
    pub leader: Option<NodeId>,
    pub map_version: u64,
    /// These stop reading requests.
    pub paused_nodes: BTreeSet<NodeId>,
    pub killed_nodes: BTreeSet<NodeId>,
    /// A client's direct connections and connection attempts to these hang. Those of other nodes succeed.
    pub unreachable_nodes: BTreeSet<NodeId>,
    /// Replaces `CLUSTER_ID`.
    pub other_cluster_id: Option<ClusterId>,
    pub relay_count: usize,
    pub connect_delay: Duration,
    pub connect_count: usize,
    /// While it is `Some`, the leader answers every batch of commands with `Busy`, and counts them here.
    pub busy_response_count: Option<usize>,
    /// The leader answers this many batches with `NotLeader`, after the batches that follow them.
    pub dropped_batch_count: usize,
    /// A `ProbeLeader` request that arrives while this is set gets no response.
    pub is_dropping_probes: bool,
    /// The leader rejects this many batches of queries with `ValueMissing`.
    pub missing_value_count: usize,
    /// If set, the reply to every query.
    pub blob: Option<Bytes>,
    /// Commands are accepted only in sequence, like commit records.
    pub accepted_count: u64,
    pub batch_sizes: Vec<usize>,
    /// If set, the nodes vote for every epoch check, and node 1 appends the size of each batch.
    pub vote_batch_sizes: Option<Vec<usize>>,
    /// Batches of queries that have reached the leader.
    pub query_batch_count: usize,
    pub response_delay: Duration,
    pub closed_connection_count: usize,
    connections: BTreeMap<NodeId, JoinSet<io::Result<()>>>,
}

#[derive(Clone)]
pub struct MockCluster(Arc<Mutex<ClusterState>>);

pub struct MockNode(pub NodeId, pub MockCluster);

pub fn create_command(sequence: u64) -> Command {
    Command::RenewPin(PinId(sequence))
}

pub fn create_map(version: u64) -> Arc<ClusterMap> {
    let nodes = [1, 2, 3].map(NodeId);
    let describe_store = |node: NodeId| StoreInfo {
        name: format!("store-{}", node.0),
        address: node.0.to_string(),
        zone: String::new(),
        is_draining: false,
    };
    Arc::new(ClusterMap {
        version,
        settings: ClusterSettings {
            cluster_id: CLUSTER_ID,
            shard_count: 1,
            hot_budget_bytes: 1,
            promotion_threshold_bytes: 1,
        },
        stores: nodes.map(|node| (node, describe_store(node))).into(),
        control_replicas: nodes.into(),
        shard_replicas: vec![nodes.into()],
        replica_count: Default::default(),
        servers: BTreeMap::new(),
        slots: Vec::new(),
        cluster_version: PROTOCOL_VERSION,
        migrations: Arc::default(),
        server_profiles: Default::default(),
        worker_workflows: Arc::default(),
    })
}

pub fn create_config() -> StoreClientConfig {
    StoreClientConfig::new(["1", "2", "3"].map(String::from).into())
}

pub async fn wait_until(condition: impl Fn() -> bool) {
    let poll = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(600), poll).await.expect("condition became true");
}

impl MockCluster {
    pub fn create() -> Self {
        Self(Arc::new(Mutex::new(ClusterState { leader: Some(NodeId(1)), ..ClusterState::default() })))
    }

    pub fn lock(&self) -> MutexGuard<'_, ClusterState> {
        self.0.lock().unwrap()
    }

    pub async fn connect_client(&self, config: StoreClientConfig) -> StoreClient {
        StoreClient::connect(Arc::new(self.clone()), config).await.unwrap()
    }

    pub fn close_connections(&self, node: NodeId) {
        self.lock().connections.remove(&node);
    }
}

impl MockNode {
    fn accept_stream(self, id: ConnectionId) -> io::Result<Stream> {
        let cluster = self.1.clone();
        let mut state = cluster.lock();
        if state.killed_nodes.contains(&self.0) {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        let (client_end, node_end) = tokio::io::duplex(4096);
        let tasks = state.connections.entry(self.0).or_default();
        tasks.spawn(async move { serve_connection(Box::new(node_end), id, &self).await });
        Ok(Box::new(client_end))
    }
}

impl Transport for MockCluster {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            let node = NodeId(address.parse().unwrap());
            self.lock().connect_count += 1;
            let delay = self.lock().connect_delay;
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            if self.lock().unreachable_nodes.contains(&node) {
                std::future::pending::<()>().await;
            }
            MockNode(node, self.clone()).accept_stream(DIRECT_CONNECTION)
        })
    }
}

impl ClusterState {
    fn apply_command(&mut self, command: Command) -> Result<Reply, Rejection> {
        match command {
            Command::RenewPin(PinId(sequence)) if sequence > self.accepted_count => {
                return Err(Rejection::Invalid(format!("sequence {sequence} is out of order")));
            }
            Command::RenewPin(PinId(sequence)) => self.accepted_count = self.accepted_count.max(sequence + 1),
            _ => {}
        }
        Ok(Reply::Done)
    }

    fn answer_request(&mut self, node: NodeId, request: RequestBody) -> (ResponseBody, Duration) {
        let not_leader = ResponseBody::NotLeader { leader: self.leader };
        self.query_batch_count += usize::from(matches!(request, RequestBody::Queries { .. }));
        let body = match request {
            RequestBody::GetMap => ResponseBody::Map(create_map(self.map_version)),
            RequestBody::VoteOnEpochs { ownerships, .. } if let Some(sizes) = &mut self.vote_batch_sizes => {
                sizes.extend((node == NodeId(1)).then_some(ownerships.len()));
                let quorum = Quorum { ensemble_id: 1, vote_count: 2 };
                ResponseBody::Votes(Votes::Cast { quorum, is_acknowledged: vec![true; ownerships.len()] })
            }
            RequestBody::VoteOnCommits { .. } | RequestBody::VoteOnEpochs { .. } => {
                ResponseBody::Votes(Votes::NoEnsemble)
            }
            _ if self.leader != Some(node) => not_leader,
            RequestBody::Commands { .. } if let Some(count) = &mut self.busy_response_count => {
                *count += 1;
                ResponseBody::Busy
            }
            RequestBody::Commands { .. } if self.dropped_batch_count > 0 => {
                self.dropped_batch_count -= 1;
                return (not_leader, self.response_delay + Duration::from_millis(10));
            }
            RequestBody::Commands { batch, .. } => {
                let commands = batch.decode().unwrap();
                // The first command carries the receipts.
                self.batch_sizes.push(commands.len() - 1);
                ResponseBody::Replies(commands.into_iter().map(|command| self.apply_command(command)).collect())
            }
            RequestBody::Queries { queries, .. } if self.missing_value_count > 0 => {
                self.missing_value_count -= 1;
                let answer_query = |query: &Query| match query {
                    Query::CheckHistory(_) => Ok(Reply::Done),
                    _ => Err(Rejection::ValueMissing),
                };
                ResponseBody::Replies(queries.iter().map(answer_query).collect())
            }
            RequestBody::Queries { queries, .. } if let Some(blob) = &self.blob => {
                ResponseBody::Replies(vec![Ok(Reply::Blob(blob.clone())); queries.len()])
            }
            RequestBody::Queries { queries, .. } => ResponseBody::Replies(vec![Ok(Reply::Done); queries.len()]),
            RequestBody::Control(ControlRequest::WatchMap { known_version }) => {
                if known_version >= self.map_version {
                    return (ResponseBody::Control(Ok(ControlReply::Done)), Duration::from_secs(1));
                }
                ResponseBody::Control(Ok(ControlReply::Map(create_map(self.map_version))))
            }
            RequestBody::Control(_) => ResponseBody::Control(Ok(ControlReply::Done)),
            RequestBody::ProbeLeader(_) | RequestBody::Ping | RequestBody::Relay(_) => ResponseBody::Done,
            RequestBody::GetVersion => ResponseBody::Done,
            RequestBody::ListReplicas | RequestBody::Recovery(_) => ResponseBody::ReplicaCount(1),
            RequestBody::CheckShardAbsent(_) | RequestBody::FoundShard(_) => ResponseBody::Done,
            RequestBody::GetFoundingOptions => ResponseBody::FoundingOptions(None),
        };
        (body, self.response_delay)
    }
}

impl ConnectionHandler for MockNode {
    fn get_identity(&self) -> Identity {
        Identity { cluster_id: self.1.lock().other_cluster_id.or(Some(CLUSTER_ID)), node: Some(self.0) }
    }

    async fn handle_request(&self, request: RequestBody, responder: Responder) {
        if matches!(request, RequestBody::ProbeLeader(_)) && self.1.lock().is_dropping_probes {
            return std::mem::forget(responder);
        }
        // Staging never completes, and blocks its connection.
        if let RequestBody::Commands { batch, .. } = &request
            && matches!(batch.decode().unwrap()[1], Command::Stage { .. })
        {
            std::future::pending::<()>().await;
        }
        wait_until(|| !self.1.lock().paused_nodes.contains(&self.0)).await;
        let is_direct = responder.get_connection_id() == DIRECT_CONNECTION;
        wait_until(|| !(is_direct && self.1.lock().unreachable_nodes.contains(&self.0))).await;
        let (body, delay) = self.1.lock().answer_request(self.0, request);
        tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            responder.respond(body);
        });
    }

    async fn handle_peer_message(&self, _peer: NodeId, _message: Bytes) {
        self.1.lock().accepted_count += 1;
    }

    async fn connect_relay_target(&self, target: NodeId) -> io::Result<Connection> {
        self.1.lock().relay_count += 1;
        let stream = MockNode(target, self.1.clone()).accept_stream(RELAYED_CONNECTION)?;
        Connection::establish(stream, Identity { node: None, ..self.get_identity() }).await
    }

    async fn handle_close(&self, _connection: ConnectionId, _peer: Option<NodeId>) {
        self.1.lock().closed_connection_count += 1;
    }
}
