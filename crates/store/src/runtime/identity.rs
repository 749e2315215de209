//! `identity.json`, which binds a data directory to one node of one cluster.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, ensure};
use quirelog_format::ClusterId;
use quirelog_protocol::control::NodeId;
use serde::{Deserialize, Serialize};

use crate::disk::replace_file;

const FILE_NAME: &str = "identity.json";
const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct IdentityFile {
    version: u32,
    cluster_id: ClusterId,
    node_id: NodeId,
}

/// Returns `None` if the directory belongs to no cluster yet, and an error if it belongs to another node.
pub fn read_cluster_id(data_directory: &Path, node: NodeId) -> anyhow::Result<Option<ClusterId>> {
    let path = data_directory.join(FILE_NAME);
    let describe_file = || format!("cannot read {}", path.display());
    let identity: IdentityFile = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => serde_json::from_slice(&result.with_context(describe_file)?).with_context(describe_file)?,
    };
    let IdentityFile { version, cluster_id, node_id } = identity;
    ensure!(version == FORMAT_VERSION, "{} has version {version}, expected {FORMAT_VERSION}", path.display());
    ensure!(node_id == node, "{} belongs to node {}, but --node-id is {}", data_directory.display(), node_id.0, node.0);
    Ok(Some(cluster_id))
}

pub fn write_identity(data_directory: &Path, cluster_id: ClusterId, node_id: NodeId) -> anyhow::Result<()> {
    let contents = serde_json::to_vec(&IdentityFile { version: FORMAT_VERSION, cluster_id, node_id })?;
    let path = data_directory.join(FILE_NAME);
    replace_file(&path, &contents).with_context(|| format!("cannot write {}", path.display()))
}
