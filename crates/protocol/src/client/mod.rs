//! `Store` over the network. One driver task owns all routing state, so a call costs one channel send and one
//! oneshot: no task, timer or lock per request.

mod busy_meter;
mod call;
mod call_queue;
mod congestion;
mod driver;
mod flush_pacer;
mod history;
mod link;
mod map_watcher;
mod quorum_queue;
mod receipt_file;
mod receipt_sync;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use quirelog_format::{ClusterId, ShardId};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;

use self::call::Caller;
use self::congestion::Congestion;
use self::driver::Driver;
use self::history::Histories;
use crate::control::{ClusterMap, ControlReply, ControlRequest, NodeId};
use crate::envelope::{RequestBody, ResponseBody};
use crate::net::Transport;
use crate::replica_summary::ReplicaSummary;
use crate::shard::{Command, KnownHistory, Query, Receipt, Reply, ShardFounding};
use crate::version::submit_next_release_commands;
use crate::{ReceiptPublisher, Store, StoreError, StoreFuture};

const REPLICA_READ_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct StoreClientConfig {
    /// `host:port` of any store nodes of the cluster.
    pub seeds: Vec<String>,
    /// If set, nodes of any other cluster are refused. Otherwise the first seed to answer decides.
    pub cluster_id: Option<ClusterId>,
    /// How long a call, or `connect`, keeps trying before it fails with `StoreError::Unavailable`.
    pub request_timeout: Duration,
    /// Period of timeout checks, leader probes and reconnection attempts.
    pub tick_interval: Duration,
    /// After this long without an answer from a leader, the other replicas are asked whether they have taken over.
    pub probe_delay: Duration,
    /// A connection that answers neither requests nor a ping for this long is closed.
    pub silence_timeout: Duration,
    /// Bound on the request bytes plus expected reply bytes of a batch. One larger call travels alone.
    pub max_batch_bytes: usize,
    /// Batches of commits per shard that may await the leader, however small. Calls made meanwhile form the next batch.
    pub commit_window: usize,
    /// The same for batches that await a quorum of votes.
    pub vote_window: usize,
    /// The least mean time between two flushes of commits and epoch checks while a batch awaits votes. Sparse flushes to many
    /// nodes are further apart.
    pub flush_interval: Duration,
    /// Returns the mean time for which the workers of the calling task's runtime have been busy so far. The faster it rises,
    /// the further apart are sparse flushes, up to ten times `flush_interval`. The default returns zero.
    pub read_busy_time: fn() -> Duration,
    /// Bound on the unanswered calls of one shard and kind. Further calls fail with `StoreError::Unavailable`.
    pub max_queued_bytes: usize,
    /// Whether a call completes only after the sync of its receipt, and not after the write. The evidence of a rollback then
    /// outlasts a power loss right after a reply. It is off because it adds a second fsync to each step; turn it on where
    /// store disks may be restored without `recover-store`. See journal/receipt-sync.md.
    pub is_receipt_sync_strict: bool,
}

impl StoreClientConfig {
    pub fn new(seeds: Vec<String>) -> Self {
        Self {
            seeds,
            cluster_id: None,
            request_timeout: Duration::from_secs(10),
            tick_interval: Duration::from_millis(25),
            probe_delay: Duration::from_millis(200),
            silence_timeout: Duration::from_secs(3),
            max_batch_bytes: 1 << 20,
            commit_window: 2,
            vote_window: 8,
            flush_interval: Duration::from_millis(1),
            read_busy_time: || Duration::ZERO,
            max_queued_bytes: 128 << 20,
            is_receipt_sync_strict: false,
        }
    }
}

/// Dropping the last clone closes every connection and fails the pending calls.
#[derive(Clone)]
pub struct StoreClient {
    caller: Caller,
    transport: Arc<dyn Transport>,
    congestion: Congestion,
    histories: Histories,
    config: StoreClientConfig,
    map: watch::Receiver<Arc<ClusterMap>>,
    /// Includes the tasks of the client that keeps `map` current.
    tasks: Vec<Arc<JoinSet<()>>>,
}

impl StoreClient {
    /// Fetches a cluster map from a seed, then spawns the client's tasks on the current runtime.
    pub async fn connect(transport: Arc<dyn Transport>, config: StoreClientConfig) -> Result<Self, StoreError> {
        let congestion = Congestion::new();
        let initial_map = map_watcher::fetch_initial_map(&*transport, &config, &congestion).await?;
        let histories = Histories::new(initial_map.settings.shard_count, config.is_receipt_sync_strict);
        let (map_sender, map) = watch::channel(initial_map);
        let (event_sender, events) = mpsc::unbounded_channel();
        let (caller, paced_events) = Caller::new(event_sender.clone());
        let driver = Driver::new(
            transport.clone(),
            congestion.clone(),
            histories.clone(),
            config.clone(),
            map.clone(),
            event_sender,
        );
        let mut tasks = JoinSet::new();
        tasks.spawn(driver.run(events, paced_events));
        tasks.spawn(map_watcher::follow_map(transport.clone(), config.clone(), caller.clone(), map_sender));
        let mut client = Self { caller, transport, congestion, histories, config, map, tasks: vec![Arc::new(tasks)] };
        if quirelog_faults::get_release_offset() > 0 {
            let task = submit_next_release_commands(client.clone(), client.map.borrow().settings.shard_count);
            client.tasks.push(Arc::new(JoinSet::from_iter([task])));
        }
        Ok(client)
    }

    /// Returns a client that shares this one's map, but has its own connections and runs on the current runtime.
    pub fn fork_client(&self) -> Self {
        let Self { transport, congestion, histories, config, map, .. } = self.clone();
        let (event_sender, events) = mpsc::unbounded_channel();
        let (caller, paced_events) = Caller::new(event_sender.clone());
        let mut client = Self { caller, ..self.clone() };
        let driver = Driver::new(transport, congestion, histories, config, map, event_sender);
        client.tasks.push(Arc::new(JoinSet::from_iter([driver.run(events, paced_events)])));
        client
    }

    /// The newest map that the client has seen. Its version only rises, and the first may be stale.
    pub fn watch_map(&self) -> watch::Receiver<Arc<ClusterMap>> {
        self.map.clone()
    }

    /// Returns what `node` holds of `shard`, or `None` if that is nothing.
    pub fn find_replica(&self, node: NodeId, address: String, shard: ShardId) -> StoreFuture<Option<String>> {
        let (transport, cluster_id) = (self.transport.clone(), self.map.borrow().settings.cluster_id);
        Box::pin(async move {
            let request = RequestBody::CheckShardAbsent(shard);
            match map_watcher::call_node(&*transport, &address, Some(cluster_id), Some(node), request).await {
                Ok(ResponseBody::Done) => Ok(None),
                Ok(ResponseBody::Failed(description)) => Ok(Some(description)),
                Ok(_) => Err(StoreError::Unavailable(format!("{address}: the response has another type"))),
                Err(error) => Err(StoreError::Unavailable(format!("{address}: {error}"))),
            }
        })
    }

    pub fn found_shard(&self, node: NodeId, address: String, founding: ShardFounding) -> StoreFuture<()> {
        let convert = |body| (body == ResponseBody::Done).then_some(());
        self.call_node(node, address, RequestBody::FoundShard(founding), convert)
    }

    /// Returns the newest state that a replica of the control group reports within `REPLICA_READ_TIMEOUT`.
    fn read_control_replicas(&self) -> StoreFuture<ControlReply> {
        let map = self.map.borrow().clone();
        let convert = |body| match body {
            ResponseBody::Control(Ok(ControlReply::ReplicaState(state))) => Some(state),
            _ => None,
        };
        let read_replica = |node: &NodeId| {
            let request = RequestBody::Control(ControlRequest::ReadReplica);
            Some(timeout(
                REPLICA_READ_TIMEOUT,
                self.call_node(*node, map.stores.get(node)?.address.clone(), request, convert),
            ))
        };
        let reads = join_all(map.control_replicas.iter().filter_map(read_replica));
        Box::pin(async move {
            let state = reads.await.into_iter().flatten().flatten().max_by_key(|state| state.log_index);
            state
                .map(ControlReply::ReplicaState)
                .ok_or_else(|| StoreError::Unavailable("no replica of the control group answers".into()))
        })
    }

    /// Sends one request on a connection of its own. `convert` returns `None` for a response of another type.
    fn call_node<T: 'static>(
        &self,
        node: NodeId,
        address: String,
        request: RequestBody,
        convert: fn(ResponseBody) -> Option<T>,
    ) -> StoreFuture<T> {
        let (transport, cluster_id) = (self.transport.clone(), self.map.borrow().settings.cluster_id);
        Box::pin(async move {
            let result =
                match map_watcher::call_node(&*transport, &address, Some(cluster_id), Some(node), request).await {
                    Ok(ResponseBody::Failed(message)) => Err(message),
                    Ok(body) => convert(body).ok_or_else(|| "the response has another type".to_owned()),
                    Err(error) => Err(error.to_string()),
                };
            result.map_err(|message| StoreError::Unavailable(format!("{address}: {message}")))
        })
    }
}

impl Store for StoreClient {
    fn submit(&self, shard: ShardId, command: Command) -> StoreFuture<Reply> {
        // An older replica would stop at the entry. A stale map is safe, because only a forced recovery lowers the
        // cluster version, and no session opens for 10 s after that.
        if let Err(rejection) = command.check_cluster_version(|| self.map.borrow().cluster_version) {
            return Box::pin(std::future::ready(Err(rejection.into())));
        }
        if let Command::Open(request) = &command {
            self.histories.record_server(request.server);
        }
        self.caller.submit(shard, command)
    }

    fn query(&self, shard: ShardId, query: Query) -> StoreFuture<Reply> {
        self.caller.query(shard, query)
    }

    fn call_control(&self, request: ControlRequest) -> StoreFuture<ControlReply> {
        match request {
            ControlRequest::WatchMap { known_version } => {
                Box::pin(map_watcher::wait_for_newer_map(self.map.clone(), known_version))
            }
            ControlRequest::ReadReplica => self.read_control_replicas(),
            request => self.caller.call_control(request),
        }
    }

    fn expedite_calls(&self) {
        self.caller.request_flush();
    }

    fn require_receipt(&self, shard: ShardId, receipt: Receipt) {
        self.histories.require_receipt(shard, receipt);
    }

    fn get_known_history(&self, shard: ShardId) -> KnownHistory {
        self.histories.get_known(shard)
    }

    fn get_receipt_delay(&self) -> Duration {
        self.histories.get_receipt_delay()
    }

    fn read_tcp_statistics(&self) -> Option<String> {
        self.transport.read_tcp_statistics()
    }

    fn attach_receipt_file(&self, path: &Path, publish: ReceiptPublisher) -> io::Result<Vec<Receipt>> {
        self.histories.attach_file(path, publish)
    }

    fn fetch_node_version(&self, node: NodeId, address: String) -> StoreFuture<String> {
        let convert = |body| if let ResponseBody::Version(version) = body { Some(version) } else { None };
        self.call_node(node, address, RequestBody::GetVersion, convert)
    }

    fn fetch_map_version(&self, node: NodeId, address: String) -> StoreFuture<u64> {
        let convert = |body| if let ResponseBody::Map(map) = body { Some(map.version) } else { None };
        self.call_node(node, address, RequestBody::GetMap, convert)
    }

    fn list_replicas(&self, node: NodeId, address: String) -> StoreFuture<Vec<ReplicaSummary>> {
        let convert = |body| if let ResponseBody::Replicas(replicas) = body { Some(replicas) } else { None };
        self.call_node(node, address, RequestBody::ListReplicas, convert)
    }
}
