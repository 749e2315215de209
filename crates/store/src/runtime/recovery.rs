//! The operator's command for forced recovery. It only records the request, because no survivor can decide alone: they
//! compare their replicas and recover at their next start.

mod exchange;
mod file;
mod survivors;

use std::path::PathBuf;

use anyhow::{Context, ensure};
use quirelog_format::{ClusterId, ClusterIdentity, ShardId};
use quirelog_protocol::control::NodeId;

pub(super) use self::exchange::PendingRecovery;
use self::file::{RecoveryState, Stage};
use super::identity;
use crate::disk::{open_disks, upgrade_directory};
use crate::node::recovery::{RecoveryInput, SurvivorReport, create_report, list_known_nodes};
use crate::options::RecoverOptions;
use crate::storage::Disks;

const RISK: &str = "Forced recovery loses every acknowledged step that no survivor had received. If a disk is a \
    backup, a session that was compacted since then may be unreadable. The messages that those steps sent to other \
    shards stay delivered. The lost nodes must never start on their old data directories again. If one of their \
    disks can still be read, start that node instead. Pass --accept-data-loss to continue";

/// The data directory of a stopped node, which stays locked until this value is dropped.
pub struct Survivor {
    pub cluster_id: ClusterId,
    node: NodeId,
    data_directory: PathBuf,
    lost_nodes: Vec<NodeId>,
    report: SurvivorReport,
    _disks: Disks,
    _runtime_directory: tempfile::TempDir,
}

impl Survivor {
    /// Prints what the node holds. Only `options.upgrade` changes the directory.
    pub fn open(options: RecoverOptions) -> anyhow::Result<Self> {
        let RecoverOptions { data_dir, node_id, mut lost_nodes, accept_data_loss, upgrade } = options;
        let (node, directory_name) = (NodeId(node_id), data_dir.display());
        ensure!(!lost_nodes.contains(&node_id), "--lost-nodes lists --node-id {node_id}");
        let cluster = identity::read_identity(&data_dir, node)?
            .with_context(|| format!("{directory_name} belongs to no cluster"))?;
        ensure!(accept_data_loss, RISK);
        if upgrade {
            upgrade_directory(&data_dir)?;
        }
        let runtime_directory = tempfile::tempdir().context("cannot create a temporary directory")?;
        lost_nodes.sort_unstable();
        lost_nodes.dedup();
        let lost_nodes: Vec<_> = lost_nodes.into_iter().map(NodeId).collect();
        let describe_directory = || format!("cannot recover {directory_name}");
        let disks = open_disks(&data_dir, runtime_directory.path()).with_context(describe_directory)?;
        let report = create_report(&disks).with_context(describe_directory)?;
        for (group, replica) in &report.replicas {
            let loss = replica.damage.as_ref().map(|reason| format!("; later entries are lost: {reason}"));
            println!("{group}: readable up to log index {}{}", replica.last_position.index, loss.unwrap_or_default());
        }
        for (group, reason) in &report.load_errors {
            println!("{group}: cannot be loaded: {reason}");
        }
        ensure!(
            !report.replicas.is_empty() || report.load_errors.is_empty(),
            "no group on this node can be loaded; name it in --lost-nodes on the other survivors"
        );
        Ok(Self {
            cluster_id: cluster.id,
            node,
            data_directory: data_dir,
            lost_nodes,
            report,
            _disks: disks,
            _runtime_directory: runtime_directory,
        })
    }

    /// `None` if the node has no control replica, or if no process had reached the bucket.
    pub fn get_identity(&self) -> Option<ClusterIdentity> {
        self.report.identity
    }

    /// The bucket and the prefix that the node's control replica records.
    pub fn get_location_path(&self) -> Option<&str> {
        self.report.location_path.as_deref()
    }

    pub fn list_shard_generations(&self) -> Vec<(ShardId, u64)> {
        self.report
            .replicas
            .iter()
            .filter_map(|(group, replica)| Some((group.to_shard()?, replica.generation)))
            .collect()
    }

    /// Makes the node take part in a forced recovery at its next start.
    pub fn request_recovery(self, input: RecoveryInput) -> anyhow::Result<()> {
        let (node, lost_nodes, report) = (self.node, self.lost_nodes, SurvivorReport { input, ..self.report });
        let node_id = node.0;
        let known_nodes = list_known_nodes(&[(node, report.clone())].into());
        let other_ids: Vec<_> = known_nodes
            .iter()
            .filter(|other| **other != node && !lost_nodes.contains(other))
            .map(|other| other.0)
            .collect();
        RecoveryState { lost_nodes, report, addresses: Default::default(), stage: Stage::Requested }
            .write(&self.data_directory)?;
        if other_ids.is_empty() {
            println!("node {node_id} recovers at its next start, with any other survivor in its --peers");
        } else {
            println!(
                "node {node_id} recovers once the nodes {other_ids:?} have also run this command, and all are started"
            );
        }
        println!(
            "the workflows of each recovered shard then stay paused until you run `quirelog backup compare-messages`, if the \
             backup is on, and `quirelog backup release-workflows`"
        );
        Ok(())
    }
}
