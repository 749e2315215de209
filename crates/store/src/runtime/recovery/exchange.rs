//! The start of a node after `recover-store`. The survivors exchange their reports, so each makes the same plan. Each
//! recovers its groups, waits until all have, and discards its replicas of the others. A crash only repeats a stage.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use axum::Router;
use axum::http::StatusCode;
use axum::routing::get;
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use quirelog_format::{ClusterId, CommitRecord};
use quirelog_protocol::codec::{decode_message, encode_message};
use quirelog_protocol::control::NodeId;
use quirelog_protocol::envelope::{Request, RequestBody, Response, ResponseBody};
use quirelog_protocol::net::{Connection, ConnectionHandler, ConnectionId, Identity, Responder, TcpTransport};
use quirelog_protocol::shard::RecordId;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::file::{RecoveryState, Stage};
use super::survivors::{Answers, PeerStatus};
use crate::disk::open_disks;
use crate::node::recovery::{
    RecoveryPlan, SurvivorReport, SurvivorReports, create_report, discard_replaced_replicas, has_witness,
    read_buffered_records, recover_group,
};
use crate::options::StoreOptions;
use crate::storage::{DiskResult, Disks, GroupId};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
enum RecoveryRequest {
    /// Answered with the `RecoveryState`. `address` is the caller's, which may be missing from `--peers`.
    GetState { address: String },
    /// Answered with the result of `read_buffered_records`.
    ReadBuffer { group: GroupId, cursor: Option<RecordId> },
}

pub struct PendingRecovery {
    node: NodeId,
    cluster_id: ClusterId,
    address: String,
    data_directory: PathBuf,
    transport: TcpTransport,
    /// `None` once the recovery has finished.
    disks: Mutex<Option<Disks>>,
    state: Mutex<RecoveryState>,
    /// Those of callers and of other survivors' peers.
    learned_addresses: Mutex<BTreeSet<String>>,
    wait_cause: Mutex<String>,
}

impl PendingRecovery {
    /// Returns `None` unless `recover-store` has run. Blocks on the disks.
    pub fn open(options: &StoreOptions, cluster_id: ClusterId, address: String) -> anyhow::Result<Option<Arc<Self>>> {
        let Some(mut state) = RecoveryState::read(&options.data_dir)? else { return Ok(None) };
        // The recovery only reads the witness.
        let disks = open_disks(&options.data_dir, &options.runtime_dir)?;
        ensure!(
            state.stage != Stage::Requested
                || SurvivorReport {
                    has_witness: state.report.has_witness,
                    input: state.report.input.clone(),
                    ..create_report(&disks)?
                } == state.report,
            "the replicas have changed since recover-store ran; run it again, or delete recovery.json to cancel it"
        );
        if state.report.has_witness.is_none() {
            // Stored before any survivor can read it, so that all plan with the same reports even after a reboot.
            state.report.has_witness = Some(has_witness(&disks)?);
            state.write(&options.data_dir)?;
        }
        state.addresses.extend(options.peers.iter().cloned());
        Ok(Some(Arc::new(Self {
            node: NodeId(options.node_id),
            cluster_id,
            address,
            data_directory: options.data_dir.clone(),
            transport: TcpTransport::new(&options.tls)?,
            disks: Mutex::new(Some(disks)),
            state: Mutex::new(state),
            learned_addresses: Mutex::default(),
            wait_cause: Mutex::default(),
        })))
    }

    pub fn create_router(self: Arc<Self>) -> Router {
        let describe_wait = async move || {
            (StatusCode::SERVICE_UNAVAILABLE, format!("a forced recovery is in progress: {}\n", self.wait_cause.lock()))
        };
        Router::new().route("/healthz", get(async || "ok\n")).fallback(describe_wait)
    }

    /// Returns once the node may start, with its disks closed. The listener must serve `self` meanwhile.
    pub async fn recover_node(self: &Arc<Self>) -> anyhow::Result<()> {
        loop {
            let answers = self.poll_survivors().await;
            let state = self.state.lock().clone();
            let result = match &state.stage {
                Stage::Requested => match answers.collect_reports(self.node, &state) {
                    Ok(reports) => {
                        // After a restart this node must find those that no longer call it.
                        let addresses = answers.list_states().map(|(node, _)| answers.statuses[&node].0.clone());
                        self.state.lock().addresses.extend(addresses);
                        self.store_stage(Stage::Planned(create_plan(&reports, &state.lost_nodes)))?;
                        Ok(())
                    }
                    Err(cause) => Err(cause),
                },
                Stage::Planned(plan) => self.recover_groups(plan, &state.lost_nodes, &answers).await?,
                Stage::Recovered(plan) => match answers.check_completion(self.node, plan) {
                    Ok(()) => return self.finish_recovery(plan.clone()).await,
                    Err(cause) => Err(cause),
                },
            };
            if let Err(cause) = result.map_err(|cause| format!("{cause:#}")) {
                if std::mem::replace(&mut *self.wait_cause.lock(), cause.clone()) != cause {
                    tracing::warn!(cause, "the forced recovery waits");
                }
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    fn store_stage(&self, stage: Stage) -> anyhow::Result<()> {
        let state = RecoveryState { stage, ..self.state.lock().clone() };
        state.write(&self.data_directory)?;
        self.state.lock().stage = state.stage;
        Ok(())
    }

    /// The outer error is fatal, and the inner one is a cause to wait.
    async fn recover_groups(
        self: &Arc<Self>,
        plan: &RecoveryPlan,
        lost_nodes: &[NodeId],
        answers: &Answers,
    ) -> anyhow::Result<anyhow::Result<()>> {
        for (group, group_plan) in plan.list_groups_of(self.node) {
            let records = match self.fetch_buffers(group, &group_plan.other_holders, answers).await {
                Ok(records) => records,
                Err(cause) => return Ok(Err(cause)),
            };
            let (recovery, plan, lost_nodes) = (self.clone(), plan.clone(), lost_nodes.to_vec());
            let recover = move || recovery.use_disks(|disks| recover_group(disks, group, &plan, &lost_nodes, records));
            let outcome = spawn_blocking(recover).await??;
            tracing::warn!(%group, ?outcome, "this node is now the group's only voter");
        }
        self.store_stage(Stage::Recovered(plan.clone())).map(Ok)
    }

    async fn finish_recovery(self: &Arc<Self>, plan: RecoveryPlan) -> anyhow::Result<()> {
        let recovery = self.clone();
        let finish = move || {
            recovery.use_disks(|disks| discard_replaced_replicas(disks, recovery.node, &plan))?;
            RecoveryState::remove(&recovery.data_directory)?;
            *recovery.disks.lock() = None;
            Ok(())
        };
        spawn_blocking(finish).await?
    }

    fn use_disks<T>(&self, operation: impl FnOnce(&Disks) -> DiskResult<T>) -> anyhow::Result<T> {
        Ok(operation(self.disks.lock().as_ref().context("the forced recovery has finished")?)?)
    }

    async fn poll_survivors(&self) -> Answers {
        let RecoveryState { mut addresses, lost_nodes, .. } = self.state.lock().clone();
        addresses.extend(self.learned_addresses.lock().iter().cloned());
        let request = RecoveryRequest::GetState { address: self.address.clone() };
        let fetch_status = async |address: &String| {
            let mut connection = self.connect(address).await?;
            let node = connection.remote.node.context("it is no store node")?;
            if node == self.node || lost_nodes.contains(&node) {
                return Ok(None);
            }
            match send_request(&mut connection, &request).await? {
                ResponseBody::Recovery(state) => Ok(Some((node, PeerStatus::Recovering(decode_message(&state)?)))),
                ResponseBody::ReplicaCount(replica_count) => Ok(Some((node, PeerStatus::Running { replica_count }))),
                response => bail!("unexpected response {response:?}"),
            }
        };
        let mut answers = Answers::default();
        for (address, result) in addresses.iter().zip(join_all(addresses.iter().map(fetch_status)).await) {
            match result {
                Ok(answer) => answers.statuses.extend(answer.map(|(node, status)| (node, (address.clone(), status)))),
                Err(error) => drop(answers.errors.insert(address.clone(), error.to_string())),
            }
        }
        self.learned_addresses.lock().extend(answers.list_states().flat_map(|(_, state)| state.addresses.clone()));
        answers.polled_addresses = addresses;
        answers
    }

    async fn fetch_buffers(
        &self,
        group: GroupId,
        holders: &[NodeId],
        answers: &Answers,
    ) -> anyhow::Result<Vec<CommitRecord>> {
        let mut records = Vec::new();
        for &holder in holders {
            let describe_wait = || format!("node {} has not sent its commit buffer of {group}", holder.0);
            let (address, _) = answers.statuses.get(&holder).with_context(describe_wait)?;
            let (mut connection, mut cursor) = (self.connect(address).await?.require_node(holder)?, None);
            loop {
                let response = send_request(&mut connection, &RecoveryRequest::ReadBuffer { group, cursor }).await?;
                let ResponseBody::Recovery(page) = response else { bail!("{}: {response:?}", describe_wait()) };
                let page: Vec<CommitRecord> = decode_message(&page)?;
                let Some(last_record) = page.last() else { break };
                cursor = Some(RecordId::from(last_record));
                records.extend(page);
            }
        }
        Ok(records)
    }

    async fn connect(&self, address: &str) -> io::Result<Connection> {
        Connection::open(&self.transport, address, Identity { node: None, ..self.get_identity() }).await
    }

    fn answer_request(&self, request: &Bytes) -> anyhow::Result<Vec<u8>> {
        Ok(match decode_message(request)? {
            RecoveryRequest::GetState { address } => {
                self.learned_addresses.lock().insert(address);
                encode_message(&*self.state.lock())
            }
            RecoveryRequest::ReadBuffer { group, cursor } => {
                let read_page = || self.use_disks(|disks| read_buffered_records(disks, group, cursor));
                encode_message(&tokio::task::block_in_place(read_page)?)
            }
        })
    }
}

fn create_plan(reports: &SurvivorReports, lost_nodes: &[NodeId]) -> RecoveryPlan {
    let shard_count = reports.values().map(|report| report.shard_count).max().unwrap_or_default();
    let loadable_groups: BTreeSet<_> = reports.values().flat_map(|report| report.replicas.keys()).collect();
    for group in (0..=u32::from(shard_count)).map(GroupId).filter(|group| !loadable_groups.contains(group)) {
        tracing::error!(%group, "no survivor can load a replica of the group; restore the cluster from its backup");
    }
    RecoveryPlan::create(reports, lost_nodes)
}

async fn send_request(connection: &mut Connection, request: &RecoveryRequest) -> anyhow::Result<ResponseBody> {
    connection.sender.send_message(&Request { id: 0, body: RequestBody::Recovery(encode_message(request).into()) })?;
    let frame = timeout(RESPONSE_TIMEOUT, connection.read_frame()).await??.context("the connection was closed")?;
    Ok(decode_message::<Response>(&frame)?.body)
}

impl ConnectionHandler for PendingRecovery {
    fn get_identity(&self) -> Identity {
        Identity { cluster_id: Some(self.cluster_id), node: Some(self.node) }
    }

    /// A client sends any other request again.
    async fn handle_request(&self, request: RequestBody, responder: Responder) {
        if let RequestBody::Recovery(request) = request {
            responder.respond(match self.answer_request(&request) {
                Ok(reply) => ResponseBody::Recovery(reply.into()),
                Err(error) => ResponseBody::Failed(format!("{error:#}")),
            });
        }
    }

    async fn handle_peer_message(&self, _: NodeId, _: Bytes) {}

    async fn connect_relay_target(&self, _: NodeId) -> io::Result<Connection> {
        Err(io::ErrorKind::NotFound.into())
    }

    async fn handle_close(&self, _: ConnectionId, _: Option<NodeId>) {}
}
