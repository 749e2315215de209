//! The operator's command for forced recovery.

use anyhow::{Context, ensure};
use quirelog_protocol::control::NodeId;

use super::identity;
use crate::disk::open_disks;
use crate::node::{RecoveryOutcome, force_recovery};
use crate::options::RecoverOptions;

const RISK: &str = "Forced recovery loses every acknowledged step that this node had not received. If its disk is a \
    backup, a session that was compacted since then may be unreadable. The messages that those steps sent to other \
    shards stay delivered. The lost nodes must never start on their old data directories again. If one of their \
    disks can still be read, start that node instead. Pass --accept-data-loss to continue";

/// Makes a stopped node the only voter of each group whose other members are all lost, and prints the outcomes.
pub fn recover_store(options: RecoverOptions) -> anyhow::Result<()> {
    let RecoverOptions { data_dir, node_id, lost_nodes, accept_data_loss } = options;
    let (node, directory_name) = (NodeId(node_id), data_dir.display());
    ensure!(!lost_nodes.contains(&node_id), "--lost-nodes lists --node-id {node_id}");
    ensure!(identity::read_identity(&data_dir, node)?.is_some(), "{directory_name} belongs to no cluster");
    ensure!(accept_data_loss, RISK);
    let runtime_directory = tempfile::tempdir().context("cannot create a temporary directory")?;
    let lost_nodes: Vec<_> = lost_nodes.into_iter().map(NodeId).collect();
    let outcomes = open_disks(&data_dir, runtime_directory.path())
        .and_then(|disks| force_recovery(&disks, node, &lost_nodes))
        .with_context(|| format!("cannot recover {directory_name}"))?;
    for (group, outcome) in &outcomes {
        match outcome {
            RecoveryOutcome::Recovered { last_index, damage } => {
                let loss = damage.as_ref().map(|reason| format!("; later entries are lost: {reason}"));
                println!("{group}: recovered up to log index {last_index}{}", loss.unwrap_or_default());
            }
            RecoveryOutcome::Damaged(reason) => println!("{group}: unchanged, because it cannot be loaded: {reason}"),
            RecoveryOutcome::HasSurvivors(nodes) => {
                let node_ids: Vec<_> = nodes.iter().map(|node| node.0).collect();
                println!("{group}: unchanged, because the members {node_ids:?} are not lost");
            }
        }
    }
    ensure!(
        outcomes.iter().any(|(_, outcome)| outcome.is_recovered()),
        "no group on this node can be loaded and has lost all its other members"
    );
    Ok(())
}
