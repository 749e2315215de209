//! `recovery.json`, which exists from `recover-store` until the node has done its part of the forced recovery.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, ensure};
use quirelog_protocol::control::NodeId;
use serde::{Deserialize, Serialize};

use crate::disk::replace_file;
use crate::node::recovery::{RecoveryPlan, SurvivorReport};

const FILE_NAME: &str = "recovery.json";
const FORMAT_VERSION: u32 = 2;

/// It is also what the node tells the other survivors.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecoveryState {
    /// In ascending order.
    pub lost_nodes: Vec<NodeId>,
    /// Of the disks before any change.
    pub report: SurvivorReport,
    /// The node's `--peers` and, once it has a plan, the addresses of the other survivors.
    pub addresses: BTreeSet<String>,
    pub stage: Stage,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// The disks are unchanged.
    Requested,
    Planned(RecoveryPlan),
    /// The node has recovered its groups, and keeps its other replicas until all survivors have.
    Recovered(RecoveryPlan),
}

impl RecoveryState {
    pub fn read(data_directory: &Path) -> anyhow::Result<Option<Self>> {
        let path = data_directory.join(FILE_NAME);
        let describe_file = || format!("cannot read {}", path.display());
        let (version, state): (u32, serde_json::Value) = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => serde_json::from_slice(&result.with_context(describe_file)?).with_context(describe_file)?,
        };
        ensure!(
            version == FORMAT_VERSION,
            "{} has version {version}, expected {FORMAT_VERSION}; run recover-store again",
            path.display()
        );
        serde_json::from_value(state).map(Some).with_context(describe_file)
    }

    pub fn write(&self, data_directory: &Path) -> anyhow::Result<()> {
        let path = data_directory.join(FILE_NAME);
        replace_file(&path, &serde_json::to_vec(&(FORMAT_VERSION, self))?)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn remove(data_directory: &Path) -> anyhow::Result<()> {
        let path = data_directory.join(FILE_NAME);
        fs::remove_file(&path)
            .and_then(|()| fs::File::open(data_directory)?.sync_all())
            .with_context(|| format!("cannot remove {}", path.display()))
    }
}
