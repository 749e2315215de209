//! The operator's command for forced recovery. It only records the request, because no survivor can decide alone: they
//! compare their replicas and recover at their next start.

mod exchange;
mod file;
mod survivors;

use anyhow::{Context, ensure};
use quirelog_protocol::control::NodeId;

pub(super) use self::exchange::PendingRecovery;
use self::file::{RecoveryState, Stage};
use super::identity;
use crate::disk::open_disks;
use crate::node::recovery::{create_report, list_known_nodes};
use crate::options::RecoverOptions;

const RISK: &str = "Forced recovery loses every acknowledged step that no survivor had received. If a disk is a \
    backup, a session that was compacted since then may be unreadable. The messages that those steps sent to other \
    shards stay delivered. The lost nodes must never start on their old data directories again. If one of their \
    disks can still be read, start that node instead. Pass --accept-data-loss to continue";

/// Makes a stopped node take part in a forced recovery at its next start, and prints what it holds.
pub fn recover_store(options: RecoverOptions) -> anyhow::Result<()> {
    let RecoverOptions { data_dir, node_id, mut lost_nodes, accept_data_loss } = options;
    let (node, directory_name) = (NodeId(node_id), data_dir.display());
    ensure!(!lost_nodes.contains(&node_id), "--lost-nodes lists --node-id {node_id}");
    ensure!(identity::read_identity(&data_dir, node)?.is_some(), "{directory_name} belongs to no cluster");
    ensure!(accept_data_loss, RISK);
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
    let known_nodes = list_known_nodes(&[(node, report.clone())].into());
    let other_ids: Vec<_> = known_nodes
        .iter()
        .filter(|other| **other != node && !lost_nodes.contains(other))
        .map(|other| other.0)
        .collect();
    RecoveryState { lost_nodes, report, addresses: Default::default(), stage: Stage::Requested }.write(&data_dir)?;
    if other_ids.is_empty() {
        println!("node {node_id} recovers at its next start, with any other survivor in its --peers");
    } else {
        println!(
            "node {node_id} recovers once the nodes {other_ids:?} have also run this command, and all are started"
        );
    }
    Ok(())
}
